#include "punctual/live/bench/run.hpp"

#include <fmt/format.h>

#include <list>
#include <nlohmann/json.hpp>

#include "punctual/core/membership.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/live/backup/unfinished_restore.hpp"
#include "punctual/live/bench/parts.hpp"
#include "punctual/live/bench/supervisor.hpp"
#include "punctual/live/provisioning/boot_counts.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/held_back.hpp"
#include "punctual/live/provisioning/origin.hpp"
#include "punctual/live/provisioning/original.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/record_watch.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/live/provisioning/running_elsewhere.hpp"
#include "punctual/live/provisioning/started_settings.hpp"
#include "punctual/record/journal.hpp"
#include "punctual/store/sqlite_disk.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// Keeps the ports of the state's last run where they are free, so that its clients find the plant again.
client::Addresses free_addresses(const StateFolder& state, const Directory& directory,
                                 std::list<net::PortReservation>& held) {
    const Path file = state.root / client::addresses_file;
    // A copy that has only just been made a drill has the real plant's.
    const bool has_own = !is_drill(state) || fs::exists(state.client(operator_client) / drill_file);
    client::Addresses last = has_own && fs::exists(file) ? client::read_addresses(file) : client::Addresses{};
    client::Addresses addresses{held.emplace_back(last.air.value_or(net::Endpoint{}).port).endpoint()};
    for (const DeviceEntry& node : directory.devices) {
        if (node.role == Role::gateway)
            addresses.gateways[node.name] = held.emplace_back(last.gateways[node.name].port).endpoint();
    }
    return addresses;
}

StateLease lease_for(const RunSettings& settings) {
    if (settings.state) return StateLease({*settings.state});
    if (settings.scenario_file) return StateLease::temporary(settings.plant_folder);
    return StateLease(usual_state_folder(settings.plant_folder));
}

/// None for a temporary state, of which there is no backup.
std::vector<DeviceEntry> lasting_nodes(const RunSettings& settings, const Directory& directory) {
    std::vector<DeviceEntry> nodes;
    const std::vector<bool> elsewhere = started_elsewhere(settings, directory);
    for (std::size_t node = 0; node < elsewhere.size() && (settings.state || !settings.scenario_file); ++node) {
        if (!elsewhere[node]) nodes.push_back(directory.devices[node]);
    }
    return nodes;
}

std::set<std::string> gateways_started_here(const RunSettings& settings, const Directory& directory) {
    std::set<std::string> names;
    const std::vector<bool> elsewhere = started_elsewhere(settings, directory);
    for (std::size_t node = 0; node < elsewhere.size(); ++node) {
        if (!elsewhere[node] && directory.devices[node].role == Role::gateway)
            names.insert(directory.devices[node].name);
    }
    return names;
}

void read_disks_back(const StateFolder& state, const Directory& directory, RowSink& rows) {
    std::set<FlowId> known;
    for (const FlowEntry& flow : directory.flows) known.insert(flow.spec.id);
    for (const DeviceEntry& node : directory.devices) {
        const Path disk = state.gateway(node.name) / disk_folder;
        if (node.role != Role::gateway || !fs::exists(disk)) continue;
        read_back(disk, [&](FlowId flow, Serial /*serial*/, const Payload& payload) {
            if (known.contains(flow)) rows.add(StoredRow{node.address, flow, view(payload)});
        });
    }
}

/// The gateways whose disks a scenario's record can't get here. Throws BadInput for settings that give no record.
std::vector<std::string> absent_gateways(const RunSettings& settings, const Directory& directory) {
    const std::vector<bool> elsewhere = started_elsewhere(settings, directory);
    std::vector<std::string> absent;
    if (!settings.scenario_file) {
        if (!settings.record) return absent;
        throw BadInput("--record needs a scenario; without one, the gateways keep all that `punctual history` shows");
    }
    for (std::size_t node = 0; node < elsewhere.size(); ++node) {
        if (!elsewhere[node]) continue;
        if (directory.devices[node].role != Role::gateway || !settings.record || !settings.state) {
            throw BadInput("in a scenario, --without takes only gateways, and needs --state and --record");
        }
        absent.push_back(directory.devices[node].name);
    }
    return absent;
}

Report deferred_report(const RunSettings& settings, const std::vector<std::string>& absent, Report report) {
    report.promises_kept = true;  // None is known to be broken.
    report.text = fmt::format(
        "The record still lacks the disks of {0}, so nothing is judged yet. On each one's machine:\n"
        "  punctual stored FOLDER > GATEWAY.csv\n"
        "Put those files in {1}, then:\n"
        "  punctual report {2} {3} {4}{5}\n",
        fmt::join(absent, ", "), (*settings.record / "stored").string(), settings.plant_folder.string(),
        settings.scenario_file->string(), settings.record->string(),
        settings.settle_s > 0 ? fmt::format(" --settle {}", settings.settle_s) : "");
    report.json = nlohmann::json{{"disks_not_read", absent}}.dump(2) + '\n';
    return report;
}

