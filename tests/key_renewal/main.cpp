// What renewing the plant key costs a simulated plant. The renewal begins with the scenario's scored seconds.
#include <fmt/core.h>

#include "support/key_renewer.hpp"

int main(int count, char** arguments) {
    using namespace punctual;
    const std::vector<std::string> words(arguments + 1, arguments + count);
    if (words.size() != 3 || (words[2] != "with" && words[2] != "without")) {
        fmt::print(stderr, "usage: key_renewal PLANT SCENARIO with|without\n");
        return 2;
    }
    const Plant plant = load_plant(words[0]);
    sim::Options options;
    sim::Simulation simulation(plant, load_scenario(words[1], plant), options);
    simulation.run_for(simulation.scenario().score_from);
    KeyRenewer renewer(simulation);
    for (int stage = 1; stage <= 4 && words[2] == "with"; ++stage) {
        renewer.next_stage();
        const bool done = renewer.await(TrueTime{simulation.scenario().duration} - simulation.now());
        fmt::print("stage {} is {} at {:.1f} s\n", stage, done ? "done" : "not done",
                   to_seconds(simulation.now().time_since_epoch()));
        if (!done) break;
    }
    const Report report = simulation.finish();
    fmt::print("{}", report.text);
    return report.promises_kept ? 0 : 1;
}
