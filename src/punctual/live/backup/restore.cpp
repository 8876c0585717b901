#include "punctual/live/backup/restore.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "punctual/core/membership.hpp"
#include "punctual/gateway/boot_ledger.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/backup/backup.hpp"
#include "punctual/live/backup/unfinished_restore.hpp"
#include "punctual/live/gateway/restored_file.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/founding.hpp"
#include "punctual/live/provisioning/left_stores.hpp"
#include "punctual/live/provisioning/lists_in_force.hpp"
#include "punctual/live/provisioning/origin.hpp"
#include "punctual/live/provisioning/original.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/live/provisioning/running_elsewhere.hpp"
#include "punctual/live/provisioning/started_settings.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/store/sqlite_disk.hpp"
#include "punctual/wire/difference.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// No node uses up its boot counts faster for long: the busiest gateway takes one in 14 s, and a flow of 1 ms in 16 s.
constexpr Duration least_time_for_a_count = 10s;

void refuse_running_plant(const StateFolder& state, const RestoreSettings& settings) {
    const std::string running = answering_gateway(state, {settings.addresses.value_or(client::Addresses{})});
    if (running.empty()) return;
    throw BadInput(
        fmt::format("the plant still runs: {}. To rehearse, give --drill. A gateway that has lost its disk needs no "
                    "backup, since the others fill it. To go back to the backup, stop every gateway first",
                    running));
}

/// Copies the backup's files below `part` to the same places below `to`.
void copy_part(const RestoreSettings& settings, const Manifest& manifest, const Path& part, const Path& to) {
    for (const auto& [name, crc] : manifest.files) {
        const Path inner = Path(name).lexically_relative(part);
        if (*inner.begin() != ".." && name != Path(state_in_backup) / drill_file)
            copy_private_file(settings.backup / name, to / inner);
    }
}

/// The names of the gateways whose stores the backup has, by their folded names.
std::map<std::string, std::string> saved_stores(const Manifest& manifest) {
    std::map<std::string, std::string> names;
    for (const auto& [file, crc] : manifest.files) {
        const Path inner = Path(file).lexically_relative(StateFolder{state_in_backup}.gateways());
        const std::vector<std::string> steps(inner.begin(), inner.end());
        if (steps.size() > 2 && steps[0] != ".." && steps[1] == disk_folder) names[folded(steps[0])] = steps[0];
    }
    return names;
}

/// Gives the backup's stores that none of these gateways gets. Every row is on two, so one can be done without.
std::vector<std::string> unused_stores(const Manifest& manifest, const Directory& lists) {
    std::map<std::string, std::string> stores = saved_stores(manifest);
    for (const std::string& gateway : gateway_names(lists)) stores.erase(folded(gateway));
    std::set<std::string> lacking;
    std::vector<std::string> unused;
    for (const auto& [key, gateway] : stores) lacking.insert(unused.emplace_back(gateway));
    for (const auto& [gateway, why] : manifest.missing) lacking.insert(gateway);
    if (unused.empty() || lacking.size() < 2) return unused;
    throw BadInput(fmt::format(
        "the plant's devices.csv lacks {}, whose stores in the backup may have the only copies of some rows. Restore "
        "into a new folder for the plant, which gets the backup's files, and then `apply` your later changes",
        fmt::join(unused, ", ")));
}

/// For the audit trail.
std::string name_of_restore(const RestoreSettings& settings, const Manifest& manifest) {
    return fmt::format("{}the backup of {}, restored", settings.is_drill ? "a drill with " : "",
                       to_the_second(manifest.begun));
}

