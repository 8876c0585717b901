#include "punctual/planner/headroom.hpp"

#include "punctual/air/mixing.hpp"
#include "punctual/planner/excerpt.hpp"

namespace punctual::planner {
namespace {

constexpr std::size_t most_relays = 5;
/// Two runs of one alarm differ by a few messages.
constexpr double same_load = 0.99;
/// A load near the limit may cost a loop only after a while, so the largest alarm is played for longer: for this time,
/// or on a large plant for so many messages.
constexpr Duration long_alarm = 120s;
constexpr double long_alarms_messages = 300'000;

bool is_below(double load, double other) { return load < same_load * other; }

/// What loads came to. A higher one may pass where a lower one failed, since which sensors send matters too, so a pass
/// counts only below every failure.
class Tried {
public:
    void add(double load, bool carried) {
        if (carried) {
            passed_.push_back(load);
        } else {
            failed_ = std::min(failed_.value_or(load), load);
        }
    }

    [[nodiscard]] LoadLimits::Limit limit() const {
        LoadLimits::Limit limit{.failed = failed_};
        for (const double load : passed_) {
            if (!failed_ || is_below(load, *failed_)) limit.carried = std::max(limit.carried, load);
        }
        return limit;
    }

private:
    std::vector<double> passed_;
    std::optional<double> failed_;
};

/// The sensors that can burst: the scenario's own first, and otherwise scattered over the plant. Each alarm takes
/// the first so many, so a larger one includes a smaller.
FlowIndexes bursting_order(const Plant& plant, const Trial& quiet, const Trial& given) {
    const auto& flows = plant.directory.flows;
    FlowIndexes order;
    for (std::size_t i = 0; i < flows.size(); ++i) {
        if (quiet.admitted[i] && flows[i].spec.direction == Direction::up && may_burst(flows[i].spec))
            order.push_back(i);
    }
    std::ranges::sort(order, {}, [&](std::size_t i) {
        return std::pair{!given.findings.flows[i].alarmed, mix(quiet.scenario.seed, flows[i].name)};
    });
    return order;
}

Scenario with_alarm(const Plant& plant, Scenario quiet, std::span<const std::size_t> sensors) {
    std::map<Duration, FlowIndexes> by_period;
    for (const std::size_t i : sensors) by_period[plant.directory.flows[i].spec.min_period].push_back(i);
    for (const auto& [period, flows] : by_period)
        quiet.events.push_back({quiet.score_from, {}, event::Alarm{flows, period}});
    return quiet;
}

Duration long_alarms_length(double load) {
    return std::min(long_alarm, from_seconds(std::ceil(long_alarms_messages / std::max(load, 1.0))));
}

Scenario watched_for(Duration length, Scenario scenario) {
    scenario.duration += scenario.score_from + length - scenario.score_until;
    scenario.score_until = scenario.score_from + length;
    return scenario;
}

/// Messages a second, of the flows that the quiet plant admits.
double load_with(const Plant& plant, const Trial& quiet, std::span<const std::size_t> sensors) {
    const auto& flows = plant.directory.flows;
    double load = 0;
    for (std::size_t i = 0; i < flows.size(); ++i) load += quiet.admitted[i] ? 1 / to_seconds(flows[i].spec.period) : 0;
    for (const std::size_t i : sensors)
        load += 1 / to_seconds(flows[i].spec.min_period) - 1 / to_seconds(flows[i].spec.period);
    return load;
}

class Sizing {
public:
    Sizing(const Plant& plant, const Trial& quiet, const Trial& given)
        : plant_(plant), quiet_(quiet), given_(given), broken_(lost_loops(plant, quiet)) {}

    [[nodiscard]] bool left_out(std::size_t flow) const { return !quiet_.admitted[flow]; }

    [[nodiscard]] bool loses_its_loop(const Trial& trial, std::size_t flow) const {
        const std::string& loop = plant_.directory.flows[flow].loop;
        return !trial.admitted[flow] && !loop.empty() && !broken_.contains(loop);
    }

    /// Of the whole plant, or of one gateway's cell.
    [[nodiscard]] AlarmSize outcome(const Trial& trial, std::optional<std::size_t> gateway = {}) const {
        AlarmSize size;
        report::Counts counts;
        for (std::size_t i = 0; i < trial.admitted.size(); ++i) {
            if (left_out(i) || (gateway && quiet_.traffic.ways[i].back() != *gateway)) continue;
            counts += trial.findings.flows[i].counts;
            size.sensors += trial.findings.flows[i].alarmed ? 1 : 0;
            if (loses_its_loop(trial, i)) size.loops_lost.insert(plant_.directory.flows[i].loop);
        }
        size.load = static_cast<double>(counts.sent) / trial.watched_s();
        size.share = promised_share(counts);
        return size;
    }

