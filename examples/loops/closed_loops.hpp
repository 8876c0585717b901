#pragma once

#include "loops/field.hpp"
#include "punctual/sim/simulation.hpp"

namespace loops {

/// A simulated plant whose loops are closed. Every sensor sends when the scenario says, and those of the loops send
/// their vessels' pressures. The loops' valves are commanded by a LoopController. All other flows are the scenario's.
class ClosedLoops {
public:
    /// Throws BadInput if the plant has no loop with both sensors and valves.
    ClosedLoops(const punctual::Plant& plant, const punctual::Scenario& scenario);

    /// Every vessel is upset while any alarm of the scenario holds.
    void run_for(punctual::Duration span);
    [[nodiscard]] bool upset() const;
    [[nodiscard]] Field& field() { return field_; }
    [[nodiscard]] punctual::sim::Simulation& simulation() { return simulation_; }

private:
    Field field_;
    punctual::sim::Simulation simulation_;
};

}  // namespace loops
