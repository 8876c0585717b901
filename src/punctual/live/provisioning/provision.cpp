#include "punctual/live/provisioning/provision.hpp"

#include <fmt/format.h>

#include <set>

#include "punctual/core/lineage.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/gateway/revocations.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/backup/unfinished_restore.hpp"
#include "punctual/live/provisioning/certificates_end.hpp"
#include "punctual/live/provisioning/device_files.hpp"
#include "punctual/live/provisioning/founding.hpp"
#include "punctual/live/provisioning/gateway_setup.hpp"
#include "punctual/live/provisioning/key_files.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/live/provisioning/sites.hpp"
#include "punctual/plant/mistakes.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// Returns whether the file had to be written.
bool refresh(const Path& file, const std::string& text) {
    if (fs::exists(file) && net::read_file(file) == text) return false;
    net::write_private_file(file, text);
    return true;
}

/// Users leave notes and archives among the parts' folders.
std::vector<Path> folders_in(const Path& folder) {
    std::vector<Path> folders{fs::directory_iterator(folder), {}};
    std::erase_if(folders, [](const Path& entry) { return !fs::is_directory(entry); });
    return folders;
}

/// A row may be on two disks alone. So gateways leave one at a time, and each one's copies are made again first.
/// Another letter case counts too: on the gateway's own machine, its new folder has no disk.
void check_departures(const StateFolder& state, const Numbering& before, const Directory& after) {
    std::set<std::string> listed = gateway_names(after);
    if (const auto& open = before.directory.membership.change) {
        std::set<std::string> were_listed = gateway_names(before.directory);
        if (!listed.contains(open->gateway)) were_listed.erase(open->gateway);
        // Every gateway had caught up when that change began.
        if (were_listed == listed) return;
        throw BadInput(fmt::format(
            "devices.csv: `punctual apply` has not finished adding or removing gateway {}. Let it finish, or "
            "take that one out, before you change another",
            shown(open->gateway)));
    }
    std::vector<std::string> gone;
    for (const DeviceEntry& node : before.directory.devices) {
        if (node.role == Role::gateway && listed.insert(node.name).second) gone.push_back(shown(node.name));
    }
    if (gone.empty()) return;
    constexpr std::string_view repair = "run the plant until every gateway has caught up and has no batches to repair";
    if (gone.size() > 1) {
        throw BadInput(fmt::format(
            "devices.csv: gateways {} are removed or renamed together, which would leave behind the history that only "
            "they have. Change one, and {} before you change the next. Or start afresh in a new --state folder",
            fmt::join(gone, ", "), repair));
    }
    for (const Path& folder : folders_in(state.gateways())) {
        const std::string name = folder.filename();
        if (!before.addresses.contains(folded(name)) || listed.contains(name)) continue;
        throw BadInput(fmt::format(
            "devices.csv: gateway {} is removed or renamed, and may have the only other copy of what {} had. Put its "
            "row back, {}, and then move {} elsewhere to say so",
            gone.front(), shown(folder.filename().native()), repair, folder.string()));
    }
}

void check_addresses(const Directory& directory, const client::Addresses& addresses) {
    Mistakes mistakes;
    const std::string file = "the addresses";
    auto unknown = addresses.gateways;
    for (const DeviceEntry& device : directory.devices) {
        if (device.role == Role::gateway && unknown.erase(device.name) == 0) {
            mistakes.add(
                file, 0,
                fmt::format("gateway {} has none: give it one with `provision --addresses`", shown(device.name)));
        }
    }
    for (const auto& [name, endpoint] : unknown)
        mistakes.add(file, 0, fmt::format("the plant has no gateway {}", shown(name)));
    if (!addresses.air) mistakes.add(file, 0, "the air has none");
    mistakes.throw_if_any();
}

/// Older folders don't name a gateway that is added, so their holders have its address only from the lists.
void list_endpoints(Directory& next, const Directory& before, const client::Addresses& addresses) {
    if (before.version == 0) return;
    const std::set<std::string> were_listed = gateway_names(before);
    std::vector<GatewayEndpoint>& endpoints = next.membership.endpoints;
    for (const auto& [gateway, endpoint] : addresses.gateways) {
        const auto listed = std::ranges::find(endpoints, gateway, &GatewayEndpoint::gateway);
        if (listed != endpoints.end()) {
            listed->endpoint = to_string(endpoint);
        } else if (!were_listed.contains(gateway)) {
            endpoints.push_back({gateway, to_string(endpoint)});
        }
    }
}

