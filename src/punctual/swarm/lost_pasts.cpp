#include "punctual/swarm/lost_pasts.hpp"

#include <set>

namespace punctual::swarm {
namespace {

using Kind = FolderFault::Kind;

/// Half of the stops are clean ones.
void while_off(Dice& dice, Trial& trial, Duration lasts, FolderFault fault) {
    stop_gateway(trial, fault.gateway, fault.at, lasts, dice.chance(0.5));
    fault.at += lasts / 2;
    trial.folder_faults.push_back(fault);
}

void draw_folder_faults(Dice& dice, Trial& trial) {
    DeviceIndexes gateways = trial.gateways();
    // Nothing could tell that every folder had gone back. This one is often away, so that some rows have two copies.
    const std::size_t witness = dice.one_of(gateways);
    std::erase(gateways, witness);
    const Duration last = trial.scenario.duration - closing_calm - 3s;
    Duration at = dice.between(25s, last);
    if (gateways.size() > 1 && dice.chance(0.5)) {
        const Duration away = dice.between(2s, 10s);
        trial.scenario.events.push_back({at - away, away, event::PowerOff{{witness}}});
    }
    for (std::size_t left = dice.count(1, 3); left > 0 && at <= last; --left) {
        const std::size_t gateway = dice.one_of(gateways);
        const Kind kind = dice.one_of({Kind::restored, Kind::new_machine, Kind::damaged});
        if (kind == Kind::restored)
            while_off(dice, trial, 500ms, {Kind::backed_up, dice.between(5s, at - 1s), gateway});
        const Duration lasts = dice.spread(100ms, 3s);
        while_off(dice, trial, lasts, {kind, at, gateway, dice.uniform(), dice.one_of<std::size_t>({1, 30, 1000})});
        at += dice.chance(0.5) ? 0s : dice.spread(100ms, 20s);
    }
}

}  // namespace

void draw_lost_pasts(Dice& dice, Trial& trial) {
    if (dice.chance(0.2)) draw_folder_faults(dice, trial);
    if (dice.chance(0.1)) trial.options.gateway.retention.age = dice.between(10s, 100s);
}

void stop_gateway(Trial& trial, std::size_t gateway, Duration at, Duration lasts, bool cleanly) {
    constexpr Duration stopping = sim::GatewayNode::stopping_time;
    if (cleanly) trial.mishaps.push_back({Mishap::Kind::planned_stop, at - stopping, stopping, gateway});
    trial.scenario.events.push_back({at, lasts, event::PowerOff{{gateway}}});
}

void inflict(const FolderFault& fault, sim::GatewayNode& gateway) {
    if (fault.kind == Kind::backed_up) return gateway.back_up();
    if (fault.kind == Kind::restored) return gateway.restore();
    if (fault.kind == Kind::rolled_back) return gateway.restore(false);
    if (fault.kind == Kind::new_machine) return gateway.replace_machine();
    const LogPosition end = gateway.disk().contents().end;
    const auto from = static_cast<LogPosition>(fault.place * static_cast<double>(end));
    for (LogPosition position = from; position < std::min(end, from + fault.entries); ++position)
        gateway.disk().damage(position);
}

}  // namespace punctual::swarm
