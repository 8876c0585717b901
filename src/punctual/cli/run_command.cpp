#include <fmt/core.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/live/bench/run.hpp"

namespace punctual::cli {
namespace {

class RunCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        options_.declare(arguments);
        options_.plant.declare_same_units(arguments);
        arguments.add("--state", settings_.state, "Keep keys, numbers and the gateways' disks in this folder")
            .called("DIR");
        arguments.add("--addresses", settings_.addresses, "Listen where this file says, not on free loopback ports")
            .called("FILE");
        arguments.add("--without", settings_.elsewhere, "Leave these devices, or all `gateways`, for you to start")
            .called("NAME");
        arguments.add("--metrics", metrics_, "Serve each gateway's Prometheus metrics, from this port upwards")
            .called("[HOST:]PORT");
        arguments.add("--device-processes", settings_.device_processes, "Share this many processes among the devices")
            .between(1, 1e6);
        arguments.add("--air-threads", settings_.air_threads, "Threads that do the air's socket work, a core each")
            .between(0, 64);
        arguments.add("--start-at", settings_.start_at, "Make this Unix time the scenario's 0")
            .between(0, 1e11)
            .called("SECONDS");
        arguments.footer(
            "Without a scenario, the plant serves `watch`, `send`, `history` and your own controllers until Ctrl-C,\n"
            "and keeps its keys and history under ~/.local/state/punctual. A scenario starts from a new, temporary "
            "state.");
    }

    ExitStatus run() override {
        if (options_.settle_s > 0 && !options_.scenario_file) throw BadInput("--settle needs a scenario");
        const Plant plant = options_.plant.load();
        const Scenario scenario = options_.load_scenario(plant);
        settings_.plant_folder = options_.plant.folder;
        settings_.overrides = options_.plant.overrides;
        settings_.scenario_file = options_.scenario_file;
        settings_.settle_s = options_.settle_s;
        settings_.record = options_.record;
        settings_.metrics = endpoint_option("--metrics", metrics_);
        const Report report = live::run_plant(settings_, plant, scenario);
        fmt::print("{}", options_.json ? report.json : report.text);
        return report.promises_kept ? ExitStatus::ok : ExitStatus::broken;
    }

private:
    RunOptions options_;
    live::RunSettings settings_;
    std::optional<std::string> metrics_;
};

const Registration<RunCommand> run_command{"run", "Run a plant in real time, with a process for each node"};

}  // namespace
}  // namespace punctual::cli
