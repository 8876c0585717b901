#include <algorithm>

#include "punctual/mesh/scheduler/command_routes.hpp"
#include "punctual/mesh/scheduler/node_plans.hpp"
#include "punctual/mesh/scheduler/ways_up.hpp"
#include "punctual/mesh/scheduler/windows.hpp"

// Newcomers get only windows. An appointment would shorten the windows that their neighbours hold already.
namespace punctual::mesh {
namespace {

using namespace scheduler;

/// Places one window on a link, unless it has the room already.
bool make_room(Draft& draft, DraftLink& link, int bits) {
    link.essential_bits = bits;
    place_windows(draft, link);
    return has_room(draft, link, bits);
}

bool try_parent(Draft& draft, RadioIndex device, RadioIndex parent) {
    const int bits = std::max(draft.demand.needs[device].largest_bits, SlotSizes::parcel_bits);
    for (DraftLink* link = draft.radios[parent].way_up; link != nullptr; link = draft.radios[link->to].way_up) {
        if (!make_room(draft, *link, bits)) return false;
    }
    DraftLink& up = draft.link(device, parent, Link::Use::parent);
    if (!make_room(draft, up, bits)) {
        std::erase(draft.radios[device].table, parent);
        std::erase(draft.radios[parent].table, device);
        return false;
    }
    draft.adopt(device, parent);
    size_parent_links(draft, device);
    place_windows(draft, up);
    place_windows(draft, draft.link(parent, device, Link::Use::down));
    return true;
}

/// Returns those that have got a parent, which may be another of them.
std::vector<RadioIndex> adopt_all(Draft& draft, std::vector<RadioIndex> waiting) {
    std::vector<RadioIndex> adopted;
    const auto adopt = [&](RadioIndex device) {
        const std::vector<RadioIndex> parents = possible_parents(draft, device);
        if (std::ranges::none_of(parents, [&](RadioIndex parent) { return try_parent(draft, device, parent); }))
            return false;
        adopted.push_back(device);
        return true;
    };
    while (std::erase_if(waiting, adopt) > 0) {
    }
    return adopted;
}

}  // namespace

Computed<Plan> extend_plan(const PlanningTask& region, const Plan& running, const std::vector<Address>& newcomers) {
    Draft draft(region);
    read_plan(running, draft);

    std::vector<RadioIndex> waiting;
    for (const Address newcomer : newcomers) {
        const auto device = draft.model.find(newcomer);
        const bool is_new = !std::ranges::binary_search(running, newcomer, {}, &NodePlan::node);
        if (device && is_new && !draft.is_gateway(*device) && std::ranges::count(waiting, *device) == 0)
            waiting.push_back(*device);
    }
    const std::vector<RadioIndex> adopted = adopt_all(draft, waiting);

    std::vector<std::size_t> valves;
    for (std::size_t valve = 0; valve < draft.demand.valves.size(); ++valve) {
        if (std::ranges::count(adopted, draft.demand.valves[valve].device) > 0) valves.push_back(valve);
    }
    if (!valves.empty()) {
        CommandRouter router(draft);
        router.route(valves);
        router.add_detours(valves);
    }
    add_other_ways_up(draft, adopted);
    for (DraftLink& link : draft.links) {
        if (link.use != Link::Use::parent) place_windows(draft, link);
    }

    Plan plan = running;
    write_plan(draft, plan);
    return {std::move(plan), draft.work.total()};
}

}  // namespace punctual::mesh