/// A part's folder may be copied out of a drill, and must still be one. The operator's own `drill` files stay.
void follow_drill(const StateFolder& state, const Path& folder) {
    const std::string text = "This folder is from a drill.\n";
    const Path file = folder / drill_file;
    if (!fs::exists(file)) {
        if (is_drill(state)) net::write_private_file(file, text);
    } else if (!is_drill(state) && fs::is_regular_file(file) && net::read_file(file) == text) {
        fs::remove(file);
    }
}

/// Keeps the folder's credential if it is the right one.
void write_access(const StateFolder& state, const Path& folder, const net::Identity& identity) {
    net::make_private_folder(folder);
    refresh(folder / client::addresses_file, net::read_file(state.root / client::addresses_file));
    follow_drill(state, folder);
    // Last, since it is what makes the client exist.
    const Path file = folder / client::credential_file;
    const net::Credential authority{net::read_file(state.authority())};
    if (fs::exists(file)) {
        const net::CertificateFacts facts = net::facts_of(net::Credential{net::read_file(file)});
        if (facts.holder == identity && facts.authority >= net::oldest_authority(authority) &&
            !has_missed_renewal(state, facts.expires))
            return;
    }
    net::write_private_file(file, net::issue(authority, identity, life_of_new_certificate(state)).pem);
}

Path folder_of(const StateFolder& state, const DeviceEntry& node) {
    return node.role == Role::gateway ? state.gateway(node.name) : state.devices();
}

/// A node whose name changed its letter case, or that became or ceased to be a gateway, keeps its address. So it
/// must keep its boot counter too, and a gateway its disk.
void follow_moves(const StateFolder& state, const Directory& directory) {
    std::multimap<std::string, Path> by_name;
    for (const Path& folder : folders_in(state.gateways())) by_name.emplace(folded(folder.filename().native()), folder);
    for (const DeviceEntry& node : directory.devices) {
        const Path wanted = host::boot_counter_path(folder_of(state, node), node.address);
        if (fs::exists(wanted)) continue;
        Path from = state.devices();
        for (auto [each, end] = by_name.equal_range(folded(node.name)); each != end; ++each) {
            if (fs::exists(each->second / wanted.filename())) from = each->second;
        }
        if (!fs::exists(from / wanted.filename())) continue;
        net::make_private_folder(wanted.parent_path());
        const Path disk = from / disk_folder;
        if (node.role == Role::gateway && fs::exists(disk)) fs::rename(disk, wanted.parent_path() / disk_folder);
        fs::rename(from / wanted.filename(), wanted);
    }
}

void write_revoked(const StateFolder& state, const std::set<std::string>& names) {
    if (names.empty()) return;
    add_revoked(state.root / revoked_file, names);
    for (const Path& gateway : folders_in(state.gateways())) {
        try {
            add_revoked(gateway / revoked_file, names);
        } catch (const BadInput&) {
            continue;  // That gateway says what is wrong with its list, and learns the names from the others.
        }
    }
}

void check_client_name(const std::string& name) {
    Mistakes mistakes;
    const std::string source = "the client's name";
    const Place place{mistakes, source};
    place.check_name("client", name);
    place.check_file_name("client", name);
    mistakes.throw_if_any();
}

}  // namespace