/// A state folder that has outlived its gateways knows more than the backup's.
void add_stores(const RestoreSettings& settings, const Manifest& manifest, const StateFolder& state, Draft& draft) {
    const StateFolder saved{settings.backup / state_in_backup};
    const bool is_own =
        exists(state.plant_key()) && net::read_file(state.plant_key()) == net::read_file(saved.plant_key());
    if (!is_own || settings.is_drill || is_drill(state)) {
        throw BadInput(
            fmt::format("{} is in use: name a new folder for the plant, or another with --state", state.root.string()));
    }
    // The gateways may have moved since the backup.
    refuse_running_plant(state, settings);
    std::map<std::string, std::string> gateways;
    for (const Directory& lists :
         {known_numbering(state).directory, load_plant(settings.plant_folder, started_overrides(state)).directory}) {
        for (const std::string& gateway : gateway_names(lists)) gateways.emplace(folded(gateway), gateway);
    }
    const std::map<std::string, std::string> stores = saved_stores(manifest);
    const auto has_its_store = [&](const auto& gateway) {
        const Path folder = state.gateway(gateway.second);
        return is_as_restored(folder) && is_absent_or_empty(folder / disk_folder) != stores.contains(gateway.first) &&
               host::read_setup<RestoredFile>(folder / RestoredFile::name)
                   .detail.starts_with(name_of_restore(settings, manifest));
    };
    // A complex's restore that was cut short may have finished this area.
    if (std::ranges::all_of(gateways, has_its_store)) return;
    for (const auto& [key, gateway] : gateways) {
        const Path disk = state.gateway(gateway) / disk_folder;
        if (!is_absent_or_empty(disk)) {
            throw BadInput(
                fmt::format("{} may have later history than the backup. If you do want to go back, move "
                            "every gateway's disk folder away first",
                            disk.string()));
        }
    }
    for (const auto& [key, gateway] : gateways) {
        const Path disk = state.gateway(gateway) / disk_folder;
        if (!exists(state.gateway(gateway))) draft.add(state.gateway(gateway));
        mark_as_copy(state.gateway(gateway));
        draft.add(disk);
        mark_unfinished(state.root, disk.lexically_relative(state.root), draft);
        if (stores.contains(key))
            copy_part(settings, manifest, StateFolder{state_in_backup}.gateway(stores.at(key)) / disk_folder, disk);
    }
}

client::Addresses free_loopback_ports(const Directory& lists) {
    std::list<net::PortReservation> held;
    client::Addresses addresses{held.emplace_back().endpoint()};
    for (const std::string& gateway : gateway_names(lists))
        addresses.gateways[gateway] = held.emplace_back().endpoint();
    return addresses;
}

/// The nodes have run on since the backup, and their counters and the gateways' record of those would go back together.
void raise_boot_counts(const StateFolder& state, const Directory& lists, Duration age) {
    std::map<Address, std::uint64_t> known;
    for (const std::string& gateway : gateway_names(lists)) {
        for (const wire::BootCount& boot : boot_counts_in(read_contents(state.gateway(gateway) / disk_folder).notes))
            known[boot.node] = std::max(known[boot.node], boot.count);
    }
    const std::uint64_t margin = boot_counts_used_in(age);
    for (const DeviceEntry& node : lists.devices) {
        const Path folder = node.role == Role::gateway ? state.gateway(node.name) : state.devices();
        const Path counter = host::boot_counter_path(folder, node.address);
        if (const std::uint64_t count = std::max(known[node.address], host::read_boot_count(counter)); count > 0)
            host::BootCounterFile(counter).write(count + margin);
    }
}

std::uint64_t stored_version(const StateFolder& state, const Directory& lists) {
    std::uint64_t newest = 0;
    for (const std::string& gateway : gateway_names(lists))
        newest = std::max(newest, lists_in(read_contents(state.gateway(gateway) / disk_folder).notes).version);
    return newest;
}

/// Each gateway's last address that is known, for those that the plant is to have.
client::Addresses former_addresses(const StateFolder& state, const StateFolder& saved, const Directory& known,
                                   Directory lists) {
    client::Addresses addresses{client::read_addresses(state.root / client::addresses_file).air};
    lists.membership = known.membership;
    follow_lists(addresses, lists, state);
    follow_lists(addresses, lists, saved);
    return addresses;
}

std::map<std::string, std::string> devices_files(const StateFolder& state, const Directory& lists) {
    std::map<std::string, std::string> files;
    for (const DeviceEntry& node : lists.devices) {
        if (const Path file = state.device(node.name); node.role != Role::gateway && exists(file))
            files[file.filename()] = net::read_file(file);
    }
    return files;
}

