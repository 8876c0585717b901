#include "punctual/core/lineage.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "punctual/core/names.hpp"
#include "punctual/core/quorum.hpp"

namespace punctual {
namespace {

// A sensor's file may have any of them. `GuessRation` keeps a gateway's tries of them from helping a forger.
constexpr std::size_t most_former_deadlines = 255;

/// By number, in a vector: a gateway builds several at each change, between two readings.
struct Names {
    std::vector<const std::string*> by_number;

    void emplace(std::size_t given, const std::string& name) {
        if (given >= by_number.size()) by_number.resize(2 * given + 1);
        if (by_number[given] == nullptr) by_number[given] = &name;
    }
    [[nodiscard]] bool contains(std::size_t given) const {
        return given < by_number.size() && by_number[given] != nullptr;
    }
};

Names device_names(const Directory& directory) {
    Names names;
    for (const DeviceEntry& device : directory.devices) names.emplace(number(device.address), device.name);
    for (const RemovedDevice& device : directory.past.devices) names.emplace(number(device.address), device.name);
    return names;
}

Names flow_names(const Directory& directory) {
    Names names;
    for (const FlowEntry& flow : directory.flows) names.emplace(number(flow.spec.id), flow.name);
    for (const RemovedFlow& flow : directory.past.flows) names.emplace(number(flow.id), flow.name);
    return names;
}

std::string clash(std::string_view kind, const Names& ours, const Names& theirs) {
    for (std::size_t given = 0; given < theirs.by_number.size(); ++given) {
        if (!theirs.contains(given) || !ours.contains(given)) continue;
        const std::string& own = *ours.by_number[given];
        const std::string& name = *theirs.by_number[given];
        if (own != name && folded(own) != folded(name))
            return fmt::format("{} {:?} has the number of {:?}", kind, name, own);
    }
    return {};
}

std::string renumbered(const Names& next, const Names& before) {
    std::unordered_set<std::string> taken;
    for (const std::string* name : before.by_number) {
        if (name != nullptr) taken.insert(folded(*name));
    }
    for (std::size_t given = 0; given < next.by_number.size(); ++given) {
        const std::string* name = next.by_number[given];
        if (name != nullptr && !before.contains(given) && !taken.insert(folded(*name)).second) return *name;
    }
    return {};
}

/// Leaves one entry for each number that is not `listed`: the first.
template <class Entry>
void keep_removed(std::vector<Entry>& entries, const Names& listed, auto Entry::*given) {
    std::erase_if(entries, [&](const Entry& entry) { return listed.contains(number(entry.*given)); });
    std::ranges::stable_sort(entries, {}, given);
    const auto same = [&](const Entry& one, const Entry& other) { return one.*given == other.*given; };
    entries.erase(std::unique(entries.begin(), entries.end(), same), entries.end());
}

/// The latest of the candidates, for each sensor's flow of `next` and each that may come back.
std::vector<FormerDeadline> former_deadlines(const Directory& next, const std::vector<RemovedFlow>& removed,
                                             std::vector<FormerDeadline> candidates) {
    if (candidates.empty()) return {};
    std::ranges::sort(candidates, std::greater{}, [](const FormerDeadline& one) { return std::pair(one.until, one); });
    std::unordered_map<FlowId, std::vector<Duration>> known;
    for (const RemovedFlow& flow : removed) {
        if (flow.owner && flow.owner->direction == Direction::up) known[flow.id] = {};
    }
    for (const auto& [name, loop, spec] : next.flows) {
        if (spec.direction == Direction::up) known[spec.id] = {spec.deadline};
    }
    std::vector<FormerDeadline> former;
    for (const FormerDeadline& candidate : candidates) {
        const auto flow = known.find(candidate.flow);
        if (flow == known.end() || flow->second.size() > most_former_deadlines || candidate.deadline <= 0us ||
            std::ranges::count(flow->second, candidate.deadline) > 0)
            continue;
        flow->second.push_back(candidate.deadline);
        former.push_back(candidate);
    }
    return former;
}

void add_departures(std::vector<Departure>& known, const std::vector<Departure>& more) {
    known.insert(known.end(), more.begin(), more.end());
    std::ranges::sort(known, std::greater{});
    keep_removed(known, {}, &Departure::address);
}

}  // namespace

Directory lists_of(const Directory& directory) {
    Directory lists{0, directory.devices, directory.flows, directory.ranges, {.named_from = directory.past.named_from}};
    lists.membership = {directory.membership.steps, directory.membership.change};
    lists.band = directory.band;
    lists.instruments.listed = directory.instruments.listed;
    std::ranges::sort(lists.instruments.listed, {}, &Instrument::flow);
    // They are mostly in order already, and sorting would move each name many times.
    const auto sort = [](auto& list, auto key) {
        if (!std::ranges::is_sorted(list, {}, key)) std::ranges::sort(list, {}, key);
    };
    sort(lists.devices, &DeviceEntry::address);
    sort(lists.flows, [](const FlowEntry& flow) { return flow.spec.id; });
    std::ranges::sort(lists.ranges, {}, &FlowRange::flow);
    return lists;
}

bool same_lists(const Directory& one, const Directory& other) {
    return one == other || lists_of(one) == lists_of(other);
}

std::string clash(const Directory& ours, const Directory& theirs) {
    const std::string device = clash("device", device_names(ours), device_names(theirs));
    return device.empty() ? clash("flow", flow_names(ours), flow_names(theirs)) : device;
}

std::string renumbered(const Directory& next, const Directory& before) {
    const Directory lists = lists_of(next);
    const std::string device = renumbered(device_names(lists), device_names(before));
    return device.empty() ? renumbered(flow_names(lists), flow_names(before)) : device;
}

const FlowEntry* moved_flow(const Directory& next, const Directory& before) {
    std::unordered_map<FlowId, FlowOwner> owners;
    for (const auto& [name, loop, spec] : before.flows) owners.emplace(spec.id, FlowOwner{spec.device, spec.direction});
    for (const RemovedFlow& flow : before.past.flows) {
        if (flow.owner) owners.emplace(flow.id, *flow.owner);
    }
    const auto moved = std::ranges::find_if(next.flows, [&](const FlowEntry& flow) {
        const auto known = owners.find(flow.spec.id);
        return known != owners.end() && known->second != FlowOwner{flow.spec.device, flow.spec.direction};
    });
    return moved != next.flows.end() ? &*moved : nullptr;
}

void inherit_last_rows(Directory& next, const Directory& before) {
    std::unordered_map<FlowId, std::string_view> loops;
    for (const FlowEntry& flow : next.flows) loops.emplace(flow.spec.id, flow.loop);
    std::vector<LastRow> rows;
    for (const auto& [name, loop, spec] : before.flows) {
        if (loops.contains(spec.id) && (loop.empty() || loop == loops.at(spec.id))) continue;
        const LastRow row{spec.id, name, loop};
        const auto is_in = [&](const Directory& lists) {
            return std::count(std::ranges::lower_bound(lists.last_rows, row.flow, {}, &LastRow::flow),
                              std::ranges::upper_bound(lists.last_rows, row.flow, {}, &LastRow::flow), row) > 0;
        };
        // Lists that have noted it since may be several versions ahead, and know which rows came later.
        if (!is_in(next) || is_in(before)) rows.push_back(row);
    }
    rows.insert(rows.end(), next.last_rows.begin(), next.last_rows.end());
    rows.insert(rows.end(), before.last_rows.begin(), before.last_rows.end());
    std::ranges::stable_sort(rows, {}, &LastRow::flow);
    std::set<std::tuple<FlowId, std::string, std::string>> seen;
    std::erase_if(rows, [&](const LastRow& row) { return !seen.emplace(LastRow::fields(row)).second; });
    next.last_rows = std::move(rows);
}

Directory with_removed(Directory directory) {
    for (const RemovedFlow& flow : directory.past.flows) {
        const auto [device, direction] = flow.owner.value_or(FlowOwner{broadcast});
        FlowEntry& entry = directory.flows.emplace_back(FlowEntry{flow.name, "", {flow.id, device, direction}});
        const auto last = std::ranges::lower_bound(directory.last_rows, flow.id, {}, &LastRow::flow);
        if (last != directory.last_rows.end() && last->flow == flow.id) entry = {last->name, last->loop, entry.spec};
    }
    for (const RemovedDevice& device : directory.past.devices)
        directory.devices.push_back({device.name, device.address});
    return directory;
}

void inherit(Directory& next, const Directory& before) {
    Past past = std::exchange(next.past, {});
    const Names devices = device_names(next);
    for (const DeviceEntry& device : before.devices) {
        if (!devices.contains(number(device.address)))
            past.devices.push_back({device.address, device.name, device.hardware});
    }
    past.devices.insert(past.devices.end(), before.past.devices.begin(), before.past.devices.end());
    std::ranges::stable_sort(past.devices, std::greater{}, &RemovedDevice::hardware);
    keep_removed(past.devices, devices, &RemovedDevice::address);

    const Names flows = flow_names(next);
    for (const auto& [name, loop, spec] : before.flows) {
        if (!flows.contains(number(spec.id)))
            past.flows.push_back({spec.id, name, FlowOwner{spec.device, spec.direction}});
    }
    past.flows.insert(past.flows.end(), before.past.flows.begin(), before.past.flows.end());
    keep_removed(past.flows, flows, &RemovedFlow::id);

    std::vector<Duration> deadlines(flows.by_number.size());
    for (const FlowEntry& flow : next.flows) deadlines[number(flow.spec.id)] = flow.spec.deadline;
    for (const auto& [name, loop, spec] : before.flows) {
        if (!flows.contains(number(spec.id)) || deadlines[number(spec.id)] != spec.deadline)
            past.deadlines.push_back({spec.id, spec.deadline, before.version});
    }
    past.deadlines.insert(past.deadlines.end(), before.past.deadlines.begin(), before.past.deadlines.end());
    past.deadlines = former_deadlines(next, past.flows, std::move(past.deadlines));

    if (!past.named_from) past.named_from = before.past.named_from;
    add_departures(past.departures, before.past.departures);
    next.past = std::move(past);
    inherit_last_rows(next, before);
    next.instruments.add_revisions(before.instruments.revisions);
    next.unlabelled.insert(next.unlabelled.begin(), before.unlabelled.begin(), before.unlabelled.end());
    keep_removed(next.unlabelled, {}, &UnlabelledPast::flow);
}

std::string merge(Directory& all, Directory other) {
    if (std::string words = clash(all, other); !words.empty()) return words;
    if (other.version > all.version) std::swap(all, other);
    inherit(all, other);
    return {};
}

void inherit_departures(Directory& next, const Directory& before) {
    const auto gateways = [](const Directory& lists) {
        return std::ranges::count(lists.devices, Role::gateway, &DeviceEntry::role);
    };
    const Quorum quorum(before);
    std::vector<Departure> gone = before.past.departures;
    for (const DeviceEntry& node : before.devices) {
        const auto stays = [&](const DeviceEntry& other) {
            return other.address == node.address && other.role == Role::gateway;
        };
        if (node.role != Role::gateway || std::ranges::any_of(next.devices, stays)) continue;
        const auto last = std::ranges::find(gone, node.address, &Departure::address);
        const Departure earlier = last != gone.end() ? *last : Departure{.count = 0};
        const bool replaced = gateways(next) >= gateways(before) || !quorum.has_vote(node.address);
        gone.push_back({node.address, earlier.count + 1, node.name, earlier.replaced + (replaced ? 1 : 0)});
    }
    add_departures(next.past.departures, gone);
}

std::uint32_t departures_of(const Directory& directory, Address address) {
    const auto last = std::ranges::find(directory.past.departures, address, &Departure::address);
    return last != directory.past.departures.end() ? last->count : 0;
}

bool may_be_a_gateway(const Directory& directory, Address address, std::uint32_t returns) {
    if (returns > 0 && returns >= departures_of(directory, address)) return true;
    const auto listed = std::ranges::find(directory.devices, address, &DeviceEntry::address);
    if (listed != directory.devices.end()) return listed->role == Role::gateway;
    // Addresses are given out in order, so a gap is one that was removed before the past was kept.
    const auto earlier = [&](const auto& node) { return node.address < address; };
    return std::ranges::all_of(directory.devices, earlier) && std::ranges::all_of(directory.past.devices, earlier) &&
           std::ranges::all_of(directory.past.departures, earlier);
}

std::vector<std::string> replace_revoked_keys(Directory& next, const Directory& before) {
    std::vector<std::uint32_t> least(std::size_t{number(broadcast)} + 1);
    for (const RemovedDevice& device : before.past.devices) least[number(device.address)] = device.hardware + 1;
    for (const DeviceEntry& device : before.devices) least[number(device.address)] = device.hardware;
    std::vector<std::string> names;
    for (DeviceEntry& device : next.devices) {
        if (device.hardware >= least[number(device.address)]) continue;
        auto& columns = next.past.columns;
        if (std::ranges::find(columns, device.address, &HardwareColumn::address) == columns.end())
            columns.push_back({device.address, device.hardware});
        device.hardware = least[number(device.address)];
        names.push_back(device.name);
    }
    return names;
}

std::string name_in_key(const Directory& directory, const DeviceEntry& device) {
    return device.address >= directory.past.named_from.value_or(broadcast) ? folded(device.name) : "";
}

}  // namespace punctual
