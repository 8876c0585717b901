#include "punctual/planner/losses.hpp"

#include "punctual/planner/excerpt.hpp"

namespace punctual::planner {
namespace {

std::set<std::size_t> devices_that_matter(const Plant& plant, const Trial& intact) {
    const auto broken = lost_loops(plant, intact);
    std::set<std::size_t> devices;
    for (std::size_t i = 0; i < plant.directory.devices.size(); ++i) {
        if (plant.directory.devices[i].role == Role::gateway) devices.insert(i);
    }
    for (std::size_t i = 0; i < plant.directory.flows.size(); ++i) {
        const std::string& loop = plant.directory.flows[i].loop;
        const DeviceIndexes& way = intact.traffic.ways[i];
        if (!loop.empty() && !broken.contains(loop)) devices.insert(way.begin() + 1, way.end());
    }
    return devices;
}

Loss cost_of(const Plant& plant, const Trial& intact, const Trial& without, std::size_t device) {
    const auto& flows = plant.directory.flows;
    std::set<std::string> ignored = lost_loops(plant, intact);
    for (const FlowEntry& flow : flows) {
        if (flow.spec.device == plant.directory.devices[device].address) ignored.insert(flow.loop);
    }
    Loss loss{.device = device, .share = promised_share(without.findings.all.counts)};
    for (std::size_t i = 0; i < flows.size(); ++i) {
        if (without.admitted[i] || flows[i].loop.empty() || ignored.contains(flows[i].loop)) continue;
        (without.findings.flows[i].last.is_mark() ? loss.lost : loss.interrupted).insert(flows[i].loop);
    }
    std::erase_if(loss.interrupted, [&](const std::string& loop) { return loss.lost.contains(loop); });
    return loss;
}

}  // namespace

Losses find_losses(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options) {
    const Scenario whole = scenario.value_or(Scenario{});
    Scenario part =
        excerpt(whole, moment_of_interest(whole), loss_delay + options.watch.value_or(loss_watch), full_settling);
    part.seed = options.seed;
    Losses found{run_trials("The whole plant", {{"intact", plant, part}}, options).front()};

    const std::set<std::size_t> devices = devices_that_matter(plant, found.intact);
    std::vector<Run> runs;
    for (const std::size_t device : devices) {
        Run& run = runs.emplace_back(Run{"loss", plant, part});
        run.scenario.events.push_back({part.score_from + loss_delay, {}, event::PowerOff{{device}}});
    }
    auto device = devices.begin();
    for (const Trial& trial : run_trials("One loss at a time", runs, options)) {
        found.losses.push_back(cost_of(plant, found.intact, trial, *device++));
    }
    std::ranges::stable_sort(found.losses, std::greater{}, [](const Loss& loss) {
        return std::pair{loss.lost.size(), loss.interrupted.size()};
    });
    return found;
}

}  // namespace punctual::planner
