#include "punctual/planner/batch.hpp"

#include <mutex>
#include <numeric>

#include "punctual/sim/huge_pages.hpp"

namespace punctual::planner {
namespace {

/// Call it before the simulation takes its memory.
sim::Options simulation_options(const Plant& plant, TrafficMeter& meter, const PlanOptions& options) {
    sim::prefer_huge_pages(plant.directory.devices.size());
    return {.spare_cores = options.cores.get(), .taps = {&meter}};
}

void run_by_seconds(sim::Simulation& simulation, TrueTime end, const std::function<void()>& on_second) {
    for (; simulation.now() < end; on_second()) simulation.run_until(std::min(simulation.now() + 1s, end));
    // A thread that ended with its process would not give its core back.
    simulation.join_threads();
}

}  // namespace

Trunk::Trunk(const Run& run, const PlanOptions& options)
    : options_(options),
      plant_(run.plant),
      meter_(plant_, run.scenario),
      simulation_(plant_, run.scenario, simulation_options(plant_, meter_, options)) {}

void Trunk::grow(Duration until) {
    const std::scoped_lock core(*options_.cores);
    const TrueTime end{until - 1us};
    run_by_seconds(simulation_, end,
                   [&] { options_.progress("Cold start", in_seconds(simulation_.now()) / in_seconds(end)); });
}

std::string Trunk::play(const std::function<std::string(sim::Simulation&)>& future) {
    const std::scoped_lock core(*options_.cores);
    std::string result = future(simulation_);
    simulation_.join_threads();
    return result;
}

Trial Trunk::finish(const Scenario& scenario, const sim::Branches::Tell& tell) {
    const TrueTime from = simulation_.now();
    if (from > TrueTime{}) {
        simulation_.go_on_with(scenario);
        meter_.watch(scored_span(scenario));
    }
    run_by_seconds(simulation_, TrueTime{scenario.duration},
                   [&] { tell(std::to_string(to_seconds(simulation_.now() - from))); });
    const auto found = simulation_.finish().findings;
    Trial trial = trial_of(plant_, scenario, *found);
    trial.traffic = meter_.traffic(*found);
    return trial;
}

void Batch::start(const Run& run) {
    add(run.name, run.scenario, run.scenario.duration,
        [&](const sim::Branches::Tell& tell) { return Trunk(run, options_).finish(run.scenario, tell); });
}

void Batch::start(Trunk& trunk, const std::string& name, const Scenario& scenario) {
    add(name, scenario, TrueTime{scenario.duration} - trunk.simulation_.now(),
        [&](const sim::Branches::Tell& tell) { return trunk.finish(scenario, tell); });
}

void Batch::add(const std::string& name, const Scenario& scenario, Duration length,
                const std::function<Trial(const sim::Branches::Tell&)>& run) {
    scenarios_.push_back(scenario);
    length_ += length;
    const auto work = [&](const sim::Branches::Tell& tell) {
        const std::scoped_lock core(*options_.cores);
        Trial made = run(tell);
        made.name = name;
        return packed(made);
    };
    branches_.start(work, [this, place = done_.size()](const std::string& seconds) {
        done_[place] = from_seconds(std::stod(seconds));
    });
    done_.emplace_back();
}

Trial Batch::trial(std::size_t run) {
    while (!branches_.has_ended(run)) {
        branches_.listen(true);
        options_.progress(name_, to_seconds(std::reduce(done_.begin(), done_.end())) / to_seconds(length_));
    }
    Trial made = unpacked_trial(branches_.result(run));
    made.scenario = scenarios_[run];
    return made;
}

std::vector<Trial> Batch::trials() {
    std::vector<Trial> all;
    all.reserve(scenarios_.size());
    for (std::size_t run = 0; run < scenarios_.size(); ++run) all.push_back(trial(run));
    return all;
}

std::vector<Trial> run_trials(std::string_view batch, const std::vector<Run>& runs, const PlanOptions& options) {
    Batch started(batch, options);
    for (const Run& run : runs) started.start(run);
    return started.trials();
}

}  // namespace punctual::planner
