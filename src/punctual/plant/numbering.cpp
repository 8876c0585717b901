#include "punctual/plant/numbering.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "punctual/core/lineage.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/plant/limits.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/values/revisions.hpp"
#include "punctual/wire/list_rules.hpp"

namespace punctual {
namespace {

// Numbers are given in order and never taken back, so the next one follows from the count.
std::uint16_t number_for(const std::string& name, std::map<std::string, std::uint16_t>& given, std::size_t first) {
    const auto entry = given.try_emplace(folded(name), first + given.size()).first;
    if (given.size() > limits::names_ever) {
        throw BadInput(fmt::format("{} cannot be added: over its life, a plant may have {} names of each kind",
                                   shown(name), limits::names_ever));
    }
    return entry->second;
}

/// The plant's files say nothing of it. Only `apply` gives a loaded directory a later stage.
void carry_membership(Directory& next, const Directory& previous) {
    Membership& membership = next.membership;
    if (membership.steps <= previous.membership.steps) membership = previous.membership;
    const std::set<std::string> listed = gateway_names(next);
    std::erase_if(membership.endpoints, [&](const GatewayEndpoint& each) { return !listed.contains(each.gateway); });
    if (!membership.change || listed.contains(membership.change->gateway)) return;
    membership.change.reset();
    ++membership.steps;
}

}  // namespace

Numbering renumber(const Directory& loaded, const Numbering& previous, const SameUnits& same_units, Mistakes mistakes) {
    Numbering next = previous;
    next.directory = loaded;
    carry_membership(next.directory, previous.directory);
    if (loaded.band.changes <= previous.directory.band.changes) next.directory.band = previous.directory.band;
    std::optional<Address>& named_from = next.directory.past.named_from;
    named_from = previous.directory.past.named_from;

    std::set<Address> present;
    for (const DeviceEntry& device : previous.directory.devices) present.insert(device.address);
    std::map<Address, Address> renumbered;
    for (DeviceEntry& device : next.directory.devices) {
        const Address address{number_for(device.name, next.addresses, 0)};
        const auto [entry, is_new] = next.hardware.try_emplace(folded(device.name));
        auto& [count, listed] = entry->second;
        if (!is_new && (!present.contains(address) || device.hardware > listed)) ++count;
        listed = device.hardware;
        device.hardware = count = std::max(count, listed);
        if (is_new && previous.directory.version > 0 && !named_from) named_from = address;
        renumbered[device.address] = address;
        device.address = address;
    }
    std::map<FlowId, FlowId> new_ids;
    for (auto& [name, loop, spec] : next.directory.flows) {
        const FlowId id{number_for(name, next.flows, 0)};
        new_ids[std::exchange(spec.id, id)] = id;
        spec.device = renumbered.at(spec.device);
        spec.loop = loop.empty() ? 0 : number_for(loop, next.loops, 1);
        const FlowOwner owner{spec.device, spec.direction};
        if (next.owners.try_emplace(folded(name), owner).first->second == owner) continue;
        mistakes.add("flows.csv", 0,
                     fmt::format("flow {} has run with another device or direction: give the new one another name, or "
                                 "start afresh in a new --state folder. For a new transmitter, keep the device's name "
                                 "and raise its hardware number",
                                 shown(name)));
    }
    for (FlowRange& range : next.directory.ranges) range.flow = new_ids.at(range.flow);
    for (Instrument& instrument : next.directory.instruments.listed) instrument.flow = new_ids.at(instrument.flow);
    const UtcTime now = std::chrono::floor<Duration>(std::chrono::system_clock::now());
    for (const std::string& cause : revise_formats(next.directory, previous.directory, now, same_units))
        mistakes.add("flows.csv", 0, cause);
    mistakes.throw_if_any();
    // A step that passes over a stage passes over that stage's version too: see `GatewayStep::by_majority`.
    const std::uint32_t steps = next.directory.membership.steps - previous.directory.membership.steps;
    next.directory.version =
        previous.directory.version + (same_lists(previous.directory, next.directory) ? 0 : std::max(steps, 1U));
    inherit_departures(next.directory, previous.directory);
    inherit_last_rows(next.directory, previous.directory);
    write_past(next);
    if (const std::string flaw = flaw_in(next.directory); !flaw.empty()) throw BadInput("flows.csv: " + flaw);
    return next;
}

void write_past(Numbering& numbering) {
    Directory ever;
    Past& past = numbering.directory.past;
    past = {.named_from = past.named_from, .departures = past.departures};
    for (const auto& [name, hardware] : numbering.hardware) {
        const Address address{numbering.addresses.at(name)};
        ever.past.devices.push_back({address, name, hardware.count});
        if (hardware.listed != hardware.count) past.columns.push_back({address, hardware.listed});
    }
    for (const auto& [name, id] : numbering.flows) {
        if (is_spare(name)) continue;
        RemovedFlow& flow = ever.past.flows.emplace_back(RemovedFlow{FlowId{id}, name});
        if (const auto owner = numbering.owners.find(name); owner != numbering.owners.end()) flow.owner = owner->second;
    }
    inherit(numbering.directory, ever);
}

}  // namespace punctual
