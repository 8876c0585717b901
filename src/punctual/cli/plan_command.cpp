#include <fmt/core.h>

#include <atomic>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "punctual/cli/area_runs.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/progress_bar.hpp"
#include "punctual/planner/plan_text.hpp"
#include "punctual/planner/sizing_text.hpp"
#include "punctual/plant/plant_copy.hpp"
#include "punctual/sim/cores.hpp"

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
            "headroom.\nWith a complex for PLANT, SCENARIO is a name, and each area is planned as if it were alone.");
    }

    ExitStatus run() override {
        if (fixed_ && any_one_loss_)
            throw BadInput("--fix and --any-one-loss don't go together: fix the plant, then try losses on the copy");
        if (save_ && (fixed_ || any_one_loss_ || no_headroom_))
            throw BadInput("--save keeps the headroom, which --fix, --any-one-loss and --no-headroom don't find");
        if (fixed_) check_copy_target(options_.plant.folder, *fixed_);
        if (is_complex(options_.plant.folder)) {
            plan_complex(read_complex(options_.plant.folder));
        } else {
            AreaRun whole{.options = options_, .plant = options_.plant.load()};
            whole.scenario = options_.load_scenario(whole.plant);
            const Answer answer = answer_for(whole, jobs_, show_progress);
            // First, so that the search is not lost if a file can't be written.
            fmt::print("{}", answer.text);
            write_files(whole, answer, fixed_);
        }
        return ExitStatus::ok;
    }

private:
    struct Answer {
        std::string text;  ///< Or JSON.
        std::optional<Plant> fixed;
        std::optional<LoadLimits> limits;
    };

    [[nodiscard]] Answer answer_for(const AreaRun& run, std::size_t jobs,
                                    const decltype(planner::PlanOptions::progress)& progress) const {
        const auto scenario = options_.scenario_file ? std::optional{run.scenario} : std::nullopt;
        planner::PlanOptions options{
            .seed = run.scenario.seed, .headroom = !no_headroom_, .jobs = jobs, .progress = progress};
        if (watch_s_) options.watch = from_seconds(*watch_s_);
        const auto text = [&](const auto& found, auto as_json, auto as_text) {
            return (options_.json ? as_json : as_text)(run.plant, found, options);
        };
        if (fixed_) {
            const planner::Fix fix = planner::find_fix(run.plant, scenario, options);
            return {.text = text(fix, planner::fix_json, planner::fix_text), .fixed = fix.plant};
        }
        if (any_one_loss_)
            return {
                text(planner::find_losses(run.plant, scenario, options), planner::losses_json, planner::losses_text)};
        const planner::Plan plan = planner::make_plan(run.plant, scenario, options);
        Answer answer{text(plan, planner::plan_json, planner::plan_text)};
        if (save_) answer.limits = planner::load_limits(run.plant, plan.headroom.value());
        return answer;
    }

    void write_files(const AreaRun& run, const Answer& answer, const std::optional<std::filesystem::path>& copy) const {
        if (answer.fixed && copy) {
            copy_plant(run.options.plant.folder, options_.plant.overrides, *answer.fixed, *copy);
            if (!options_.json) fmt::print("The copy is in {}\n", copy->string());
        }
        if (answer.limits) {
            const std::filesystem::path file = run.options.plant.folder / load_limits_file;
            replace_text(file, to_toml(*answer.limits));
            if (!options_.json) fmt::print("The limits are in {}\n", file.string());
        }
    }

    /// The areas share the jobs, so that no more runs are in memory at once than for one plant.
    [[nodiscard]] std::vector<Answer> answers_for(const std::vector<AreaRun>& runs) const {
        std::vector<Answer> answers(runs.size());
        std::atomic<std::size_t> next = 0;
        std::atomic<std::size_t> done = 0;
        std::vector<std::future<void>> workers(std::min<std::size_t>(jobs_, runs.size()));
        const auto work = [&, jobs = jobs_ / workers.size()] {
            for (std::size_t i = next++; i < runs.size(); i = next++, ++done)
                answers[i] = answer_for(runs[i], jobs, planner::PlanOptions{}.progress);
        };
        const auto tell = [&] { show_progress("Areas", static_cast<double>(done) / static_cast<double>(runs.size())); };
        for (auto& worker : workers) worker = std::async(std::launch::async, work);
        for (auto& worker : workers) {
            while (worker.wait_for(200ms) != std::future_status::ready) tell();
            worker.get();
        }
        tell();
        return answers;
    }

    void plan_complex(const Complex& complex) const {
        const std::vector<AreaRun> runs = load_area_runs(options_, complex);
        if (fixed_) {
            for (const Area& area : complex.areas) check_copy_target(area.folder, *fixed_);
        }
        const std::vector<Answer> answers = answers_for(runs);
        nlohmann::ordered_json json{{"complex", complex.name}};
        for (std::size_t i = 0; i < runs.size(); ++i) {
            if (options_.json) {
                json["areas"][runs[i].name] = nlohmann::ordered_json::parse(answers[i].text);
            } else {
                fmt::print("== {} ==\n{}\n", runs[i].name, answers[i].text);
            }
        }
        if (options_.json) fmt::print("{}\n", json.dump(2));
        for (std::size_t i = 0; i < runs.size(); ++i)
            write_files(runs[i], answers[i], fixed_ ? std::optional(*fixed_ / runs[i].name) : std::nullopt);
        if (fixed_) replace_text(*fixed_ / complex_file, complex_text(complex.name, complex.area_names()));
    }

    RunOptions options_;
    std::optional<double> watch_s_;
    bool no_headroom_ = false;
    bool save_ = false;
    bool any_one_loss_ = false;
    std::optional<std::filesystem::path> fixed_;
    std::uint64_t jobs_ = sim::usable_cores();
};

const Registration<PlanCommand> plan_command{
    "plan", "Say which flows would be admitted, how much room is left, and what to add"};

}  // namespace
}  // namespace punctual::cli
