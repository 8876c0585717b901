#include <fmt/core.h>

#include <thread>

#include "punctual/cli/command.hpp"
#include "punctual/cli/progress_bar.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/planner/plan_text.hpp"
#include "punctual/planner/sizing_text.hpp"
#include "punctual/plant/plant_copy.hpp"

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
        arguments.flag("--no-headroom", no_headroom_,
                       "Don't try alarms of several sizes, which takes up to 7 more runs");
        arguments.flag(
            "--save", save_,
            "Keep the limits in the plant's headroom.toml, so that the page and the metrics show the headroom");
        arguments.flag("--any-one-loss", any_one_loss_,
                       "List the loops that the loss of each gateway, and of each relay of a loop, would cost");
        arguments.add("--fix", fixed_, "Write a copy of the plant here, with what it needs added").called("OUT");
        arguments.add("--jobs", jobs_, "How many runs to make at once").between(1, 1024).called("N");
        arguments.footer(
            "Runs the real protocol in the simulator: quiet, and through the scenario.\n"
            "Flows that are not admitted are then tried on weaker terms, and alarms of several sizes show the "
            "headroom.");
    }

    ExitStatus run() override {
        if (fixed_ && any_one_loss_)
            throw BadInput("--fix and --any-one-loss don't go together: fix the plant, then try losses on the copy");
        if (save_ && (fixed_ || any_one_loss_ || no_headroom_))
            throw BadInput("--save keeps the headroom, which --fix, --any-one-loss and --no-headroom don't find");
        const Plant plant = options_.plant.load();
        const Scenario loaded = options_.load_scenario(plant);
        const auto scenario = options_.scenario_file ? std::optional{loaded} : std::nullopt;
        planner::PlanOptions options{
            .seed = loaded.seed, .headroom = !no_headroom_, .jobs = jobs_, .progress = show_progress};
        if (watch_s_) options.watch = from_seconds(*watch_s_);
        const auto print = [&](const auto& answer, auto as_json, auto as_text) {
            fmt::print("{}", (options_.json ? as_json : as_text)(plant, answer, options));
        };
        if (fixed_) {
            check_copy_target(options_.plant.folder, *fixed_);
            const planner::Fix fix = planner::find_fix(plant, scenario, options);
            // First, so that the search is not lost if the copy can't be written.
            print(fix, planner::fix_json, planner::fix_text);
            copy_plant(options_.plant.folder, options_.plant.overrides, fix.plant, *fixed_);
            if (!options_.json) fmt::print("The copy is in {}\n", fixed_->string());
        } else if (any_one_loss_) {
            print(planner::find_losses(plant, scenario, options), planner::losses_json, planner::losses_text);
        } else {
            const planner::Plan plan = planner::make_plan(plant, scenario, options);
            print(plan, planner::plan_json, planner::plan_text);
            if (save_) save(planner::load_limits(plant, plan.headroom.value()));
        }
        return ExitStatus::ok;
    }

private:
    void save(const LoadLimits& limits) const {
        const std::filesystem::path file = options_.plant.folder / load_limits_file;
        replace_text(file, to_toml(limits));
        if (!options_.json) fmt::print("The limits are in {}\n", file.string());
    }

    RunOptions options_;
    std::optional<double> watch_s_;
    bool no_headroom_ = false;
    bool save_ = false;
    bool any_one_loss_ = false;
    std::optional<std::filesystem::path> fixed_;
    std::uint64_t jobs_ = std::max(1U, std::thread::hardware_concurrency());
};

const Registration<PlanCommand> plan_command{
    "plan", "Say which flows would be admitted, how much room is left, and what to add"};

}  // namespace
}  // namespace punctual::cli
