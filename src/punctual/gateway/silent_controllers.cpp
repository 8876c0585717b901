#include "punctual/gateway/silent_controllers.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "punctual/core/status_timing.hpp"
#include "punctual/gateway/stored_format.hpp"

namespace punctual {
namespace {

constexpr const char* controllers_note = "controllers";
constexpr const char* held_valves_note = "controllers/valves";
constexpr const char* clocks_note = "controllers/clocks";
/// While a controller with flows is heard, the note is written this often. Each time may cost a sync.
constexpr Duration note_period = 1s;
/// A controller beats ten times a second, so after this it may have gone.
constexpr Duration usual_silence = 500ms;
/// By then a controller that has heard no answers has marked its flows, even if it is slow to wake.
constexpr Duration sure_silence = timing::notice + 500ms;
/// Long enough for every gateway in reach to have written a controller's rows.
constexpr Duration time_to_settle = 3 * timing::notice;
/// For the errors in the time of a gateway's failure, and in the date of a command.
constexpr Duration slack = 500ms;
/// Then the disks count as failed, and controllers send no more commands.
constexpr Duration carrying_with_hung_disks = 5s;

struct SavedController {
    std::uint64_t instance = 0;
    std::string name;
    NumberSet flows;
    UtcTime heard_by;
    static auto fields(auto& self) { return std::tie(self.instance, self.name, self.flows, self.heard_by); }
};

/// Of a controller whose last commands the gateway may have only in memory.
struct SavedValves {
    std::uint64_t instance = 0;
    NumberSet valves;
    static auto fields(auto& self) { return std::tie(self.instance, self.valves); }
};

/// What a controller's own clock shows at its `heard_by`.
struct SavedClock {
    std::uint64_t instance = 0;
    Instant shows;
    static auto fields(auto& self) { return std::tie(self.instance, self.shows); }
};

/// Keeps a controller's `flows` up to date, and returns true if they have changed.
bool note_state(NumberSet& flows, FlowId flow, FlowState state) {
    const bool had = flows.contains(number(flow));
    if (!had && state == FlowState::admitted) flows.add(number(flow));
    if (had && state == FlowState::closed) {
        NumberSet closed;
        closed.add(number(flow));
        flows.remove(closed);
    }
    return flows.contains(number(flow)) != had;
}

}  // namespace

SilentControllers::SilentControllers(Instant now, const Notes& notes, BatchLog& log, Ring& ring,
                                     const PlantClock& clock)
    : log_(log), ring_(ring), clock_(clock), started_at_(now), written_(notes, log, ring) {
    auto saved = find_note<std::vector<SavedController>>(notes, controllers_note);
    for (auto& [instance, name, flows, heard_by] : saved.value_or(std::vector<SavedController>{})) {
        if (flows.well_formed()) known_[instance] = {std::move(name), std::move(flows), now, {}, heard_by, true};
    }
    auto clocks = find_note<std::vector<SavedClock>>(notes, clocks_note);
    for (const auto& [instance, shows] : clocks.value_or(std::vector<SavedClock>{})) {
        if (known_.contains(instance)) known_[instance].its_clock = shows;
    }
    auto held = find_note<std::vector<SavedValves>>(notes, held_valves_note);
    for (auto& [instance, valves] : held.value_or(std::vector<SavedValves>{})) {
        if (!known_.contains(instance) || !valves.well_formed()) continue;
        known_[instance].valves = std::move(valves);
        known_[instance].failed = {{ring.self(), now}};
    }
}

void SilentControllers::on_message(Instant now, const Clients::Client& controller, const wire::ToGateway& message) {
    const auto [place, is_new] = known_.try_emplace(controller.hello->controller);
    Known& known = place->second;
    if (is_new) known.name = controller.hello->name;
    known.heard_at = now;
    known.its_clock = controller.clock.latest_there(now);
    known.saved_date.reset();
    // The peers tell of their own failures again. This gateway's counts until `on_written`, if that ever comes.
    std::erase_if(known.failed, [&](const auto& each) {
        return each.first != ring_.self() || !written_.written_to(controller.hello->controller);
    });
    known.may_be_cut_off_with_one = false;
    known.keep_until = now + time_to_settle;
    bool has_changed = false;
    if (const auto* grants = std::get_if<wire::Grants>(&message)) {
        for (const Grant& grant : grants->grants) has_changed |= note_state(known.flows, grant.flow, grant.state);
    } else if (const auto* notes = std::get_if<wire::Notes>(&message)) {
        // A change's row leaves the controller at once, and its grant only at the next beat.
        for (const wire::HistoryRow& row : notes->rows) {
            if (row.kind == wire::RowKind::status)
                has_changed |= note_state(known.flows, row.flow, static_cast<FlowState>(row.code));
        }
    }
    // The note then shares a sync with the row that says `admitted`.
    if (has_changed) save(now);
    if (!known.is_idle()) save_at_ = std::min(save_at_, saved_at_ + note_period - beat_period);
}

void SilentControllers::on_written(const wire::WrittenTo& word) {
    Known& known = known_.at(word.controller);
    written_.on_word(word, !known.valves.empty());
    std::erase_if(known.failed,
                  [&](const auto& own) { return written_to(word.controller, known) > own.second + slack; });
}

void SilentControllers::set_valves(Instant now, std::uint64_t controller, NumberSet valves) {
    Known& known = known_.at(controller);
    // It may have let go of a valve whose commands this gateway has lost.
    if (known.failed.contains(ring_.self())) {
        for (const NumberSet::Run run : known.valves.runs()) valves.add(run);
    }
    if (known.valves == valves) return;
    known.valves = std::move(valves);
    save(now);
}

std::vector<wire::ControllerSilence> SilentControllers::silences(Instant now) const {
    std::vector<wire::ControllerSilence> silences;
    silences.reserve(known_.size());
    for (const auto& [instance, known] : known_) {
        const auto own = known.failed.find(ring_.self());
        const bool has_failed = own != known.failed.end();
        silences.push_back(
            {instance, now - known.heard_at, has_failed, has_failed ? known.heard_at - own->second : 0us});
    }
    return silences;
}

std::vector<wire::HistoryRow> SilentControllers::tick(Instant now, bool can_store) {
    const auto is_over = [&](const auto& each) { return each.second.is_idle() && now >= each.second.keep_until; };
    if (std::erase_if(known_, is_over) > 0) written_.save();
    // The plant's time of day may be found wrong once the peers' clocks have been heard.
    for (auto& [instance, known] : known_) {
        if (!known.saved_date) continue;
        known.heard_at = std::min(started_at_, now - (clock_.utc(now) - *known.saved_date));
        if (known.failed.contains(ring_.self())) known.failed[ring_.self()] = known.heard_at;
    }
    std::vector<wire::HistoryRow> rows = can_store ? written_.withdraw_one(now) : std::vector<wire::HistoryRow>{};
    for (auto& [instance, known] : known_) {
        if (known.is_idle() || now - known.heard_at < usual_silence) continue;
        note_failed_gateways(now, instance, known);
        for (const Ring::Member& member : ring_.others()) ring_.take_interest(member.address, now + 2 * beat_period);
        // After a start, the controllers that run have yet to dial again.
        if (!rows.empty() || now < std::max(known.heard_at, started_at_) + sure_silence) continue;
        // A peer that still heard it may be about to prove cut off.
        if (!known.valves.empty() && now < known.heard_anywhere + sure_silence) continue;
        const Verdict verdict = ask_peers(now, instance, known);
        const bool writes_marks = verdict.is_silent && can_store && !misses_a_controller(now);
        // Peers that have forgotten the controller have written its marks, but no warning of what only this one knows.
        const bool may_warn = writes_marks || has_failed_unseen(instance, known);
        if (!writes_marks && (!verdict.is_settled || (may_warn && !can_store))) continue;
        if (writes_marks) rows = rows_of(now, known, verdict.heard_at);
        if (auto warning = may_warn ? warning_of(now, instance, known) : std::nullopt)
            std::ranges::move(written_.warn(std::move(*warning)), std::back_inserter(rows));
        known.flows = known.valves = {};
        known.keep_until = now + time_to_settle;
        save_at_ = now;
    }
    const auto has_commands_to_lose = [&](const auto& each) { return may_have_unsaved_commands(now, each.second); };
    if (now >= save_at_ || has_saved_valves_ != std::ranges::any_of(known_, has_commands_to_lose)) save(now);
    return rows;
}

void SilentControllers::close(Instant now) {
    for (auto& [instance, known] : known_) {
        if (!known.failed.contains(ring_.self())) known.valves = {};
    }
    if (has_saved_valves_) save(now);
    written_.save();
}

bool SilentControllers::may_have_unsaved_commands(Instant now, const Known& known) const {
    return !known.valves.empty() && (now - known.heard_at < usual_silence || known.failed.contains(ring_.self()));
}

void SilentControllers::note_failed_gateways(Instant now, std::uint64_t instance, Known& silent) const {
    const auto note_failure = [&](Address gateway, Instant at) {
        Instant& noted = silent.failed.try_emplace(gateway, at).first->second;
        noted = std::max(noted, at);
    };
    silent.heard_anywhere = silent.heard_at;
    for (const Ring::Member& member : ring_.others()) {
        const auto theirs = std::ranges::find(member.pong.silences, instance, &wire::ControllerSilence::controller);
        if (theirs == member.pong.silences.end()) continue;
        const Instant heard_at = member.pong.ping_sent_at - std::max(theirs->silent_for, 0us);
        if (theirs->has_failed) note_failure(member.address, heard_at - std::max(theirs->heard_since_failure, 0us));
        silent.heard_anywhere = std::max(silent.heard_anywhere, heard_at);
    }
    for (const Ring::Member& member : ring_.others()) {
        if (!member.lost_at || silent.saved_date || abs(*member.lost_at - silent.heard_anywhere) > timing::notice)
            continue;
        if (!member.link) {
            note_failure(member.address, *member.lost_at);
        } else if (now - *member.lost_at > usual_silence && !silent.failed.contains(member.address)) {
            silent.may_be_cut_off_with_one = true;
        }
    }
}

bool SilentControllers::may_lack_commands(Instant now, std::uint64_t instance, const Known& silent) const {
    if (silent.failed.size() > 1 || silent.may_be_cut_off_with_one) return true;
    const auto is_away = [now](const Ring::Member& member) { return !member.answers(now); };
    return has_failed_unseen(instance, silent) ||
           (silent.failed.contains(ring_.self()) && std::ranges::any_of(ring_.others(), is_away));
}

bool SilentControllers::has_failed_unseen(std::uint64_t instance, const Known& silent) const {
    const auto own = silent.failed.find(ring_.self());
    // A peer that has started since may have been off, or have failed too, without knowing what it missed. A failure's
    // date can be a note's period late.
    const auto has_its_copies = [&](const Ring::Member& member) {
        const wire::Pong& pong = member.pong;
        return pong.ping_sent_at - pong.up_for + note_period < own->second &&
               (std::ranges::count(pong.silences, instance, &wire::ControllerSilence::controller) > 0 ||
                std::ranges::count(pong.written, instance, &wire::WrittenTo::controller) > 0);
    };
    return own != silent.failed.end() && std::ranges::none_of(ring_.others(), has_its_copies);
}

std::optional<Instant> SilentControllers::written_to(std::uint64_t instance, const Known& known) const {
    const std::optional<Instant> written = written_.written_to(instance);
    if (!written || !known.its_clock) return std::nullopt;
    return known.heard_at + (*written - *known.its_clock);
}

std::optional<WrittenCommands::Warning> SilentControllers::warning_of(Instant now, std::uint64_t instance,
                                                                      const Known& silent) const {
    if (silent.valves.empty() || !may_lack_commands(now, instance, silent)) return std::nullopt;
    Instant first = silent.may_be_cut_off_with_one ? silent.heard_anywhere : never;
    Instant last = silent.may_be_cut_off_with_one ? silent.heard_anywhere : Instant::min();
    for (const auto& [gateway, failed_at] : silent.failed) {
        first = std::min(first, failed_at);
        last = std::max(last, failed_at);
    }
    // A gateway that is cut off goes on carrying commands until it notices that.
    const Instant carried_until = last + (silent.may_be_cut_off_with_one ? timing::notice : slack);
    const std::optional<Instant> written = written_to(instance, silent);
    if (written > carried_until) return std::nullopt;
    // The date is that of the last note. If the disks hung then, the gateways ran on without writing another.
    if (silent.saved_date) last = std::max(last, std::min(last + carrying_with_hung_disks, started_at_));
    WrittenCommands::Warning warning{
        .controller = instance,
        .valves = silent.valves,
        .span = {clock_.utc(written ? *written - slack : first - timing::notice), clock_.utc(last + timing::notice)}};
    if (silent.its_clock) warning.needs = *silent.its_clock + (carried_until - silent.heard_at);
    return warning;
}

SilentControllers::Verdict SilentControllers::ask_peers(Instant now, std::uint64_t instance, const Known& known) const {
    Instant heard_at = known.heard_at;
    Instant asked_at = now;
    std::set<Address> knowing{ring_.self()};
    std::set<Address> unknowing;
    for (const Ring::Member& member : ring_.others()) {
        if (!member.answers(now)) continue;
        const auto theirs = std::ranges::find(member.pong.silences, instance, &wire::ControllerSilence::controller);
        if (theirs == member.pong.silences.end()) {
            unknowing.insert(member.address);
            continue;
        }
        knowing.insert(member.address);
        const Instant answered_by = member.pong.ping_sent_at + member.round_trip.value_or(0us);
        heard_at = std::max(heard_at, answered_by - std::max(theirs->silent_for, 0us));
        asked_at = std::min(asked_at, member.pong.ping_sent_at);
    }
    const auto is_enough = [this](const std::set<Address>& gateways) {
        return ring_.quorum().meets_every_majority([&](Address gateway) { return gateways.contains(gateway); });
    };
    return {heard_at, is_enough(knowing) && asked_at >= heard_at + sure_silence, is_enough(unknowing)};
}

bool SilentControllers::misses_a_controller(Instant now) const {
    return std::ranges::any_of(ring_.others(), [&](const Ring::Member& member) {
        const auto is_missed = [&](const wire::ControllerSilence& theirs) {
            const auto own = known_.find(theirs.controller);
            return theirs.silent_for < usual_silence &&
                   (own == known_.end() || now - own->second.heard_at > sure_silence);
        };
        return member.answers(now) && std::ranges::any_of(member.pong.silences, is_missed);
    });
}

std::vector<wire::HistoryRow> SilentControllers::rows_of(Instant now, const Known& silent, Instant heard_at) const {
    // A controller that has outlived this one writes those flows' history, or gets such rows in its turn.
    NumberSet flows = silent.flows;
    // If the peers heard it while this gateway was off, only they know which ones did. They write the other rows.
    const bool saw_no_end = heard_at > silent.heard_at + note_period + usual_silence;
    for (const auto& [instance, other] : known_) {
        const bool may_have_run_beside_it = !silent.saved_date || other.was_saved || saw_no_end;
        if (may_have_run_beside_it && other.heard_at > silent.heard_at) flows.remove(other.flows);
    }
    // A change's serial is its date, and orders it. The margin is for the errors of the controller's own dates.
    const UtcTime at = clock_.utc(heard_at + beat_period);
    const auto serial_of = [](UtcTime date) {
        return static_cast<Serial>(std::max(date.time_since_epoch(), 0us).count());
    };
    const Serial last_change = log_.last_changes().serial();
    const Serial serial = last_change > serial_of(clock_.utc(now) + beat_period) ? last_change + 1 : serial_of(at);
    const std::string reason = fmt::format(
        "its controller, {}, has stopped or is cut off from the gateways, and promises nothing: check that machine",
        silent.name);
    std::vector<wire::HistoryRow> rows;
    for (const NumberSet::Run run : flows.runs()) {
        for (std::uint64_t flow = run.from; flow < run.to; ++flow) {
            rows.push_back({.flow = static_cast<FlowId>(flow),
                            .kind = wire::RowKind::status,
                            .serial = serial,
                            .at = at,
                            .uncertainty = timing::notice,
                            .code = number(FlowState::degraded),
                            .text = reason});
        }
    }
    return rows;
}

void SilentControllers::save(Instant now) {
    std::vector<SavedController> saved;
    std::vector<SavedValves> held;
    std::vector<SavedClock> clocks;
    for (const auto& [instance, known] : known_) {
        // The controller may be heard until the next note is written.
        const Instant heard_by = known.heard_at + (now - known.heard_at < note_period ? note_period : 0us);
        if (may_have_unsaved_commands(now, known)) held.push_back({instance, known.valves});
        if (known.is_idle()) continue;
        saved.push_back({instance, known.name, known.flows, known.saved_date.value_or(clock_.utc(heard_by))});
        if (known.its_clock)
            clocks.push_back({instance, *known.its_clock + (known.saved_date ? 0us : heard_by - known.heard_at)});
    }
    log_.set_passing_note(clocks_note, to_note(clocks));
    written_.save();
    log_.set_passing_note(controllers_note, to_note(saved));
    has_saved_valves_ = !held.empty();
    log_.set_passing_note(held_valves_note, has_saved_valves_ ? to_note(held) : Buffer());
    saved_at_ = now;
    save_at_ = never;
}

}  // namespace punctual
