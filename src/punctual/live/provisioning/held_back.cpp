#include "punctual/live/provisioning/held_back.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/membership.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/change_rules.hpp"
#include "punctual/live/provisioning/outside_records.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/sites.hpp"
#include "punctual/live/provisioning/started_settings.hpp"

namespace punctual::live {
namespace {

std::map<std::string, const FlowEntry*> by_name(const std::vector<FlowEntry>& flows) {
    std::map<std::string, const FlowEntry*> found;
    for (const FlowEntry& flow : flows) found[folded(flow.name)] = &flow;
    return found;
}

/// Returns their names.
std::vector<std::string> hold_flows(Directory& loaded, const Directory& in_force, const Ungranted& ungranted,
                                    bool plant_runs) {
    const auto before = by_name(in_force.flows);
    const auto refused = by_name(ungranted.flows);
    std::vector<std::string> held;
    for (std::size_t row = 0; row < loaded.flows.size(); ++row) {
        const FlowEntry& flow = loaded.flows[row];
        const std::string name = folded(flow.name);
        if (!before.contains(name) || !needs_trial(in_force, *before.at(name), flow.spec)) continue;
        const bool was_refused =
            refused.contains(name) && asks_again(flow.spec, refused.at(name)->spec, before.at(name)->spec);
        if (!plant_runs && !was_refused) continue;
        held.push_back(flow.name);
        put_back(loaded, row, in_force, *before.at(name));
    }
    return held;
}

/// Whether the gateways that the files name are for `apply` to bring about.
bool awaits_apply(const Directory& loaded, const Directory& in_force, const Ungranted& ungranted,
                  const std::set<std::string>& running) {
    if (impossible_changes(in_force, loaded).count() > 0) return false;
    const std::set<std::string> listed = gateway_names(in_force);
    const std::set<std::string> wanted = gateway_names(loaded);
    const auto leaves = [&](const std::string& gateway) {
        return listed.contains(gateway) && !wanted.contains(gateway);
    };
    const bool adds = !std::ranges::includes(listed, wanted);
    return in_force.membership.change || std::ranges::any_of(ungranted.needed_gateways, leaves) ||
           std::ranges::any_of(running, leaves) || (adds && !running.empty());
}

/// Returns those that are to stay, or none if the files may have their way.
std::vector<Channel> held_channels(const StateFolder& state, const Running& running, const ChannelList& in_force,
                                   const Ungranted& ungranted, const std::vector<Channel>& wanted) {
    const bool plant_runs = !running.gateways.empty();
    if (!plant_runs && !ungranted.channels) return {};
    const std::vector<Channel> first = plant_runs ? running.first_channels : provisioned_setup(state).hardware.channels;
    Mistakes refusal;
    check_channels(with_channels(in_force, first, wanted), refusal);
    if (!plant_runs && refusal.count() == 0) return {};
    return in_force.changes > 0 ? in_force.channels : first;
}

}  // namespace

Ungranted read_ungranted(const StateFolder& state) {
    const Path file = recorded_note(state, Ungranted::file);
    return exists(file) ? host::read_setup<Ungranted>(file) : Ungranted{};
}

void note_ungranted(const StateFolder& state, const Ungranted& ungranted) {
    const bool any = !ungranted.flows.empty() || !ungranted.needed_gateways.empty() || ungranted.channels;
    write_recorded_note(state, Ungranted::file, any ? host::setup_text(ungranted) : "");
}

void note_open_trial(const StateFolder& state, const OpenTrial& trial) {
    write_recorded_note(state, OpenTrial::file, host::setup_text(trial));
}

bool has_open_trial(const StateFolder& state) {
    const Path file = recorded_note(state, OpenTrial::file);
    return exists(file) && net::read_file(file).starts_with(OpenTrial::heading);
}

void close_trial(const StateFolder& state) { write_recorded_note(state, OpenTrial::file, ""); }

std::map<FlowId, FlowSpec> discount_open_trial(const StateFolder& state, Directory& in_force) {
    std::map<FlowId, FlowSpec> on_trial;
    if (!has_open_trial(state)) return on_trial;
    const auto [before, tried] = host::read_setup<OpenTrial>(state.root / OpenTrial::file);
    auto tried_ranges = ranges_by_flow(tried);
    auto ranges = ranges_by_flow(in_force);
    for (std::size_t i = 0; i < before.flows.size(); ++i) {
        const FlowId id = before.flows[i].spec.id;
        const auto now = std::ranges::find(in_force.flows, tried.flows.at(i));
        // The old row would undo whatever has been edited since, such as a valve's limits.
        if (now == in_force.flows.end() || ranges[id] != tried_ranges[id] ||
            in_force.instruments.of(id) != tried.instruments.of(id))
            continue;
        on_trial[id] = now->spec;
        put_back(in_force, static_cast<std::size_t>(now - in_force.flows.begin()), before, before.flows[i]);
    }
    return on_trial;
}

std::vector<std::string> hold_back(const StateFolder& state, const Running& running, Plant& loaded,
                                   client::Addresses& addresses, bool recover) {
    const Numbering known = known_numbering(state);
    const bool plant_runs = !running.gateways.empty();
    Directory in_force = known.directory;
    // Gateways that run have such a row, and only `apply` takes it from all of them at once.
    if (!plant_runs) discount_open_trial(state, in_force);
    const Ungranted ungranted = read_ungranted(state);
    std::vector<std::string> held = hold_flows(loaded.directory, in_force, ungranted, plant_runs);
    for (std::string& flow : held) flow += " stays as it is";

    const std::set<std::string> gateways = gateway_names(in_force);
    if (!recover && gateways != gateway_names(loaded.directory) &&
        awaits_apply(loaded.directory, in_force, ungranted, running.gateways)) {
        list_gateways(loaded, gateways, known, state);
        follow_lists(addresses, in_force, state);
        held.push_back(fmt::format("The gateways stay {}", fmt::join(gateways, ", ")));
    }
    std::vector<Channel>& wanted = loaded.radio.hardware.channels;
    const std::vector<Channel> channels = held_channels(state, running, in_force.band, ungranted, wanted);
    if (!channels.empty() && !std::ranges::is_permutation(std::exchange(wanted, channels), channels))
        held.push_back(fmt::format("The channels stay [{}]", fmt::join(channels, ", ")));
    for (std::string& sentence : held) sentence += " until `punctual apply` grants what the files ask for.";
    if (!held.empty() && !plant_runs && !in_force.membership.change)
        held.push_back(fmt::format("To force it, delete {}.", (state.root / Ungranted::file).string()));
    return held;
}

void list_gateways(Plant& loaded, const std::set<std::string>& names, const Numbering& known,
                   const StateFolder& state) {
    std::vector<DeviceEntry>& rows = loaded.directory.devices;
    std::size_t free_address = rows.size();
    std::set<std::string> missing = names;
    for (auto row = std::ssize(rows); row-- > 0;) {
        const auto place = rows.begin() + row;
        if (place->role != Role::gateway || missing.erase(place->name) > 0) continue;
        rows.erase(place);
        loaded.positions.erase(loaded.positions.begin() + row);
    }
    if (missing.empty()) return;
    const Sites sites = read_sites(state.air());
    for (std::ptrdiff_t row = 0; row < std::ssize(known.directory.devices); ++row) {
        const std::string& name = known.directory.devices[row].name;
        if (!missing.contains(name)) continue;
        const std::ptrdiff_t place = std::min(row, std::ssize(rows));
        rows.insert(rows.begin() + place, {name, static_cast<Address>(free_address++), Role::gateway,
                                           known.hardware.at(folded(name)).listed});
        const auto site = std::ranges::find(sites.devices, name, &DeviceEntry::name);
        loaded.positions.insert(loaded.positions.begin() + place, site != sites.devices.end()
                                                                      ? sites.positions.at(site - sites.devices.begin())
                                                                      : std::nullopt);
    }
}

void follow_lists(client::Addresses& addresses, const Directory& lists, const StateFolder& state) {
    addresses.gateways.merge(client::read_addresses(state.root / client::addresses_file).gateways);
    for (const auto& [gateway, text] : lists.membership.endpoints) {
        if (const auto endpoint = net::parse_endpoint(text)) addresses.gateways.emplace(gateway, *endpoint);
    }
    const std::set<std::string> listed = gateway_names(lists);
    std::erase_if(addresses.gateways, [&](const auto& each) { return !listed.contains(each.first); });
}

}  // namespace punctual::live
