#include "punctual/planner/trial.hpp"

#include <atomic>
#include <future>

#include "punctual/scenario/flow_events.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual::planner {
namespace {

Trial trial_of(const sim::Simulation& simulation, report::Findings findings) {
    Trial trial{.scenario = simulation.scenario(), .findings = std::move(findings)};
    for (std::size_t i = 0; i < trial.findings.flows.size(); ++i) {
        const report::FlowFindings& found = trial.findings.flows[i];
        // A flow that opens or closes while it is watched can't be admitted throughout.
        const bool comes_and_goes = !events_of(simulation.plant().directory, trial.scenario, i).opens.empty();
        const bool in_vain = found.never_admitted && found.last.state == report::State::closed;
        trial.admitted.push_back(found.held || (comes_and_goes && !found.mark && !in_vain));
    }
    return trial;
}

/// Adds to `simulated_us` as it goes.
Trial run_trial(const Run& run, std::atomic<std::int64_t>& simulated_us) {
    TrafficMeter meter(run.plant, run.scenario);
    sim::Simulation simulation(run.plant, run.scenario, {.taps = {&meter}});
    for (const TrueTime end{run.scenario.duration}; simulation.now() < end;) {
        const Duration step = std::min<Duration>(1s, end - simulation.now());
        simulation.run_for(step);
        simulated_us += step.count();
    }
    Trial trial = trial_of(simulation, *simulation.finish().findings);
    trial.name = run.name;
    trial.traffic = meter.traffic(trial.findings);
    return trial;
}

}  // namespace

const report::Change& Trial::obstacle(std::size_t flow) const {
    const report::FlowFindings& found = findings.flows[flow];
    return found.mark ? *found.mark : found.last;
}

std::vector<Trial> run_trials(std::string_view batch, const std::vector<Run>& runs, const PlanOptions& options) {
    std::vector<Trial> trials(runs.size());
    Duration total{};
    for (const Run& run : runs) total += run.scenario.duration;
    std::atomic<std::size_t> next = 0;
    std::atomic<std::int64_t> simulated_us = 0;
    const auto work = [&] {
        for (std::size_t i = next++; i < runs.size(); i = next++) {
            trials[i] = run_trial(runs[i], simulated_us);
        }
    };
    const auto tell = [&] {
        options.progress(batch, static_cast<double>(simulated_us) / static_cast<double>(total.count()));
    };
    std::vector<std::future<void>> workers(std::min(options.jobs, runs.size()));
    for (auto& worker : workers) worker = std::async(std::launch::async, work);
    for (auto& worker : workers) {
        while (worker.wait_for(200ms) != std::future_status::ready) tell();
        worker.get();
        tell();
    }
    return trials;
}

Trial trial_so_far(const sim::Simulation& simulation, Span watched) {
    return trial_of(simulation, simulation.findings(watched));
}

double promised_share(const report::Counts& counts) {
    return counts.sent == 0 ? 1 : static_cast<double>(counts.kept) / static_cast<double>(counts.sent);
}

std::set<std::string> lost_loops(const Plant& plant, const Trial& trial) {
    std::set<std::string> loops;
    for (std::size_t i = 0; i < trial.admitted.size(); ++i) {
        const std::string& loop = plant.directory.flows[i].loop;
        if (!trial.admitted[i] && !loop.empty()) loops.insert(loop);
    }
    return loops;
}

}  // namespace punctual::planner