/// Does what `provision --recover` does, since the gateways that the backup lacks are gone for good.
void provision_again(const RestoreSettings& settings, Plant& plant, Restored& restored) {
    const StateFolder& state = restored.state;
    Numbering before = known_numbering(state);
    // A controller may have revoked a device since the backup. The stores have its earlier changes.
    if (const Directory seen = lists_seen_in_force(state);
        seen.version > std::max(before.directory.version, stored_version(state, before.directory)))
        save_numbering(state, before = catch_up(before, seen));
    client::Addresses addresses = settings.addresses.value_or(
        former_addresses(state, {settings.backup / state_in_backup}, before.directory, plant.directory));
    note_founded(state);
    const Running running = consult_gateways(state, {.loaded = plant,
                                                     .addresses = addresses,
                                                     .started_here = gateway_names(plant.directory),
                                                     .restart = true,
                                                     .recover = true});
    restored.edits = hold_back(state, running, plant, addresses);
    restored.unused_stores = unused_stores(restored.manifest, plant.directory);
    if (settings.is_drill && !settings.addresses) addresses = free_loopback_ports(plant.directory);
    auto former_files = devices_files(state, plant.directory);
    provision(state, plant, addresses, Stores::lost);
    close_trial(state);
    for (const Difference& edit : differences(before.directory, plant.directory))
        restored.edits.push_back(to_text(edit));
    for (const auto& [file, text] : devices_files(state, plant.directory)) {
        if (former_files[file] != text) restored.new_device_files.push_back(file);
    }
}

}  // namespace

std::uint64_t boot_counts_used_in(Duration age) { return boot_margin + std::max(age, 0us) / least_time_for_a_count; }

void vouch_for(const StateFolder& state, const std::string& gateway, const std::string& what) {
    const RestoredFile voucher{net::identity_of(access_with_authority(state).credential).name,
                               fmt::format("{} at {}", what, to_the_second(net::utc_now()))};
    net::write_private_file(state.gateway(gateway) / RestoredFile::name, host::setup_text(voucher));
}

Restored restore(const RestoreSettings& settings) {
    const Manifest manifest = open_backup(settings.backup);
    const StateFolder saved{settings.backup / state_in_backup};
    if (!settings.is_drill && is_drill(saved))
        throw BadInput(fmt::format("{} is the backup of a drill: give --drill", settings.backup.string()));
    if (!settings.is_drill) refuse_running_plant(saved, settings);
    Draft draft;
    undo_unfinished_restore(settings.plant_folder);
    if (is_absent_or_empty(settings.plant_folder)) {
        draft.add(settings.plant_folder);
        mark_unfinished(settings.plant_folder, "", draft);
        copy_part(settings, manifest, plant_in_backup, settings.plant_folder);
        mark_finished(settings.plant_folder);
    }
    const Path root = settings.state.value_or(usual_state_folder(settings.plant_folder).root);
    if (is_absent_or_empty(root)) draft.add(root);
    const StateLease lease({root});
    const StateFolder& state = lease.folder();
    const net::Descriptor lock = lock_for_change(state);
    undo_unfinished_restore(state.root);
    if (is_vacant(state.root)) {
        draft.add(root);
        mark_unfinished(state.root, "", draft);
        if (settings.is_drill) net::write_private_file(state.root / drill_file, "");
        copy_part(settings, manifest, state_in_backup, state.root);
    } else {
        add_stores(settings, manifest, state, draft);
    }
    if (const auto original = find_original(state)) {
        throw BadInput(
            fmt::format("this plant's state folder is still there. To keep it, give --state {0}. To do "
                        "without it, rename or delete {0}. To rehearse, give --drill",
                        original->root.string()));
    }

    const std::vector<std::string> overrides = started_overrides(state);
    Plant plant = load_plant(settings.plant_folder, overrides);
    Restored restored{state, manifest, true};
    provision_again(settings, plant, restored);
    note_origin(state, settings.plant_folder);
    note_settings(state, settings.plant_folder, overrides, 0s);
    keep_revoked_copy(state);
    raise_boot_counts(state, plant.directory, net::utc_now() - manifest.begun);
    for (const auto& [gateway, endpoint] : client::read_addresses(state.root / client::addresses_file).gateways) {
        vouch_for(state, gateway, name_of_restore(settings, manifest));
        restored.is_on_one_machine &= endpoint.host == net::loopback;
    }
    mark_finished(state.root);
    draft.keep();
    return restored;
}

}  // namespace punctual::live
