#include "punctual/sim/complex_simulation.hpp"

#include <numeric>

#include "punctual/air/survey.hpp"
#include "punctual/sim/progress.hpp"
#include "punctual/sim/shared_air.hpp"

namespace punctual::sim {

ComplexSimulation::ComplexSimulation(std::vector<Area> areas) {
    std::vector<Site::NamedPlant> plants;
    plants.reserve(areas.size());
    for (const Area& area : areas) plants.push_back({area.name, &area.plant});
    Site site(plants);
    check_networks(site);
    const AirOptions options{.seed = areas.front().scenario.seed, .clock_start = areas.front().options.clock_start};
    const auto air = std::make_shared<SharedAir>(std::move(site), options);
    for (Area& area : areas)
        areas_.emplace_back(std::move(area.plant), std::move(area.scenario), std::move(area.options), air,
                            areas_.size());
}

std::vector<Report> ComplexSimulation::finish() {
    std::vector<Simulation*> all;
    for (Simulation& area : areas_) all.push_back(&area);
    std::vector<std::size_t> by_end(areas_.size());
    std::iota(by_end.begin(), by_end.end(), 0);
    std::ranges::stable_sort(by_end, {}, [&](std::size_t place) { return areas_[place].scenario().duration; });
    std::vector<Report> reports(areas_.size());
    for (const std::size_t place : by_end) {
        run_with_progress(all, TrueTime{areas_[place].scenario().duration});
        reports[place] = areas_[place].finish();
    }
    return reports;
}

}  // namespace punctual::sim
