#include "punctual/gateway/valve_memory.hpp"

#include <algorithm>
#include <ranges>

#include "punctual/wire/fail_safe_rows.hpp"

namespace punctual {
namespace {

constexpr const char* valves_note = "valves";
constexpr std::size_t most_actions_recalled = 8;
// A start reads the rows of up to twice this time again.
constexpr Duration valves_note_gap = 5s;
// Without a note, or after a repair, that is all that a start waits for: 16 MiB.
constexpr std::size_t most_segments_reread = 64;
// By then the gateway that heard a copy's original has it on two disks, and has told its own clients.
constexpr Duration copy_settles = 1s;
// A valve that has been sent nothing for this long may have failed safe, though another disk has the action.
constexpr Duration pause_in_receipts = 2s;

// A client takes so old a row's age for unknown, and goes by dates.
constexpr Duration unknown_age = std::chrono::years{20};
// Gateways' clocks agree better than this.
constexpr Duration date_slack = 2s;
// Gateways agree better than this on a receipt's time, and no valve is replaced so soon after it.
constexpr Duration shortest_replacement = 100ms;

struct ValvesNote {
    struct Hardware {
        FlowId valve{};
        std::uint64_t device = 0;
        static auto fields(auto& self) { return std::tie(self.valve, self.device); }
    };

