// The commands that start one part of a plant by itself. `punctual run` starts its parts with them too.
#include <fmt/core.h>

#include <set>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/live/bench/air_process.hpp"
#include "punctual/live/bench/controller_process.hpp"
#include "punctual/live/bench/lone_devices.hpp"
#include "punctual/live/bench/running_radio.hpp"
#include "punctual/live/gateway/gateway_process.hpp"

namespace punctual::cli {
namespace {

/// PLANT [SCENARIO] --folder DIR [--seed N] [--settle SECONDS]
class PlantPart : public Command {
protected:
    void declare_plant(Arguments& arguments, const std::string& folder_help) {
        options.plant.declare(arguments);
        arguments.add("SCENARIO", options.scenario_file, "A scenario, whose 0 is when this part starts");
        arguments.add("--folder", folder, folder_help).required().called("DIR");
        arguments.add("--seed", options.seed, "Use this seed in place of the scenario's").called("N");
        declare_settle(arguments, options.settle_s);
    }

    RunOptions options;
    live::Path folder;
};

class AirCommand final : public PlantPart {
public:
    void declare(Arguments& arguments) override {
        declare_plant(arguments, "The air's folder, from `punctual provision`");
        arguments.add("--threads", threads_, "Threads that serve the hosts' links, a core each").between(0, 64);
        arguments
            .add(std::string(live::radio_option), radio_,
                 "For `run`: the settings that it began with, in place of the plant's files")
            .called("HEX");
        arguments.footer("Of a scenario, the air plays the interference, obstruct and loss events.");
    }

    ExitStatus run() override {
        const Plant plant = radio_ ? Plant{.radio = live::radio_in(*radio_)} : options.plant.load();
        live::run_air(folder, plant, options.load_scenario(plant), threads_);
        return ExitStatus::ok;
    }

private:
    std::optional<std::uint64_t> threads_;
    std::optional<std::string> radio_;
};

class PlayControllerCommand final : public PlantPart {
public:
    void declare(Arguments& arguments) override {
        declare_plant(arguments, "The state folder");
        arguments.hide();
    }

    ExitStatus run() override {
        const Plant plant = load_plant(options.plant.folder, options.plant.overrides);
        live::play_controller({folder}, plant, options.load_scenario(plant));
        return ExitStatus::ok;
    }
};

class GatewayCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        arguments.add("FOLDER", settings_.folder, "The gateway's folder, from `punctual provision`").required();
        arguments.add("--disk", settings_.disk, "Keep the store here, not in FOLDER/disk").called("DIR");
        arguments.add("--listen", listen_, "Listen here, if that differs from the address that others dial")
            .called("HOST:PORT");
        arguments.add("--metrics", metrics_, "Serve Prometheus metrics; on loopback unless a host is given")
            .called("[HOST:]PORT");
        arguments
            .add("--keep-days", keep_days_, "Drop history older than this, unless --keep-gib has dropped it sooner")
            .between(0.01, 36500);
        arguments
            .add("--keep-gib", keep_gib_, "Drop the oldest history beyond this size. A GiB holds about 37 million rows")
            .between(0.001, 1e6);
        arguments.flag(std::string(live::adopt_option), settings_.adopt_disk,
                       "Take a store of 0.1.0, which names no plant, for this plant's");
        arguments.flag(std::string(live::check_option), settings_.only_check,
                       "Only see that this program can read its files");
        arguments.footer("`punctual restart FOLDER`, or SIGUSR2, restarts it in place with the installed program.");
    }

    ExitStatus run() override {
        settings_.listen = endpoint_option("--listen", listen_);
        settings_.metrics = endpoint_option("--metrics", metrics_);
        settings_.retention = {scaled(24h, keep_days_), static_cast<std::uint64_t>(keep_gib_ * gib)};
        live::run_gateway(settings_);
        return ExitStatus::ok;
    }

private:
    static constexpr double gib = 1 << 30;

    live::GatewaySettings settings_;
    std::optional<std::string> listen_;
    std::optional<std::string> metrics_;
    double keep_days_ = to_seconds(Retention{}.age) / to_seconds(24h);
    double keep_gib_ = static_cast<double>(Retention{}.bytes) / gib;
};

class DevicesCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        arguments.add("FOLDER", folder_, "The devices' folder, from `punctual provision`").required();
        arguments.add("NAME", names_, "The devices to run. Default: all that have a file there");
        arguments.footer("Sensors send a slow wave at their usual period. For real values, use client::DeviceClient.");
    }

    ExitStatus run() override {
        const client::Access access = client::read_access(folder_);
        std::set<live::Path> files;
        for (const std::string& name : names_) files.insert(live::device_file(folder_, name));
        for (const live::Path& file : std::filesystem::directory_iterator(folder_)) {
            if (names_.empty() && file.extension() == ".device") files.insert(file);
        }
        if (files.empty()) throw BadInput(fmt::format("{} has no .device file", folder_.string()));
        for (const live::Path& file : files) {
            if (!exists(file)) throw BadInput(fmt::format("{}: no such device", file.string()));
        }
        live::run_devices({files.begin(), files.end()}, access);
        return ExitStatus::ok;
    }

private:
    live::Path folder_;
    std::vector<std::string> names_;
};

const Registration<AirCommand> air_command{"air", "Start the simulated air by itself"};
const Registration<GatewayCommand> gateway_command{"gateway", "Start one gateway by itself"};
const Registration<DevicesCommand> devices_command{"devices", "Start simulated devices by themselves"};
const Registration<PlayControllerCommand> play_controller_command{"play-controller",
                                                                  "A scenario's controller, for `run`"};

}  // namespace
}  // namespace punctual::cli