Report service_report(const Plant& plant, const RunFigures& figures, const RunLog& log) {
    nlohmann::json json{{"other", figures.groups}};
    json.update({{"wall_s", figures.wall_s},
                 {"processes", figures.processes},
                 {"frames", figures.frames},
                 {"acknowledged", log.acknowledged()}});
    return {.promises_kept = true,
            .text = fmt::format("{} ran for {:.0f} s in {} processes: {} frames on the air, {} readings and receipts "
                                "acknowledged, air lag p99 {:.2f} ms.\n",
                                plant.name, figures.wall_s, figures.processes, figures.frames, log.acknowledged(),
                                figures.groups.at("live").at("air_lag_p99_ms")),
            .json = json.dump(2) + '\n'};
}

}  // namespace

std::string runs_elsewhere(const RunSettings& settings, const StateFolder& state, const Directory& directory) {
    const Path file = state.root / client::addresses_file;
    const std::set<std::string> started = gateways_started_here(settings, directory);
    if (started.empty() || !fs::exists(file)) return {};
    std::set<std::string> left_out = gateway_names(directory);
    std::erase_if(left_out, [&](const std::string& name) { return started.contains(name); });
    std::vector<client::Addresses> other;
    if (settings.addresses) other.push_back(client::read_addresses(*settings.addresses));
    if (const auto original = find_original(state))
        other.push_back(client::read_addresses(original->root / client::addresses_file));
    if (const std::string answer = answering_gateway(state, other, left_out); !answer.empty())
        return answer + ". Stop that gateway first, or leave it out with --without";
    if (settings.addresses || is_drill(state)) return {};
    // A machine that does not answer may only be out of reach.
    for (const auto& [name, endpoint] : client::read_addresses(file).gateways) {
        if (started.contains(name) && endpoint.host != net::loopback)
            return fmt::format("{} was provisioned for {}. To run it here, say where with --addresses", name,
                               to_string(endpoint));
    }
    return {};
}

Report run_plant(const RunSettings& settings, Plant plant, const Scenario& scenario) {
    const std::vector<std::string> absent = absent_gateways(settings, plant.directory);
    const StateLease lease = lease_for(settings);
    const StateFolder& state = lease.folder();
    refuse_unfinished_restore(state.root);
    if (const std::string sign = runs_elsewhere(settings, state, plant.directory); !sign.empty())
        throw BadInput(fmt::format("this plant is running elsewhere: {}", sign));
    std::list<net::PortReservation> ports;
    client::Addresses addresses = settings.addresses ? client::read_addresses(*settings.addresses)
                                                     : free_addresses(state, plant.directory, ports);
    const Running running =
        consult_gateways(state, {plant, addresses, gateways_started_here(settings, plant.directory), true});
    // A scenario's events and record go by the rows of the files.
    if (!settings.scenario_file) {
        const std::set<std::string> in_files = gateway_names(plant.directory);
        for (const std::string& held : hold_back(state, running, plant, addresses)) host::log_line(held);
        if (!settings.addresses && is_drill(state) && gateway_names(plant.directory) != in_files) {
            ports.clear();
            addresses = free_addresses(state, plant.directory, ports);
        }
    }
    provision(state, plant, addresses);
    if (running.gateways.empty()) close_trial(state);
    note_origin(state, settings.plant_folder);
    note_settings(state, settings.plant_folder, settings.overrides, running.for_so_long);
    keep_revoked_copy(state);
    fs::remove_all(state.scratch());
    net::make_private_folder(state.journals());
    if (settings.scenario_file) net::write_private_file(state.scenario_mark(), "", net::Sync::no);
    std::optional<Recorder> recorder;
    if (settings.scenario_file) recorder.emplace(plant, scenario, settings.record);

    RunLog log;
    const std::vector<DeviceEntry> nodes = lasting_nodes(settings, plant.directory);
    advance_boot_counts(state, nodes);
    std::optional<RecordWatch> watch(std::in_place, state, nodes);
    const RunFigures figures = run_processes(settings, state, plant, scenario, log);
    watch.reset();
    note_boot_counts(state, nodes);
    keep_revoked_copy(state);
    if (recorder) {
        replay_journals(state.journals(), *recorder);
        for (const DropCount& drop : log.drops()) recorder->add_drops(drop.flow, drop.reason, drop.count);
        read_disks_back(state, plant.directory, *recorder);
    }
    fs::remove_all(state.scratch());
    Report report = recorder ? recorder->finish(figures) : service_report(plant, figures, log);
    if (!absent.empty()) report = deferred_report(settings, absent, std::move(report));
    report.text += log.slowness();
    return report;
}

}  // namespace punctual::live
