#include <fmt/format.h>

#include "punctual/cli/area_runs.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/progress_bar.hpp"
#include "punctual/mesh/plan/fitted.hpp"
#include "punctual/report/complex_report.hpp"
#include "punctual/sim/complex_simulation.hpp"
#include "punctual/sim/cores.hpp"
#include "punctual/sim/huge_pages.hpp"
#include "punctual/sim/progress.hpp"
#include "punctual/sim/relay_trace.hpp"

namespace punctual::cli {
namespace {

/// Takes the overrides that begin with "mesh.", which plant.toml does not have.
mesh::Fitted take_fitted(std::vector<std::string>& overrides) {
    constexpr std::string_view prefix = "mesh.";
    mesh::Fitted fitted;
    std::erase_if(overrides, [&](std::string_view setting) {
        if (!setting.starts_with(prefix)) return false;
        try {
            fitted.set(setting.substr(prefix.size()));
        } catch (const std::invalid_argument& error) {
            throw BadInput(fmt::format("--set {}: {}", setting, error.what()));
        }
        return true;
    });
    return fitted;
}

class SimCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        options_.declare(arguments);
        arguments.add("--force", forced_, "Never refuse or mark these flows, to see whether they could have been met")
            .called("FLOW");
        arguments.add("--trace", traced_, "Record this relay's load and queue in relays.csv; may be repeated")
            .called("DEVICE");
        arguments.add("--jobs", jobs_, "How many cores to use at most. The record does not depend on it")
            .between(1, 1024)
            .called("N");
        arguments.footer(
            "Without a scenario, 120 quiet seconds. The same seed gives the same record, to the byte.\n"
            "With a complex for PLANT, SCENARIO is a name: each area plays its scenarios/NAME.toml, all in one air.");
    }

    ExitStatus run() override {
        const mesh::Fitted fitted = take_fitted(options_.plant.overrides);
        sim::Cores spare(jobs_ - 1);
        const sim::Options options{.fitted = &fitted, .spare_cores = &spare};
        const Report report = is_complex(options_.plant.folder) ? play_complex(options) : play_plant(options);
        fmt::print("{}", options_.json ? report.json : report.text);
        return report.promises_kept ? ExitStatus::ok : ExitStatus::broken;
    }

private:
    [[nodiscard]] Report play_plant(sim::Options options) const {
        const Plant plant = options_.plant.load();
        sim::prefer_huge_pages(plant.directory.devices.size());
        options.record = options_.record;
        for (const std::string& name : forced_) {
            const std::optional<FlowId> flow = find_flow(plant.directory, name);
            if (!flow) throw BadInput(fmt::format("--force: the plant has no flow {}", name));
            options.controller.forced.push_back(*flow);
        }
        sim::RelayTrace trace(plant.directory, traced_relays(plant.directory));
        if (!traced_.empty()) options.taps.push_back(&trace);
        Scenario scenario = options_.load_scenario(plant);
        std::optional<Busy> busy(std::in_place, "Finding the links", plant);
        sim::Simulation simulation(plant, std::move(scenario), std::move(options));
        busy.reset();
        if (!traced_.empty()) trace.start(simulation);
        sim::run_with_progress(std::array{&simulation}, TrueTime{simulation.scenario().duration});
        busy.emplace("Judging the run", plant);
        Report report = simulation.finish();
        if (options_.record && !traced_.empty()) trace.write(*options_.record / "relays.csv");
        return report;
    }

    [[nodiscard]] Report play_complex(sim::Options options) const {
        if (!forced_.empty() || !traced_.empty()) throw BadInput("--force and --trace take one area: name its folder");
        const Complex complex = read_complex(options_.plant.folder);
        std::vector<sim::ComplexSimulation::Area> areas;
        std::size_t devices = 0;
        for (AreaRun& run : load_area_runs(options_, complex)) {
            devices += run.plant.directory.devices.size();
            options.record = run.options.record;
            areas.push_back({run.name, std::move(run.plant), std::move(run.scenario), options});
        }
        sim::prefer_huge_pages(devices);
        return complex_report(complex.name, complex.area_names(), sim::ComplexSimulation(std::move(areas)).finish());
    }

    [[nodiscard]] DeviceIndexes traced_relays(const Directory& directory) const {
        if (!traced_.empty() && !options_.record) throw BadInput("--trace needs --record");
        DeviceIndexes relays;
        for (const std::string& name : traced_) {
            const auto device = std::ranges::find(directory.devices, name, &DeviceEntry::name);
            if (device == directory.devices.end() || device->role == Role::gateway) {
                throw BadInput(fmt::format("--trace: the plant has no sensor, actuator or repeater {}", name));
            }
            relays.push_back(static_cast<std::size_t>(device - directory.devices.begin()));
        }
        return relays;
    }

    RunOptions options_;
    std::vector<std::string> forced_;
    std::vector<std::string> traced_;
    std::uint64_t jobs_ = sim::usable_cores();
};

const Registration<SimCommand> sim_command{"sim", "Run a plant in virtual time, and check every promise"};

}  // namespace
}  // namespace punctual::cli
