#include "punctual/page/live_source.hpp"

#include "punctual/scenario/status_rows.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::page {
namespace {

constexpr std::size_t most_waiting = 100'000;
/// A shorter pause is too brief to hide a change of a gateway's state.
constexpr Duration blinding_pause = 1s;
/// A receipt or a report may be on its way for this long.
constexpr Duration news_of_a_valve = 1s;

}  // namespace

LiveSource::LiveSource(const Plant& plant, ControlPort& port, UtcTime time_of_day,
                       std::function<std::optional<Plant>()> reread)
    : port_(port), started_(port.now()), source_(plant, Board({}, 1s, 300)) {
    source_.started = time_of_day;
    port.subscribe(*this);
    LiveSource::on_directory(port.directory());
    for (const GatewayStatus& gateway : port.gateways()) LiveSource::on_gateway(gateway);
    reread_ = std::move(reread);
}

void LiveSource::on_directory(const Directory& directory) {
    const std::vector<FlowEntry> flows = directory.flows;
    std::optional<Plant> plant = reread_ ? reread_() : std::nullopt;
    {
        const std::scoped_lock lock(source_.mutex);
        add_waiting();
        source_.board.set_directory(directory, since_start(port_.now()));
        for (std::size_t i = 0; i < source_.plant.positions.size(); ++i)
            source_.former_positions[source_.plant.directory.devices[i].name] = source_.plant.positions[i];
        if (plant) source_.plant = std::move(*plant);
    }
    const auto before = std::exchange(flows_, {});
    for (std::size_t i = 0; i < flows.size(); ++i) {
        const auto old = before.find(flows[i].spec.id);
        flows_[flows[i].spec.id] = {.place = i, .told = old != before.end() ? old->second.told : std::nullopt};
    }
    for (const FlowEntry& flow : flows) {
        if (!before.contains(flow.spec.id)) LiveSource::on_status(port_.status(flow.spec.id));
        port_.open(flow.spec.id);
    }
}

// The files may hold edits that are not in force, so nothing but the places and the limits is taken from them.
void LiveSource::note_moves() {
    const std::optional<Plant> saved = reread_ ? reread_() : std::nullopt;
    if (!saved) return;
    std::unordered_map<std::string_view, std::optional<Position>> places;
    for (std::size_t i = 0; i < saved->positions.size(); ++i)
        places.emplace(saved->directory.devices[i].name, saved->positions[i]);
    const std::scoped_lock lock(source_.mutex);
    if (std::exchange(source_.plant.load_limits, saved->load_limits) != saved->load_limits) ++source_.moves;
    for (std::size_t i = 0; i < source_.plant.positions.size(); ++i) {
        const auto place = places.find(source_.plant.directory.devices[i].name);
        if (place == places.end() || place->second == source_.plant.positions[i]) continue;
        source_.plant.positions[i] = place->second;
        ++source_.moves;
    }
}

void LiveSource::note_running() {
    const Instant now = port_.now();
    const Instant before = std::exchange(ran_at_, now);
    if (before < now - 3 * running_gap) resumed_ = now;
    if (before >= now - blinding_pause) return;
    const std::scoped_lock lock(source_.mutex);
    std::erase_if(source_.unwatched,
                  [&](Span old) { return source_.board.step_of(old.until) < source_.board.first_step(); });
    source_.unwatched.push_back({since_start(before), since_start(now)});
}

void LiveSource::note_paths() {
    const TrueTime now = since_start(port_.now());
    const std::scoped_lock lock(source_.mutex);
    source_.board.advance(now);
    add_waiting();
    if (source_.board.forget_removed()) ++source_.moves;
    for (auto& [id, watched] : flows_) {
        const FlowStatus status = port_.status(id);
        source_.board.add_path(watched.place, path_row(status, now), status.commands_per_second.value_or(0));
        review_valve(watched, status);
    }
    for (const GatewayStatus& gateway : port_.gateways()) source_.board.add_load(gateway.gateway, now, gateway.load);
}

void LiveSource::note_links(const wire::NodeLinks& node) {
    waiting_links_.emplace_back(since_start(port_.now()), node);
}

void LiveSource::on_reading(const Reading& reading) {
    const auto found = flows_.find(reading.flow);
    if (found == flows_.end()) return;
    const auto last = std::exchange(found->second.last_serial, reading.serial);
    if (ran_at_ != never) note_running();
    const Instant last_sent = std::exchange(found->second.last_sent, reading.sent_after);
    const bool watched = last_sent > resumed_;
    // A gap in the serials is missed readings, unless it may be the jump of a restart.
    const bool same_run = watched && last && *last / serial_block == reading.serial / serial_block;
    waiting_.push_back({found->second.place, since_start(reading.handed_over), reading.handed_over - reading.sent_after,
                        same_run ? static_cast<std::uint32_t>(reading.serial - *last - 1) : 0,
                        reading.sent_after - last_sent,
                        Sample{reading.payload, net::machine_now() - (port_.now() - reading.sent_after)}});
    // Waiting while a browser is answered would add to the very delays that it is shown.
    std::unique_lock lock(source_.mutex, std::try_to_lock);
    if (!lock && waiting_.size() < most_waiting) return;
    if (!lock) lock.lock();
    add_waiting();
}