    LogPosition complete_to = 0;
    std::vector<wire::HistoryRow> rows;
    std::vector<Hardware> hardware;
    static auto fields(auto& self) { return std::tie(self.complete_to, self.rows, self.hardware); }
};

}  // namespace

ValveMemory::ValveMemory(Instant now, const Notes& found, Store& store, const Ports& ports)
    : ports_(ports), save_at_(now + valves_note_gap), last_end_(ports.log.end()) {
    const ValvesNote note = find_note<ValvesNote>(found, valves_note).value_or(ValvesNote{});
    for (const wire::HistoryRow& row : note.rows) keep({row, now});
    saved_to_ = note.complete_to <= last_end_ ? note.complete_to : 0;
    for (const auto& [valve, device] : note.hardware) hardware_[valve] = device;
    if (!lists_valves()) return;
    std::optional<BatchLog::Extent> segment = ports_.log.last_below({});
    for (std::size_t read = 0; segment && segment->to > saved_to_ && read < most_segments_reread; ++read) {
        for (const StoreEntry& entry : store.read_now({std::max(segment->from, saved_to_), segment->to}))
            for_each_batch(entry.bytes, [&](const wire::Batch& batch) { add_old(now, batch); });
        segment = ports_.log.last_below(segment->from);
    }
    note_replacements(now);
}

void ValveMemory::note_replacements(Instant now) {
    stamp_ = ports_.directory.stamp();
    const Directory& lists = ports_.directory.directory();
    std::map<Address, std::uint64_t> devices;
    for (const DeviceEntry& device : lists.devices)
        devices[device.address] = std::uint64_t{number(device.address)} << 32 | device.hardware;
    for (const auto& [name, loop, spec] : lists.flows) {
        if (spec.direction != Direction::down) continue;
        const Duration listed = lists.instruments.of(spec.id).watchdog;
        watchdogs_[spec.id] = listed > 0us ? listed : default_watchdog(spec);
        const std::uint64_t present = devices[spec.device];
        if (std::exchange(hardware_.try_emplace(spec.id, present).first->second, present) == present) continue;
        saved_to_ = ~LogPosition{0};
        if (!valves_.contains(spec.id)) continue;
        // These lists may have come late, so they say nothing of receipts that only other gateways have.
        if (const std::optional<Kept> last = valves_.at(spec.id).receipt) {
            keep({{spec.id, wire::RowKind::valve_start, last->row.serial, last->row.at + shortest_replacement},
                  last->happened + shortest_replacement,
                  last->is_timed});
            pass_on_at_[spec.id] = now;
        }
    }
}

bool ValveMemory::is_valve(FlowId flow) const {
    const FlowSpec* listed = ports_.directory.find(flow);
    return listed != nullptr && listed->direction == Direction::down;
}

bool ValveMemory::lists_valves() const {
    return std::ranges::any_of(ports_.directory.directory().flows,
                               [](const FlowEntry& flow) { return flow.spec.direction == Direction::down; });
}

Duration ValveMemory::age_by_date(Instant now, const wire::HistoryRow& row) const {
    const UtcTime date = row.kind == wire::RowKind::fail_safe ? row.at + row.uncertainty : row.at;
    return std::clamp<Duration>(ports_.clock.utc(now) - date, 0us, unknown_age);
}

Duration ValveMemory::age_of(Instant now, const Kept& kept) const {
    const Duration least = now - kept.happened;
    if (kept.is_timed) return least;
    const Duration by_date = ports_.clock.utc(now) - kept.row.at;
    // Otherwise the clocks have been set back since.
    return by_date + date_slack >= least ? std::max(least, age_by_date(now, kept.row)) : unknown_age;
}

void ValveMemory::add(const Arrival& arrival) {
    if (!is_valve(arrival.flow)) return;
    const wire::HistoryRow row{.flow = arrival.flow,
                               .serial = arrival.serial,
                               .at = ports_.clock.utc(arrival.sent_after),
                               .uncertainty = arrival.uncertainty,
                               .payload = arrival.payload};
    keep({row, arrival.sent_after, true});
}

void ValveMemory::add(Instant now, const wire::HistoryRow& row) {
    keep({row, now - age_by_date(now, row), true});
    if (row.kind == wire::RowKind::valve_start) pass_on_at_[row.flow] = now;
}

void ValveMemory::add_rows(Instant now, const wire::Batch& batch, bool are_fresh) {
    for_each_row(batch, [&](const BatchRow& each) {
        using enum wire::RowKind;
        if (each.kind == arrival ? !is_valve(each.flow) : each.kind != fail_safe && each.kind != valve_start) return;
        const wire::HistoryRow row = each.whole(batch);
        if (keep({row, are_fresh ? now - age_by_date(now, row) : now, are_fresh}) && are_fresh)
            pass_on_at_.try_emplace(row.flow, now + copy_settles);
    });
}

bool ValveMemory::keep(Kept kept) {
    auto& [receipt, start, actions] = valves_[kept.row.flow];
    if (kept.row.kind == wire::RowKind::valve_start) {
        if (start && !kept.is_timed && kept.row.at <= start->row.at) return false;
        start = std::move(kept);
        return true;
    }
    if (kept.row.kind != wire::RowKind::fail_safe) {
        if (receipt && receipt->row.serial >= kept.row.serial) return false;
        const bool follows_pause = !receipt || kept.row.at > receipt->row.at + pause_in_receipts ||
                                   (start && start->row.at > receipt->row.at) ||
                                   (!actions.empty() && actions.back().row.at > receipt->row.at);
        receipt = std::move(kept);
        return follows_pause;
    }
    if (std::ranges::any_of(actions, [&](const Kept& known) { return known.row.serial == kept.row.serial; }))
        return false;
    const auto later = std::ranges::find_if(actions, [&](const Kept& known) {
        // Whatever the dates are, a valve that has restarted reports no action of an earlier start.
        const bool of_one_start = known.row.serial >> fail_safe_count_bits == kept.row.serial >> fail_safe_count_bits;
        return (of_one_start || !kept.is_timed) && wire::supersedes(known.row, kept.row);
    });
    actions.insert(later, std::move(kept));
    if (actions.size() > most_actions_recalled) actions.erase(actions.begin());
    return true;
}

void ValveMemory::add_to(wire::FailSafes& known, Instant now, const Valve& valve) const {
    const auto add_row = [&](const Kept& kept) {
        known.rows.push_back(kept.row);
        known.ages.push_back(age_of(now, kept));
    };
    if (valve.receipt) add_row(*valve.receipt);
    if (valve.start) add_row(*valve.start);
    std::ranges::for_each(valve.actions, add_row);
}

bool ValveMemory::has_action(FlowId valve, std::uint32_t digest) const {
    const auto digest_of = [](const Kept& action) { return FailSafeAnswer::digest_of(FailSafeId{action.row.serial}); };
    return valves_.contains(valve) && std::ranges::count(valves_.at(valve).actions, digest, digest_of) > 0;
}

wire::FailSafes ValveMemory::recall_removed(Instant now) const {
    wire::FailSafes known;
    for (const auto& [flow, valve] : valves_) {
        if (ports_.directory.find(flow) == nullptr) add_to(known, now, valve);
    }
    return known;
}

Duration ValveMemory::last_watchdog(FlowId valve) const {
    const auto known = watchdogs_.find(valve);
    return known != watchdogs_.end() ? known->second : 0us;
}

wire::FailSafes ValveMemory::recall(Instant now) const {
    wire::FailSafes known{.recalled = true};
    for (const auto& [flow, valve] : valves_) {
        if (is_valve(flow)) add_to(known, now, valve);
    }
    return known;
}

void ValveMemory::tick(Instant now) {
    if (stamp_ != ports_.directory.stamp()) note_replacements(now);
    wire::FailSafes copied{.recalled = true};
    std::erase_if(pass_on_at_, [&](const auto& each) {
        if (now >= each.second) add_to(copied, now, valves_.at(each.first));
        return now >= each.second;
    });
    if (!copied.rows.empty()) ports_.clients.pass_on(now, copied);
    if (now < save_at_) return;
    save_at_ = now + valves_note_gap;
    // This gateway's own rows are in the log before they are on two disks, and so before they are known here.
    save(std::exchange(last_end_, ports_.log.end()));
}

void ValveMemory::save(LogPosition complete_to) {
    if (valves_.empty() || std::exchange(saved_to_, complete_to) == complete_to) return;
    ValvesNote note{complete_to};
    for (const auto& [valve, device] : hardware_) note.hardware.push_back({valve, device});
    for (const Valve& valve : valves_ | std::views::values) {
        if (valve.receipt) note.rows.push_back(valve.receipt->row);
        if (valve.start) note.rows.push_back(valve.start->row);
        if (!valve.actions.empty()) note.rows.push_back(valve.actions.back().row);
    }
    ports_.log.set_passing_note(valves_note, to_note(note));
}

}  // namespace punctual
