#pragma once

#include <deque>

#include "punctual/sim/simulation.hpp"

namespace punctual::sim {

/// The areas of a complex in one air. Each has its own wire, keys, controller, scenario and record, and knows nothing
/// of the others. The air draws from the first area's seed.
class ComplexSimulation {
public:
    struct Area {
        std::string name;
        Plant plant;
        Scenario scenario;
        Options options;
    };

    /// Throws BadInput as `Simulation` does, and if the areas can't share an air.
    explicit ComplexSimulation(std::vector<Area> areas);

    [[nodiscard]] Simulation& area(std::size_t place) { return areas_.at(place); }
    /// Runs with progress, and judges each area at its own scenario's end. One that ends early stays on the air.
    std::vector<Report> finish();

private:
    std::deque<Simulation> areas_;
};

}  // namespace punctual::sim
