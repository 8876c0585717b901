#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "punctual/core/lineage.hpp"
#include "punctual/core/names.hpp"
#include "punctual/plant/numbering.hpp"

namespace punctual {
namespace {

/// The numbers of one kind. Whoever asks first keeps a name and its number.
class Register {
public:
    bool give(const std::string& name, std::uint16_t given) {
        if (is_spare(name) || numbers_.contains(folded(name)) || !used_.insert(given).second) return false;
        numbers_[folded(name)] = given;
        return true;
    }
    /// With a spare name for each number that was passed over.
    std::map<std::string, std::uint16_t> close(std::uint16_t first) && {
        for (std::uint16_t given = first; !used_.empty() && given < *used_.rbegin(); ++given) {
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
        if (hardware.count >= next.hardware[name].count) next.hardware[name] = hardware;
    }
}

void merge_flows(Numbering& next, const Numbering& own, const Directory& running) {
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
    next.flows = std::move(flows).close(0);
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

}  // namespace

Numbering catch_up(const Numbering& own, const Directory& running) {
    Numbering next{.directory = running};
    merge_devices(next, own, running);
    merge_flows(next, own, running);
    if (own.directory.version >= running.version && clash(own.directory, running).empty()) {
        // Devices may have their files of this change already, and keep the keys in them.
        next.directory = own.directory;
        inherit(next.directory, running);
        replace_revoked_keys(next.directory, running);
        for (const DeviceEntry& device : next.directory.devices)
            next.hardware[folded(device.name)].count = device.hardware;
    }
    next.directory.version =
        std::max(own.directory.version, running.version + (same_lists(next.directory, running) ? 0 : 1));
    write_past(next);
    return next;
}

}  // namespace punctual
