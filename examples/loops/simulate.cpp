// Runs a plant's loops in the simulator, and prints their error as CSV.
#include <fmt/format.h>

#include "loops/closed_loops.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace {

using namespace punctual;

constexpr Duration row_gap = 100ms;

void simulate(const char* plant_folder, const char* scenario_file) {
    const Plant plant = load_plant(plant_folder);
    const Scenario scenario = load_scenario(scenario_file, plant);
    loops::ClosedLoops run(plant, scenario);
    fmt::print("t_s,upset,rms_error,worst_error,wired_rms_error,safe_valves\n");
    while (run.simulation().now() + row_gap <= end_of_sending(scenario)) {
        run.run_for(row_gap);
        const loops::Field::Figures figures = run.field().figures();
        fmt::print("{:.1f},{:d},{:.4f},{:.4f},{:.4f},{}\n", to_seconds(run.simulation().now().time_since_epoch()),
                   run.upset(), figures.rms_error, figures.worst_error, figures.wired_rms_error, figures.safe_valves);
    }
}

}  // namespace

int main(int count, char** arguments) {
    if (count != 3) {
        fmt::print(stderr, "usage: loops-sim PLANT SCENARIO\n");
        return 2;
    }
    try {
        simulate(arguments[1], arguments[2]);
        return 0;
    } catch (const BadInput& error) {
        fmt::print(stderr, "{}\n", error.what());
        return 2;
    }
}
