#include "punctual/live/provisioning/consult.hpp"

#include <fmt/format.h>

#include <thread>

#include "punctual/core/membership.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/read_quorum.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/certificates_end.hpp"
#include "punctual/live/provisioning/disk_owner.hpp"
#include "punctual/live/provisioning/founding.hpp"
#include "punctual/live/provisioning/left_stores.hpp"
#include "punctual/live/provisioning/lists_in_force.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/renewal_record.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/live/provisioning/started_settings.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

/// A store that can't be read, or may be another plant's, counts as an empty one. Its gateway deals with that.
wire::Lists stored_lists(const Path& folder) {
    try {
        const DiskOwner owner({.folder = folder, .disk = last_disk_of(folder)},
                              host::read_setup<GatewaySetup>(folder / gateway_setup_file));
        owner.check();
        Directory lists = lists_in(read_contents(owner.disk()).notes);
        // A store has no note of the first version.
        if (lists.devices.empty()) lists = {.version = 0};
        return {.directory = std::move(lists), .whole = true};
    } catch (const std::runtime_error&) {
        return {.directory = {.version = 0}};
    }
}

void note_renewals(const StateFolder& state, const GatewayLists& lists) {
    record_keys(state, lists.keys());
    if (const auto end = lists.certificates_end()) note_certificates_end(state, *end);
}

void note_answers(const StateFolder& state, const GatewayLists& lists) {
    if (!lists.empty()) note_founded(state, lists.gateways());
    note_stores_left(state, lists.gateways());
    note_renewals(state, lists);
    if (lists.revoked().empty()) return;
    add_revoked(state.root / revoked_file, lists.revoked());
    keep_revoked_copy(state);
}

Numbering with_lists(const Numbering& known, const GatewayLists& lists) {
    return lists.directory().version > 0 ? catch_up(known, lists.directory(), lists.flows_used()) : known;
}

bool is_edit(const Plant& loaded, const Numbering& known) {
    return renumber(loaded.directory, known, loaded.same_units).directory.version != known.directory.version;
}

}  // namespace

std::set<std::string> local_gateways(const StateFolder& state) {
    std::set<std::string> names;
    const Path file = state.root / client::addresses_file;
    if (!exists(file)) return names;
    for (const auto& [name, endpoint] : client::read_addresses(file).gateways) {
        if (endpoint.host == net::loopback && exists(last_disk_of(state.gateway(name)))) names.insert(name);
    }
    return names;
}

Numbering learn(const StateFolder& state, const GatewayLists& lists) {
    note_answers(state, lists);
    return with_lists(known_numbering(state), lists);
}

Running consult_gateways(const StateFolder& state, const ProvisioningTask& next) {
    const Numbering known = known_numbering(state);
    if (known.directory.version == 0) return {};
    GatewayLists lists;
    std::set<std::string> local = local_gateways(state);
    local.insert(next.started_here.begin(), next.started_here.end());
    if (next.started_here.size() < next.addresses.gateways.size()) {
        net::Loop loop;
        Administrator administrator(loop, state, next.addresses);
        lists = administrator.read(known.directory);
        if (const std::string doubt = administrator.doubt(); !doubt.empty()) host::log_line(doubt);
    }
    if (!lists.is_complete(lists.members(known.directory))) recall_renewals(state);
    Running running =
        lists.empty() ? Running{} : Running{lists.gateways(), first_channels(state, lists), lists.running_for()};
    const bool lists_may_change = is_edit(next.loaded, known) || has_open_trial(state);
    // This may be the plant's first start, although a gateway elsewhere answers already.
    if (next.restart && !lists_may_change) {
        note_renewals(state, lists);
        return running;
    }
    note_answers(state, lists);
    if (next.recover) note_founded(state);
    if (lists_may_change) {
        for (const std::string& name : local) lists.add(name, stored_lists(state.gateway(name)));
    }
    Numbering learnt = with_lists(known, lists);
    // A controller may have revoked a device, or used numbers, and no gateway is left to say so.
    if (const Directory seen = lists_seen_in_force(state);
        next.recover && !next.restart && seen.version > learnt.directory.version)
        learnt = catch_up(learnt, seen);
    const Voters members = lists.members(known.directory);
    if (is_edit(next.loaded, learnt) && !lists.is_complete(members) && !next.recover && !is_new_plant(state)) {
        throw BadInput(fmt::format(
            "the lists have changed, and too few gateways answer to tell which numbers and keys the plant has used. "
            "Start {}, and run this again. If they are gone for good, use `punctual provision --recover`",
            fmt::join(lists.unread(members), ", ")));
    }
    if (learnt != known) save_numbering(state, learnt);
    return running;
}

void learn_revoked(const StateFolder& state) {
    net::Loop loop;
    note_answers(state, Administrator(loop, state).read(known_numbering(state).directory));
}

Path issue_client(const StateFolder& state, const std::string& name, const Permit& permit) {
    net::Loop loop;
    Administrator administrator(loop, state);
    note_answers(state, administrator.read(known_numbering(state).directory));
    Path folder = add_client(state, name, permit);
    if (!administrator.announce({name, to_text(permit)}))
        host::log_line("No gateway answers, so the audit trail will not show when this credential was issued.");
    return folder;
}

Confirmations spread_revoked(const StateFolder& state) {
    net::Loop loop;
    Administrator administrator(loop, state);
    const Directory known = known_numbering(state).directory;
    GatewayLists lists = administrator.read(known);
    note_answers(state, lists);
    const std::set<std::string> names = revoked_clients(state);
    Confirmations result;
    // A majority of gateways that `apply` has changed meanwhile may be none of the present ones.
    for (std::optional<Voters> members; members != lists.members(known);) {
        members = lists.members(known);
        // A gateway that is off never counts, since nothing shows which copy of its folder it will start from.
        result = administrator.revoke(names, *members);
        if (administrator.newest_version() > lists.version()) lists = administrator.read(known);
    }
    // One that is being added or removed has no vote, but may have clients.
    const auto reports = administrator.reports();
    for (const std::string& gateway : gateway_names(lists.version() > 0 ? lists.directory() : known)) {
        const bool has_heard = reports.contains(gateway) && std::ranges::includes(reports.at(gateway).revoked, names);
        if (!has_heard &&
            std::ranges::count(result.confirmed, gateway) + std::ranges::count(result.silent, gateway) == 0)
            result.silent.push_back(gateway);
    }
    if (result.by_majority && !result.silent.empty()) std::this_thread::sleep_for(ReadQuorum::lease + beat_period);
    return result;
}

}  // namespace punctual::live
