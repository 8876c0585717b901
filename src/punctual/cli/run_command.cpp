#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "punctual/cli/command.hpp"
#include "punctual/cli/complex_options.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/live/bench/run.hpp"
#include "punctual/live/provisioning/running_elsewhere.hpp"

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
            "state.\nA complex takes a scenario's name, and a folder with an AREA.toml for each area as --addresses.");
    }

    ExitStatus run() override {
        if (options_.settle_s > 0 && !options_.scenario_file) throw BadInput("--settle needs a scenario");
        settings_.metrics = endpoint_option("--metrics", metrics_);
        if (is_complex(options_.plant.folder)) return run_areas();
        const Plant plant = options_.plant.load();
        return run_plant(plant, options_.load_scenario(plant));
    }

private:
    [[nodiscard]] std::vector<live::RunSettings> settings_of(const ComplexOptions& areas) const {
        const auto addresses =
            settings_.addresses ? addresses_of_areas(areas.complex, *settings_.addresses) : std::vector<live::Path>();
        const auto elsewhere = areas.devices(settings_.elsewhere, "gateways");
        const auto states = settings_.state ? areas.states(*settings_.state) : std::vector<live::Path>();
        std::vector<live::RunSettings> all(areas.runs.size(), settings_);
        std::ptrdiff_t next_port = settings_.metrics ? settings_.metrics->port : 0;
        for (std::size_t area = 0; area < all.size(); ++area) {
            live::RunSettings& own = all[area];
            own.elsewhere = elsewhere[area];
            if (own.addresses) own.addresses = addresses[area];
            if (own.state) own.state = states[area];
            if (own.metrics) own.metrics->port = static_cast<std::uint16_t>(next_port);
            next_port +=
                std::ranges::count(areas.runs[area].plant.directory.devices, Role::gateway, &DeviceEntry::role);
        }
        if (next_port > 65536) throw BadInput("--metrics: there are too few ports above that for all the gateways");
        return all;
    }

    ExitStatus run_areas() {
        if (options_.record && !options_.scenario_file) throw BadInput("--record needs a scenario");
        const ComplexOptions areas(options_);
        const std::vector<live::RunSettings> settings = settings_of(areas);
        SideBySide task = areas.on_each([&](std::size_t area) {
            const AreaRun& own = areas.runs[area];
            options_ = own.options;
            settings_ = settings[area];
            return is_left_alone(own.plant) ? ExitStatus::ok : run_plant(own.plant, own.scenario);
        });
        nlohmann::ordered_json reports{{"name", areas.complex.name}, {"areas", nlohmann::ordered_json::object()}};
        task.on_output = [&](std::size_t area, std::string_view report) {
            if (!options_.json) return fmt::print("Area {}\n{}\n", task.areas[area], report);
            reports["areas"][task.areas[area]] = nlohmann::ordered_json::parse(report);
        };
        const ExitStatus status = task.run();
        if (options_.json) fmt::print("{}\n", reports.dump(2));
        return status;
    }

    /// An area of a complex is, if `--without AREA:` names it or it runs already. So a plant joins without a stop.
    [[nodiscard]] bool is_left_alone(const Plant& plant) const {
        if (std::ranges::count(settings_.elsewhere, "") > 0) return true;
        if (options_.scenario_file) return false;
        const auto state =
            settings_.state ? live::StateFolder{*settings_.state} : live::usual_state_folder(options_.plant.folder);
        if (live::goes_on_running(state)) {
            fmt::print(stderr, "it is running already, and is left as it is\n");
            return true;
        }
        const std::string sign = live::runs_elsewhere(settings_, state, plant.directory);
        if (!sign.empty()) fmt::print(stderr, "it is running elsewhere, and is left as it is: {}\n", sign);
        return !sign.empty();
    }

    ExitStatus run_plant(const Plant& plant, const Scenario& scenario) {
        settings_.plant_folder = options_.plant.folder;
        settings_.overrides = options_.plant.overrides;
        settings_.scenario_file = options_.scenario_file;
        settings_.settle_s = options_.settle_s;
        settings_.record = options_.record;
        const Report report = live::run_plant(settings_, plant, scenario);
        fmt::print("{}", options_.json ? report.json : report.text);
        return report.promises_kept ? ExitStatus::ok : ExitStatus::broken;
    }

    RunOptions options_;
    live::RunSettings settings_;
    std::optional<std::string> metrics_;
};

const Registration<RunCommand> run_command{"run", "Run a plant in real time, with a process for each node"};

}  // namespace
}  // namespace punctual::cli