    /// The last of the alarms that is carried below every load that fails, and the lowest of those, which may be the
    /// scenario's.
    [[nodiscard]] std::pair<std::optional<AlarmSize>, std::optional<AlarmSize>> limit(
        const std::map<std::size_t, Trial>& alarms) const {
        std::optional<AlarmSize> too_large;
        const auto note = [&](const AlarmSize& size) {
            if (!size.carried() && (!too_large || size.load < too_large->load)) too_large = size;
        };
        for (const auto& [sensors, trial] : alarms) note(outcome(trial));
        note(outcome(given_));
        std::optional<AlarmSize> largest;
        for (const auto& [sensors, trial] : alarms) {
            const AlarmSize size = outcome(trial);
            if (too_large && !is_below(size.load, too_large->load)) break;
            largest = size;
        }
        return {largest, too_large};
    }

    [[nodiscard]] GatewayRoom room(const std::map<std::size_t, Trial>& alarms, std::size_t gateway) const {
        const AlarmSize now = outcome(given_, gateway);
        Tried tried;
        tried.add(now.load, now.carried());
        for (const auto& [sensors, trial] : alarms) {
            const AlarmSize size = outcome(trial, gateway);
            tried.add(size.load, size.carried());
        }
        const auto [carried, failed] = tried.limit();
        return {gateway, now.load, now.share, carried, failed};
    }

private:
    const Plant& plant_;
    const Trial& quiet_;
    const Trial& given_;
    std::set<std::string> broken_;
};

/// The highest load first.
std::vector<RelayLoad> relay_loads(const Plant& plant, const Sizing& sizing, const Trial& trial) {
    std::map<std::size_t, report::Counts> relayed;
    std::set<std::size_t> losing;
    for (std::size_t i = 0; i < trial.traffic.ways.size(); ++i) {
        if (sizing.left_out(i)) continue;
        if (sizing.loses_its_loop(trial, i)) losing.insert(trial.traffic.ways[i].begin(), trial.traffic.ways[i].end());
        for (const std::size_t hop : std::span(trial.traffic.ways[i]).subspan(1)) {
            if (plant.directory.devices[hop].role != Role::gateway) relayed[hop] += trial.findings.flows[i].counts;
        }
    }
    for (std::size_t i = 0; i < trial.traffic.ways.size(); ++i) {
        const auto own = relayed.find(trial.traffic.ways[i].front());
        if (own != relayed.end() && !sizing.left_out(i)) own->second += trial.findings.flows[i].counts;
    }
    std::vector<RelayLoad> relays;
    relays.reserve(relayed.size());
    for (const auto& [device, counts] : relayed) {
        relays.push_back({device, trial.traffic.on_air[device], static_cast<double>(counts.sent) / trial.watched_s(),
                          promised_share(counts), losing.contains(device)});
    }
    std::ranges::stable_sort(relays, std::greater{}, &RelayLoad::load);
    return relays;
}

bool fails(const RelayLoad& relay) { return relay.share < enough_share || relay.loses_a_loop; }

/// Leaves out the relays that fail behind a busier one. Their misses count in its share, and at its load.
std::vector<RelayLoad> without_the_held_up(std::vector<RelayLoad> relays, const Trial& trial) {
    std::map<std::size_t, double> loads;
    for (const RelayLoad& relay : relays) loads[relay.device] = relay.load;
    std::set<std::size_t> held_up;
    for (const auto& way : trial.traffic.ways) {
        double busiest_ahead = 0;
        for (auto hop = way.rbegin(); hop != way.rend(); ++hop) {
            const auto relay = loads.find(*hop);
            if (relay == loads.end()) continue;
            if (is_below(relay->second, busiest_ahead)) held_up.insert(*hop);
            busiest_ahead = std::max(busiest_ahead, relay->second);
        }
    }
    std::erase_if(relays, [&](const RelayLoad& relay) { return fails(relay) && held_up.contains(relay.device); });
    return relays;
}

/// Of the relays that are among the busiest in any run. The share is from end to end, so that of a light relay tells
/// of the rest of its flows' ways, or of a single miss, and not of what a relay can carry.
LoadLimits::Limit limit_of(const std::vector<std::vector<RelayLoad>>& runs) {
    std::set<std::size_t> busiest;
    for (const auto& relays : runs) {
        for (const RelayLoad& relay : std::span(relays).first(std::min(relays.size(), most_relays)))
            busiest.insert(relay.device);
    }
    Tried tried;
    for (const auto& relays : runs) {
        for (const RelayLoad& relay : relays) {
            if (busiest.contains(relay.device)) tried.add(relay.load, !fails(relay));
        }
    }
    return tried.limit();
}

}  // namespace

Headroom find_headroom(const Plant& plant, const Trial& quiet, const Trial& given, Trunk& calm,
                       const PlanOptions& options) {
    const FlowIndexes order = bursting_order(plant, quiet, given);
    const Sizing sizing(plant, quiet, given);
    Scenario lasting = quiet.scenario;
    lasting.events = lasting_conditions(given.scenario);
    const Duration watch = lasting.score_until - lasting.score_from;
    std::map<std::size_t, Trial> alarms;
    if (lasting.events.empty()) alarms[0] = quiet;
    std::set<std::size_t> played_long;
    const auto try_sizes = [&](std::string_view name, std::set<std::size_t> sizes) {
        std::erase_if(sizes, [&](std::size_t size) { return alarms.contains(size); });
        Batch batch(name, options);
        for (const std::size_t size : sizes) {
            const auto sensors = std::span(order).first(size);
            // A large plant's long alarm is hardly longer, so playing it at once spares a round.
            const Duration length = std::max(watch, long_alarms_length(load_with(plant, quiet, sensors)));
            if (size > 0 && length <= 2 * watch) played_long.insert(size);
            batch.start(calm, "alarm",
                        watched_for(played_long.contains(size) ? length : watch, with_alarm(plant, lasting, sensors)));
        }
        auto size = sizes.begin();
        for (Trial& trial : batch.trials()) alarms[*size++] = std::move(trial);
    };
    const std::size_t all = order.size();
    try_sizes("Alarms of several sizes", {0, all / 8, all / 4, all / 2, all});
    if (const auto [low, high] = sizing.limit(alarms); low && high) {
        // The scenario's alarm may be of fewer sensors than one that is carried, or of some that can't burst.
        const std::size_t from = std::min(low->sensors, all);
        const std::size_t gap = std::clamp(high->sensors, from, all) - from;
        const auto between = [&](std::size_t quarters) { return from + gap * quarters / 4; };
        try_sizes("Alarms near the limit", {between(1), between(2), between(3)});
    }
    for (auto each = alarms.rbegin(); each != alarms.rend() && each->first > 0; ++each) {
        Trial& trial = each->second;
        const std::optional<AlarmSize> largest = sizing.limit(alarms).first;
        if (!largest || largest->sensors != sizing.outcome(trial).sensors) continue;
        const Duration length = long_alarms_length(largest->load);
        if (played_long.contains(each->first) || length <= watch) break;
        Batch batch("The largest alarm, for longer", options);
        batch.start(calm, "alarm", watched_for(length, trial.scenario));
        trial = batch.trial(0);
    }

    Headroom headroom{.relays = relay_loads(plant, sizing, given),
                      .left_out = static_cast<std::size_t>(std::ranges::count(quiet.admitted, false)),
                      .can_burst = all,
                      .loops_lost = sizing.outcome(given).loops_lost};
    std::vector<std::vector<RelayLoad>> seen{headroom.relays};
    for (const auto& [sensors, trial] : alarms)
        seen.push_back(without_the_held_up(relay_loads(plant, sizing, trial), trial));
    headroom.relay_limit = limit_of(seen);
    headroom.relays.resize(std::min(headroom.relays.size(), most_relays));
    std::tie(headroom.largest, headroom.too_large) = sizing.limit(alarms);
    for (std::size_t i = 0; i < plant.directory.devices.size(); ++i) {
        if (plant.directory.devices[i].role == Role::gateway) headroom.gateways.push_back(sizing.room(alarms, i));
    }
    // A cell that never failed has room beyond what was tried.
    std::ranges::stable_sort(headroom.gateways, {}, [](const GatewayRoom& room) {
        return std::pair{!room.failed, room.headroom()};
    });
    return headroom;
}

LoadLimits load_limits(const Plant& plant, const Headroom& headroom) {
    LoadLimits found{.gateway_radios = plant.radio.gateway_radios,
                     .relay = headroom.relay_limit,
                     .largest_alarm = headroom.largest ? headroom.largest->sensors : 0,
                     .loops_in_scenario = headroom.loops_lost};
    if (headroom.too_large) found.loops_beyond = headroom.too_large->loops_lost;
    for (const GatewayRoom& room : headroom.gateways)
        found.gateways[plant.directory.devices[room.device].name] = {room.carried, room.failed};
    return found;
}

}  // namespace punctual::planner