void LiveSource::add_waiting() {
    for (const Seen& seen : waiting_) {
        source_.board.advance(seen.at);
        source_.board.add_on_time(seen.flow, seen.at, seen.delay);
        // Only their number is known, so they are spread evenly over the gap.
        for (std::uint32_t back = 1; back <= seen.missed_before; ++back)
            source_.board.add_misses(seen.flow,
                                     seen.at - seen.delay - back * seen.since_last / (seen.missed_before + 1), 1);
        source_.newest[source_.board.directory().flows[seen.flow].spec.id] = seen.sample;
    }
    waiting_.clear();
    for (auto& [at, node] : waiting_links_) source_.board.add_links(at, std::move(node));
    waiting_links_.clear();
}

report::Change LiveSource::change_of(const FlowStatus& status) const {
    StatusRow row = status_row(status, since_start(std::max(status.since, started_)));
    // To an observer this cause means that a valve has no controller. One that has had none has not been asked for.
    if (status.cause == Cause::other_controller) {
        row.cause = "no_controller";
        if (status.state == FlowState::refused) row.state = name(FlowState::pending);
    }
    report::Change change = report::change_of(row);
    // A valve that has never been commanded, and that no controller has, is not in service yet.
    const bool is_off_command = status.fail_safe
                                    ? status.watchdog_ran_out || status.state == FlowState::admitted
                                    : status.watchdog_ran_out.value_or(never) <= port_.now() - news_of_a_valve;
    if (change.is_mark() || !is_off_command) return change;

    std::string reason = "it has confirmed no command for its watchdog's time, so it has probably failed safe";
    if (status.fail_safe) {
        const PayloadFormat format = format_of(port_.directory(), status.flow);
        const std::vector<double> numbers = format.unpack(status.fail_safe->payload).numbers;
        reason = "it had no command in time, and failed safe" + (numbers.empty() ? "" : " to " + format.text(numbers));
    }
    reason +=
        status.state == FlowState::admitted ? ": see why its controller sends none" : ": start a controller for it";
    return {change.at, report::State::degraded, std::string(name(FlowState::degraded)), std::move(reason),
            status.fail_safe ? "failed_safe" : "watchdog_ran_out"};
}

void LiveSource::on_status(const FlowStatus& status) {
    const auto found = flows_.find(status.flow);
    if (found == flows_.end()) return;
    const std::scoped_lock lock(source_.mutex);
    Watched& flow = found->second;
    if (source_.board.directory().flows[flow.place].spec.direction == Direction::down) flow.told = status;
    source_.board.add_change(flow.place, change_of(status));
}

void LiveSource::review_valve(Watched& valve, const FlowStatus& present) {
    if (!valve.told) return;
    if (const auto actions = source_.fail_safes.find(present.flow); actions != source_.fail_safes.end())
        actions->second.holds = present.fail_safe.has_value();
    valve.told->fail_safe = present.fail_safe;
    valve.told->watchdog_ran_out = present.watchdog_ran_out;
    report::Change change = change_of(*valve.told);
    if (change.cause == source_.board.changes(valve.place).back().cause) return;
    change.at = since_start(port_.now());
    source_.board.add_change(valve.place, std::move(change));
}

void LiveSource::on_failed_safe(const FailSafe& action) {
    const std::scoped_lock lock(source_.mutex);
    std::deque<FailSafe>& last = source_.fail_safes[action.flow].last;
    if (last.size() == FailSafes::most) last.pop_front();
    last.push_back(action);
    if (const auto found = flows_.find(action.flow); found != flows_.end())
        review_valve(found->second, port_.status(action.flow));
}

void LiveSource::on_gateway(const GatewayStatus& status) {
    const std::scoped_lock lock(source_.mutex);
    // It takes seconds to be sure that a gateway which has never answered is lost, and it was so all that time.
    const bool from_start = source_.unheard.erase(status.gateway) > 0 && status.state == GatewayState::lost;
    if (status.state == GatewayState::unknown) source_.unheard.insert(status.gateway);
    source_.board.add_gateway(
        gateway_row(status, since_start(from_start ? started_ : std::max(status.since, started_))));
}

}  // namespace punctual::page
