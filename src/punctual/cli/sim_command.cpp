#include <fmt/format.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/mesh/plan/fitted.hpp"
#include "punctual/sim/huge_pages.hpp"
#include "punctual/sim/progress.hpp"
#include "punctual/sim/relay_trace.hpp"

namespace punctual::cli {
namespace {

/// About half as much again as a run takes.
constexpr std::size_t heap_bytes_per_device = 64 << 10;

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
        arguments.footer("Without a scenario, 120 quiet seconds. The same seed gives the same record, to the byte.");
    }

    ExitStatus run() override {
        const mesh::Fitted fitted = take_fitted(options_.plant.overrides);
        const Plant plant = options_.plant.load();
        sim::prefer_huge_pages(plant.directory.devices.size() * heap_bytes_per_device);
        sim::Options options{.record = options_.record, .fitted = &fitted};
        for (const std::string& name : forced_) {
            const std::optional<FlowId> flow = find_flow(plant.directory, name);
            if (!flow) throw BadInput(fmt::format("--force: the plant has no flow {}", name));
            options.controller.forced.push_back(*flow);
        }
        sim::RelayTrace trace(plant.directory, traced_relays(plant.directory));
        if (!traced_.empty()) options.taps.push_back(&trace);
        sim::Simulation simulation(plant, options_.load_scenario(plant), std::move(options));
        if (!traced_.empty()) trace.start(simulation);
        sim::run_with_progress(simulation);
        const Report report = simulation.finish();
        if (options_.record && !traced_.empty()) trace.write(*options_.record / "relays.csv");
        fmt::print("{}", options_.json ? report.json : report.text);
        return report.promises_kept ? ExitStatus::ok : ExitStatus::broken;
    }

private:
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
};

const Registration<SimCommand> sim_command{"sim", "Run a plant in virtual time, and check every promise"};

}  // namespace
}  // namespace punctual::cli
