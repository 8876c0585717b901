#include "punctual/sim/faults.hpp"

#include "punctual/air/span.hpp"

namespace punctual::sim {
namespace {

using Action = std::function<void()>;

struct Fault {
    Action begin = [] {};
    Action end = [] {};
};

/// Turns each kind of event into its fault.
class Faults {
public:
    explicit Faults(Simulation& simulation) : simulation_(simulation) {}

    Fault operator()(const event::PowerOff& off) const {
        const Action cut = stations(off.devices, [](Station& station) { station.power_off(); });
        const Action spoil = gateways(off.devices, [disk = off.disk](GatewayNode& gateway) {
            if (disk == event::PowerOff::Disk::empty) gateway.disk().wipe();
            if (disk == event::PowerOff::Disk::old) gateway.disk().put_back();
        });
        const Action begin = [cut, spoil] {
            cut();
            spoil();
        };
        return {begin, stations(off.devices, [](Station& station) { station.power_on(); })};
    }

    Fault operator()(const event::Pause& pause) const {
        return {stations(pause.devices, [](Station& station) { station.pause(); }),
                stations(pause.devices, [](Station& station) { station.resume(); })};
    }

    Fault operator()(const event::Partition& partition) const {
        Network::Sides sides;
        for (std::size_t side = 0; side < partition.sides.size(); ++side) {
            for (const std::size_t index : partition.sides[side].gateways) {
                sides[&simulation_.gateway(index).port()] = side;
            }
            if (partition.sides[side].controller) sides[&simulation_.controller().port()] = side;
        }
        const auto made = std::make_shared<std::size_t>();
        Network& network = simulation_.network();
        return {[&network, made, sides] { *made = network.partition(sides); },
                [&network, made] { network.heal(*made); }};
    }

    Fault operator()(const event::SlowDisk& slow) const {
        const Duration sync = slow.sync;
        return {gateways(slow.devices, [sync](GatewayNode& gateway) { gateway.disk().add_slowness(sync); }),
                gateways(slow.devices, [sync](GatewayNode& gateway) { gateway.disk().remove_slowness(sync); })};
    }

    Fault operator()(const event::ClockStep& jump) const {
        const Duration step = jump.step;
        return {gateways(jump.devices, [step](GatewayNode& gateway) { gateway.step_time_of_day(step); }),
                gateways(jump.devices, [step](GatewayNode& gateway) { gateway.step_time_of_day(-step); })};
    }

    /// The air's and the applications' events.
    Fault operator()(const auto& /*event*/) const { return {}; }

private:
    [[nodiscard]] Action stations(const DeviceIndexes& indexes, const std::function<void(Station&)>& change) const {
        return [&simulation = simulation_, &indexes, change] {
            for (const std::size_t index : indexes) change(simulation.station(index));
        };
    }

    [[nodiscard]] Action gateways(const DeviceIndexes& indexes, const std::function<void(GatewayNode&)>& change) const {
        return stations(indexes, [change](Station& station) {
            if (auto* gateway = dynamic_cast<GatewayNode*>(&station)) change(*gateway);
        });
    }

    Simulation& simulation_;
};

}  // namespace

void schedule_faults(Simulation& simulation) {
    std::vector<std::pair<TrueTime, Action>> ends;
    for (const Event& event : simulation.scenario().events) {
        Fault fault = std::visit(Faults(simulation), event.what);
        simulation.at(span_of(event).from, std::move(fault.begin));
        if (event.lasts) ends.emplace_back(span_of(event).until, std::move(fault.end));
    }
    // After the beginnings, so that a node does not run for an instant between two outages that touch.
    for (auto& [time, end] : ends) simulation.at(time, std::move(end));
}

}  // namespace punctual::sim