void provision(const StateFolder& state, Plant& plant, const client::Addresses& addresses, Stores stores,
               const std::vector<std::string>& never_ran) {
    check_addresses(plant.directory, addresses);
    const Numbering known = known_numbering(state);
    // Once the lists name channels, those count for more than any setup's.
    if (const ChannelList& band = known.directory.band; band.changes > 0)
        plant.directory.band = with_channels(band, {}, plant.radio.hardware.channels);
    Numbering numbering = renumber(plant.directory, known, plant.same_units);
    check_never_ran(state, numbering.directory, never_ran);
    list_endpoints(numbering.directory, known.directory, addresses);
    for (const Path& folder : {state.gateways(), state.devices(), state.clients()}) net::make_private_folder(folder);
    if (stores == Stores::kept) check_departures(state, known, numbering.directory);
    if (!fs::exists(state.authority())) {
        note_new_plant(state);
        net::write_private_file(state.authority(), net::make_authority().pem);
    }
    if (!fs::exists(state.plant_key())) make_founding_key(state);
    const StateKeys keys(state);
    const std::set<std::string> revoked = revoked_clients(state);

    const bool founded = is_founded(state);
    if (founded) note_founded(state);
    save_numbering(state, numbering);
    plant.directory = numbering.directory;
    follow_moves(state, plant.directory);

    net::write_private_file(state.root / client::addresses_file, to_toml(addresses));
    write_access(state, state.air(), {std::string(client::air_name), net::Rights::air});
    write_device_files(state, plant.directory, plant.radio.hardware, keys);
    write_access(state, state.devices(), {"devices", net::Rights::device_host});
    for (const DeviceEntry& gateway : plant.directory.devices) {
        if (gateway.role != Role::gateway) continue;
        write_access(
            state, folder_of(state, gateway),
            {gateway.name, net::Rights::gateway, gateway.address, departures_of(plant.directory, gateway.address)});
        if (std::ranges::count(never_ran, gateway.name) > 0) {
            fs::remove(folder_of(state, gateway) / founded_file);
        } else if (founded) {
            refresh(folder_of(state, gateway) / founded_file, "");
        }
        write_keys(folder_of(state, gateway), keys.founding, keys.renewed);
        const GatewaySetup setup{gateway, keys.founding,  plant.radio.hardware, plant.radio.gateway_radios,
                                 {},      plant.directory};
        net::write_private_file(folder_of(state, gateway) / gateway_setup_file, host::setup_text(setup));
    }
    write_load_limits(state, plant);
    write_revoked(state, revoked);
    write_access(state, state.client(operator_client), {std::string(operator_client), net::Rights::commander});
    for (const Path& client : folders_in(state.clients())) {
        refresh(client / client::addresses_file, to_toml(addresses));
        follow_drill(state, client);
    }
    write_sites(state.air(), plant);
}

bool write_load_limits(const StateFolder& state, const Plant& plant) {
    bool replaced = false;
    for (const DeviceEntry& gateway : plant.directory.devices) {
        if (gateway.role != Role::gateway || !fs::exists(state.gateway(gateway.name))) continue;
        const Path file = state.gateway(gateway.name) / load_limits_file;
        replaced |= plant.load_limits ? refresh(file, to_toml(*plant.load_limits)) : fs::remove(file);
    }
    return replaced;
}

void require_provisioned(const StateFolder& state) {
    refuse_unfinished_restore(state.root);
    if (fs::exists(state.authority())) return;
    throw BadInput(fmt::format("{} holds no plant's keys: run or provision the plant first", state.root.string()));
}

bool has_issued(const StateFolder& state, const net::Credential& credential) {
    return net::of_one_plant(credential, {net::read_file(state.air() / client::credential_file)});
}

std::optional<Path> find_client(const StateFolder& state, const std::string& name) {
    for (const Path& folder : folders_in(state.clients())) {
        if (revoked_name(folder.filename()) == revoked_name(name) && fs::exists(folder / client::credential_file))
            return folder;
    }
    return std::nullopt;
}

void require_usable_name(const StateFolder& state, const std::string& name) {
    check_client_name(name);
    if (revoked_clients(state).contains(revoked_name(name))) {
        throw BadInput(fmt::format("client {} was revoked, and its name stays so: choose another", shown(name)));
    }
}

Path add_client(const StateFolder& state, const std::string& name, const Permit& permit) {
    require_provisioned(state);
    require_usable_name(state, name);
    Path folder = state.client(name);
    if (const auto other = find_client(state, name))
        throw BadInput(fmt::format("client {} exists already, in {}", shown(name), other->string()));
    write_access(state, folder,
                 permit == Permit::full() ? net::Identity{name, net::Rights::commander}
                                          : net::Identity{.name = name, .stated = permit});
    return folder;
}

bool revoke_client(const StateFolder& state, const std::string& name, const std::function<void()>& tell) {
    require_provisioned(state);
    check_client_name(name);
    auto names = revoked_clients(state);
    names.insert(revoked_name(name));
    add_revoked(state.root / revoked_file, names);
    if (tell) tell();
    write_revoked(state, names);
    return find_client(state, name).has_value();
}

}  // namespace punctual::live
