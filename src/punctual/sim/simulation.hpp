#pragma once

#include <functional>
#include <memory>

#include "punctual/report/recorder.hpp"
#include "punctual/sim/controller_node.hpp"
#include "punctual/sim/device_node.hpp"
#include "punctual/sim/gateway_node.hpp"

namespace punctual::sim {

class SharedAir;

/// A whole plant in virtual time. The same plant, scenario, options and calls always give the same run.
///
///     Simulation simulation(plant, scenario);
///     simulation.at(TrueTime{90s}, [&] { simulation.gateway(0).disk().fill(); });
///     const Report report = simulation.finish();
///
/// Devices and gateways are named by their places in `Directory::devices`.
class Simulation {
public:
    /// Every event of the scenario is scheduled, and everything starts cold once time first moves.
    /// Throws BadInput if the record can't be written or the plant's traces can't be read.
    Simulation(Plant plant, Scenario scenario, Options options = {});
    /// One area of that air's site. Make them all, in their order, before time moves, which it then does for all.
    Simulation(Plant plant, Scenario scenario, Options options, std::shared_ptr<SharedAir> air, std::size_t area);
    ~Simulation();
    Simulation(const Simulation&) = delete;
    Simulation& operator=(const Simulation&) = delete;

    [[nodiscard]] const Plant& plant() const;
    [[nodiscard]] const Scenario& scenario() const;
    [[nodiscard]] TrueTime now() const;

    /// Time may go on past the scenario's end, when the applications have fallen silent.
    void run_until(TrueTime time);
    void run_for(Duration duration) { run_until(now() + duration); }
    /// Runs to the scenario's end, reads the disks back and judges the run. Call it once.
    Report finish();
    /// As `Recorder::findings`.
    [[nodiscard]] report::Findings findings(Span scored) const;

    /// Plays the rest of another scenario. That may differ from the present one only in alarms and in its ends, and
    /// only after now. The report's figures on the air stay those of the first scenario's scored seconds.
    void go_on_with(Scenario scenario);
    /// Waits until the simulation has no thread of its own, as it must before its process branches or ends.
    void join_threads();

    /// The action may do anything but move time.
    void at(TrueTime time, std::function<void()> action);
    /// Writes a changed list into the folders that devices and gateways start from. It keeps every device in its place.
    void provision(const Directory& directory);
    /// Writes lists with just these gateways into every folder, as `punctual provision` does for a plant that is
    /// stopped. The scenario must keep the others off.
    void list_gateways(const DeviceIndexes& listed);
    /// Those in the newest lists.
    [[nodiscard]] DeviceIndexes listed_gateways() const;
    /// Starts at once. Its name must be new.
    ControllerNode& add_controller(ControllerConfig config, MakeControlProgram make_program = idle_controller);

    [[nodiscard]] Station& station(std::size_t index);
    [[nodiscard]] DeviceNode& device(std::size_t index);
    [[nodiscard]] GatewayNode& gateway(std::size_t index);
    [[nodiscard]] const DeviceIndexes& gateways() const;
    /// The scenario's own.
    [[nodiscard]] ControllerNode& controller();
    [[nodiscard]] Network& network();

private:
    class Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace punctual::sim
