#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "punctual/core/lineage.hpp"
#include "punctual/core/names.hpp"
#include "punctual/plant/limits.hpp"
#include "punctual/plant/numbering.hpp"

namespace punctual {
namespace {

/// Above any count that the `hardware` column and a device's returns can have reached.
constexpr std::uint32_t beyond_any_hardware = 2'000'000'000;

/// The numbers of one kind. Whoever asks first keeps a name and its number.
class Register {
public:
    bool give(const std::string& name, std::uint16_t given) {
        if (is_spare(name) || numbers_.contains(folded(name)) || !used_.insert(given).second) return false;
        numbers_[folded(name)] = given;
        return true;
    }
    /// With a spare name for each number that was passed over, or is below `end`.
    std::map<std::string, std::uint16_t> close(std::uint16_t first, std::uint32_t end = 0) && {
        if (!used_.empty()) end = std::max<std::uint32_t>(end, *used_.rbegin());
        for (std::uint16_t given = first; given < std::min<std::size_t>(end, limits::names_ever); ++given) {
            if (!used_.contains(given)) numbers_[fmt::format("{}{}", spare_mark, given)] = given;
        }
        return std::move(numbers_);
    }

private:
    std::map<std::string, std::uint16_t> numbers_;
    std::set<std::uint16_t> used_;
};

void merge_devices(Numbering& next, const Numbering& own, const Directory& running) {
    std::map<Address, std::uint32_t> columns;
    for (const auto& [address, listed] : running.past.columns) columns[address] = listed;
    Register addresses;
    const auto take = [&](const auto& device) {
        if (!addresses.give(device.name, number(device.address))) return;
        next.hardware[folded(device.name)] = {device.hardware,
                                              columns.try_emplace(device.address, device.hardware).first->second};
    };
    std::ranges::for_each(running.devices, take);
    std::ranges::for_each(running.past.devices, take);
    for (const auto& [name, given] : own.addresses) addresses.give(name, given);
    next.addresses = std::move(addresses).close(0);
    for (const auto& [name, hardware] : own.hardware) {
        const auto given = next.addresses.find(name);
        if (given == next.addresses.end() || given->second != own.addresses.at(name)) continue;
        const auto [entry, forgotten] = next.hardware.try_emplace(name);
        if (hardware.count >= entry->second.count) entry->second = hardware;
        // Gateways of 0.1.0 kept nothing of a removed device, which may have had any key since `own` was written.
        if (forgotten && running.version > own.directory.version)
            entry->second.count = std::max(hardware.count, beyond_any_hardware);
    }
}

void merge_flows(Numbering& next, const Numbering& own, const Directory& running, std::uint32_t flows_used) {
    Register flows;
    Register loops;
    for (const auto& [name, loop, spec] : running.flows) {
        if (flows.give(name, number(spec.id))) next.owners[folded(name)] = {spec.device, spec.direction};
        if (!loop.empty() && spec.loop > 0) loops.give(loop, spec.loop);
    }
    for (const auto& [id, name, owner] : running.past.flows) {
        if (flows.give(name, number(id)) && owner) next.owners[folded(name)] = *owner;
    }
    for (const auto& [name, given] : own.flows) flows.give(name, given);
    for (const auto& [name, given] : own.loops) loops.give(name, given);
    // Spare numbers stay so.
    flows_used = std::max(flows_used, static_cast<std::uint32_t>(own.flows.size()));
    next.flows = std::move(flows).close(0, flows_used);
    next.loops = std::move(loops).close(1);

    std::set<Address> kept;
    for (const auto& [name, given] : own.addresses) {
        if (const auto now = next.addresses.find(name); now != next.addresses.end() && now->second == given)
            kept.insert(Address{given});
    }
    for (const auto& [name, owner] : own.owners) {
        if (next.flows.contains(name) && kept.contains(owner.device)) next.owners.emplace(name, owner);
    }
}

/// Whether `next` remembers a removed name, key or owner that `running` does not.
bool remembers_more(const Directory& next, const Directory& running) {
    std::map<Address, std::uint32_t> revoked;
    for (const RemovedDevice& device : running.past.devices) revoked[device.address] = device.hardware;
    std::map<FlowId, bool> owned;
    for (const RemovedFlow& flow : running.past.flows) owned[flow.id] = flow.owner.has_value();
    const auto new_device = [&](const RemovedDevice& device) {
        return !revoked.contains(device.address) || revoked[device.address] < device.hardware;
    };
    const auto new_flow = [&](const RemovedFlow& flow) {
        return !owned.contains(flow.id) || (flow.owner && !owned[flow.id]);
    };
    return std::ranges::any_of(next.past.devices, new_device) || std::ranges::any_of(next.past.flows, new_flow);
}

}  // namespace

Numbering catch_up(const Numbering& own, const Directory& running, std::uint32_t flows_used) {
    Numbering next{.directory = running};
    merge_devices(next, own, running);
    merge_flows(next, own, running, flows_used);
    if (own.directory.version >= running.version && own.directory.membership.steps >= running.membership.steps &&
        clash(own.directory, running).empty()) {
        // Devices may have their files of this change already, and keep the keys in them.
        next.directory = own.directory;
        if (running.band.changes > own.directory.band.changes) next.directory.band = running.band;
        inherit(next.directory, running);
        replace_revoked_keys(next.directory, running);
        for (const DeviceEntry& device : next.directory.devices)
            next.hardware[folded(device.name)].count = device.hardware;
    }
    write_past(next);
    // Only a new version takes the past to the gateways, which have to keep it for the next backup.
    const bool news = !same_lists(next.directory, running) || remembers_more(next.directory, running);
    next.directory.version = std::max(own.directory.version, running.version + (news ? 1 : 0));
    return next;
}

}  // namespace punctual
