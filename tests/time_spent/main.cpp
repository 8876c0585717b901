// Simulates a scenario, and prints where its time goes: in the cold start, for each reading, and for each radio.
#include <fmt/core.h>

#include "journeys.hpp"
#include "milestones.hpp"
#include "radio_use.hpp"

int main(int argc, char** argv) try {
    using namespace punctual;
    if (argc < 3) {
        fmt::print(stderr, "usage: time_spent PLANT SCENARIO [radio.KEY=VALUE...]\n");
        return 2;
    }
    const Plant plant = load_plant(argv[1], {argv + 3, argv + argc});
    const Scenario scenario = load_scenario(argv[2], plant);
    const Span scored{TrueTime{scenario.score_from}, TrueTime{scenario.score_until}};
    time_spent::Milestones milestones(plant);
    time_spent::Journeys journeys(plant, scored);
    time_spent::RadioUse radios(plant, scored);
    sim::Simulation simulation(plant, scenario,
                               {.taps = {&milestones, &journeys, &radios}, .row_sinks = {&milestones, &journeys}});
    const Report report = simulation.finish();
    fmt::print("{}\n", report.text);
    milestones.print();
    fmt::print("\n");
    journeys.print();
    fmt::print("\n");
    radios.print();
    return report.promises_kept ? 0 : 1;
} catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
}
