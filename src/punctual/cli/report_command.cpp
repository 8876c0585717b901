#include <fmt/core.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/progress_bar.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/record/record_folder.hpp"
#include "punctual/record/terms.hpp"
#include "punctual/report/recorder.hpp"

namespace punctual::cli {
namespace {

class ReportCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments);
        arguments.add("SCENARIO", scenario_file_, "The scenario that was run").required();
        arguments.add("RECORD", record_, "The folder that --record wrote").required();
        declare_settle(arguments, settle_s_);
        declare_json(arguments, json_);
        arguments.footer(
            "Reads the record's rows alone, so drops and air figures are empty. It changes no file.\n"
            "Flows are held to the terms that they had in the record, whatever the plant says now.");
    }

    ExitStatus run() override {
        const Plant plant = recorded_plant(record_, plant_.load());
        Scenario scenario = load_scenario(scenario_file_, plant);
        put_off(scenario, from_seconds(settle_s_));
        Recorder recorder(plant, scenario, std::nullopt);
        std::optional<Busy> busy("Reading and judging the record");
        read_record(record_, plant.directory, recorder);
        const Report report = recorder.finish({.driver = "report"});
        busy.reset();
        fmt::print("{}", json_ ? report.json : report.text);
        return report.promises_kept ? ExitStatus::ok : ExitStatus::broken;
    }

private:
    PlantOptions plant_;
    std::filesystem::path scenario_file_;
    std::filesystem::path record_;
    double settle_s_ = 0;
    bool json_ = false;
};

const Registration<ReportCommand> report_command{"report", "Check a saved record against the promises"};

}  // namespace
}  // namespace punctual::cli
