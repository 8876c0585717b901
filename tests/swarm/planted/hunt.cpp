// Runs the swarm's seeds in order until one fails in the way that the argument names.
#include "punctual/swarm/checked_run.hpp"
#include "punctual/swarm/lost_stores.hpp"
#include "punctual/swarm/tight_stores.hpp"

namespace {

using namespace punctual;
using namespace punctual::swarm;

/// A bug in the history's warnings needs rare faults and no large plant, so it gets many trials that are quick.
bool is_quick(const Trial& trial) {
    double messages = 0;
    for (const FlowEntry& flow : trial.plant.directory.flows)
        messages += to_seconds(trial.scenario.duration) / to_seconds(flow.spec.period);
    return messages < 4000 && trial.plant.directory.devices.size() < 12;
}

bool restarts_a_valve(const Trial& trial) {
    const Directory& lists = trial.plant.directory;
    const auto has_a_valve = [&](std::size_t device) {
        return std::ranges::any_of(lists.flows, [&](const FlowEntry& flow) {
            return flow.spec.direction == Direction::down && flow.spec.device == lists.devices[device].address;
        });
    };
    return std::ranges::any_of(trial.scenario.events, [&](const Event& event) {
        const auto* off = std::get_if<event::PowerOff>(&event.what);
        return off != nullptr && std::ranges::any_of(off->devices, has_a_valve);
    });
}

/// Every disk's reads fail once it has a few segments, in a plant that is not large.
bool fails_reads_of_packs(const Trial& trial) {
    const auto failing = std::ranges::count(trial.mishaps, Mishap::Kind::failing_reads, &Mishap::kind);
    if (failing != std::ssize(trial.gateways())) return false;
    double messages = 0;
    for (const FlowEntry& flow : trial.plant.directory.flows)
        messages += to_seconds(trial.mishaps.back().at) / to_seconds(flow.spec.period);
    return messages > 15'000 && trial.plant.directory.devices.size() < 15;
}

bool can_show(const std::string& kind, const Trial& trial) {
    if (kind == "history_lacks_fail_safe") return restarts_a_valve(trial);
    return !trial.folder_faults.empty() || has_a_blackout(trial);
}

}  // namespace

int main(int argc, char** argv) {
    const std::string kind = argc == 2 ? argv[1] : "";
    const bool of_history = kind.starts_with("history_");
    const int trials = of_history ? 300 : 40;
    std::uint64_t seed = kind == "unreplicated" ? first_seed_with_tight_stores : 0;
    for (int left = trials; left > 0;) {
        const Trial trial = draw_trial(++seed);
        if (of_history && !(is_quick(trial) && can_show(kind, trial))) continue;
        if (kind == "unreplicated" && !fails_reads_of_packs(trial)) continue;
        --left;
        const Failures failures = CheckedRun(trial).finish().failures;
        if (!failures.kinds.contains(kind)) continue;
        fmt::print("caught by seed {}:\n{}", seed, failures.text());
        return 0;
    }
    fmt::print("no '{}' in {} trials. Is the line that CMakeLists.txt changes still in the source?\n", kind, trials);
    return 1;
}
