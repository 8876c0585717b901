#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "punctual/cli/area_runs.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/progress_bar.hpp"
#include "punctual/planner/packing.hpp"
#include "punctual/planner/plan_text.hpp"
#include "punctual/planner/sizing_text.hpp"
#include "punctual/plant/plant_copy.hpp"
#include "punctual/sim/branches.hpp"
#include "punctual/sim/progress.hpp"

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
                       "List the loops that the loss of each gateway, and of each relay of a loop, would cost. With "
                       "--fix, add what saves them");
        arguments.add("--fix", fixed_, "Write a copy of the plant here, with what it needs added").called("OUT");
        arguments.add("--jobs", jobs_, "How many cores to use").between(1, 1024).called("N");
        arguments.footer(
            "Runs the real protocol in the simulator: quiet, and through the scenario.\n"
            "Flows that are not admitted are then tried on weaker terms, and alarms of several sizes show the "
            "headroom.\nWith a complex for PLANT, SCENARIO is a name, and each area is planned as if it were alone.");
    }

    ExitStatus run() override {
        if (save_ && (fixed_ || any_one_loss_ || no_headroom_))
            throw BadInput("--save keeps the headroom, which --fix, --any-one-loss and --no-headroom don't find");
        if (fixed_) check_copy_target(options_.plant.folder, *fixed_);
        if (is_complex(options_.plant.folder)) {
            plan_complex(read_complex(options_.plant.folder));
        } else {
            AreaRun whole{.options = options_, .plant = options_.plant.load()};
            whole.scenario = options_.load_scenario(whole.plant);
            answer(whole, {.jobs = jobs_, .progress = show_progress}, fixed_, print_now)();
        }
        return ExitStatus::ok;
    }

private:
    using Print = std::function<void(const std::string&)>;

    static void print_now(const std::string& text) {
        sim::wipe_progress_line();
        fmt::print("{}", text);
        std::fflush(stdout);
    }

    /// Prints the answer, and gives what writes its files. So the search is not lost if they can't be written.
    [[nodiscard]] std::function<void()> answer(const AreaRun& run, planner::PlanOptions options,
                                               const std::optional<std::filesystem::path>& copy,
                                               const Print& print) const {
        const auto scenario = options_.scenario_file ? std::optional{run.scenario} : std::nullopt;
        options.seed = run.scenario.seed;
        options.headroom = !no_headroom_;
        if (watch_s_) options.watch = from_seconds(*watch_s_);
        const bool json = options_.json;
        if (copy) {
            const planner::Fix fix =
                planner::find_fix(run.plant, scenario, options,
                                  any_one_loss_ ? planner::Aim::outlast_any_one_loss : planner::Aim::carry_the_load);
            print((json ? planner::fix_json : planner::fix_text)(run.plant, fix, options));
            return [=, this, &run] {
                copy_plant(run.options.plant.folder, options_.plant.overrides, fix.plant, *copy);
                if (!json) print(fmt::format("The copy is in {}\n", copy->string()));
            };
        }
        if (any_one_loss_) {
            const planner::Losses losses = planner::find_losses(run.plant, scenario, options);
            print((json ? planner::losses_json : planner::losses_text)(run.plant, losses, options));
            return [] {};
        }
        const planner::Plan plan = planner::make_plan(run.plant, scenario, options, [&](const planner::Plan& so_far) {
            if (!json) print(planner::admissions_text(run.plant, so_far, options));
        });
        print(json ? planner::plan_json(run.plant, plan, options) : planner::details_text(run.plant, plan));
        if (!save_) return [] {};
        return [=, &run, limits = planner::load_limits(run.plant, plan.headroom.value())] {
            const std::filesystem::path file = run.options.plant.folder / load_limits_file;
            replace_text(file, to_toml(limits));
            if (!json) print(fmt::format("The limits are in {}\n", file.string()));
        };
    }

    /// What one area's branch gives back.
    struct AreaAnswer {
        std::string text;
        std::optional<std::string> error;  ///< In writing its files.
        bool is_bad_input = false;

        static auto fields(auto& self) { return std::tie(self.text, self.error, self.is_bad_input); }
    };

    /// The areas share the cores.
    [[nodiscard]] std::vector<AreaAnswer> answer_areas(const std::vector<AreaRun>& runs) const {
        planner::PlanOptions options{.jobs = jobs_};
        const auto plan_area = [&](std::size_t i, const sim::Branches::Tell& tell) {
            options.progress = [&](std::string_view /*batch*/, double /*done*/) { tell(""); };
            AreaAnswer found;
            const auto write_files =
                answer(runs[i], options, fixed_ ? std::optional(*fixed_ / runs[i].name) : std::nullopt,
                       [&](const std::string& text) { found.text += text; });
            try {
                write_files();
            } catch (const std::exception& error) {
                found.error = error.what();
                found.is_bad_input = dynamic_cast<const BadInput*>(&error) != nullptr;
            }
            return planner::pack(found);
        };
        sim::Branches branches;
        std::size_t started = 0;
        const auto show = [&](const std::string& /*news*/) {
            show_progress("Areas",
                          static_cast<double>(started - branches.running()) / static_cast<double>(runs.size()));
        };
        for (; started < runs.size(); ++started) {
            while (branches.running() >= jobs_) branches.listen(true);
            branches.start(std::bind_front(plan_area, started), show);
        }
        std::vector<AreaAnswer> answers;
        answers.reserve(runs.size());
        for (std::size_t i = 0; i < runs.size(); ++i)
            answers.push_back(planner::unpack<AreaAnswer>(branches.result(i)));
        sim::wipe_progress_line();
        return answers;
    }

    void plan_complex(const Complex& complex) const {
        const std::vector<AreaRun> runs = load_area_runs(options_, complex);
        if (fixed_) {
            for (const Area& area : complex.areas) check_copy_target(area.folder, *fixed_);
        }
        const std::vector<AreaAnswer> answers = answer_areas(runs);
        nlohmann::ordered_json json{{"complex", complex.name}};
        for (std::size_t i = 0; i < runs.size(); ++i) {
            if (options_.json) {
                json["areas"][runs[i].name] = nlohmann::ordered_json::parse(answers[i].text);
            } else {
                fmt::print("== {} ==\n{}\n", runs[i].name, answers[i].text);
            }
        }
        if (options_.json) fmt::print("{}\n", json.dump(2));
        for (const auto& [text, error, is_bad_input] : answers) {
            if (error && is_bad_input) throw BadInput(*error);
            if (error) throw std::runtime_error(*error);
        }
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
