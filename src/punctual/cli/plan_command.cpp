#include <fmt/core.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/planner/plan_text.hpp"

namespace punctual::cli {
namespace {

class PlanCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        options_.declare(arguments, RunOptions::Record::no);
        arguments
            .add("--watch", watch_s_,
                 "Watch only this long, from the first alarm. Default: 15 s when quiet, and all of a scenario's scored "
                 "seconds")
            .between(1, 3600)
            .called("S");
        arguments.footer(
            "Runs the real protocol in the simulator: quiet, and through the scenario.\n"
            "Flows that are not admitted are then tried on weaker terms.");
    }

    ExitStatus run() override {
        const Plant plant = options_.plant.load();
        const Scenario scenario = options_.load_scenario(plant);
        planner::PlanOptions options{options_.router, scenario.seed};
        if (watch_s_) options.watch = from_seconds(*watch_s_);
        const auto plan =
            planner::make_plan(plant, options_.scenario_file ? std::optional{scenario} : std::nullopt, options);
        fmt::print("{}", (options_.json ? planner::plan_json : planner::plan_text)(plant, plan, options));
        return ExitStatus::ok;
    }

private:
    RunOptions options_;
    std::optional<double> watch_s_;
};

const Registration<PlanCommand> registration{"plan", "Say which flows would be admitted, and why not the others"};

}  // namespace
}  // namespace punctual::cli
