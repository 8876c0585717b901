#include <algorithm>
#include <numeric>

#include "punctual/mesh/scheduler/appointments.hpp"
#include "punctual/mesh/scheduler/margins.hpp"
#include "punctual/mesh/scheduler/node_plans.hpp"
#include "punctual/mesh/scheduler/running_plan.hpp"
#include "punctual/mesh/scheduler/tree.hpp"
#include "punctual/mesh/scheduler/ways_up.hpp"
#include "punctual/mesh/scheduler/windows.hpp"

namespace punctual::mesh {
namespace {

using namespace scheduler;

/// The links that matter most choose first: commands, then ways up, then the rest, each from the gateways outwards.
std::vector<DraftLink*> in_order_of_placing(Draft& draft) {
    std::vector<DraftLink*> links;
    for (DraftLink& link : draft.links) links.push_back(&link);
    std::map<const DraftLink*, int> hops_to_go;
    for (const auto& routes : draft.routes) {
        for (const auto& [node, route] : routes) {
            int& most = hops_to_go[route.way.link];
            most = std::max(most, route.only_for_detours ? 0 : route.way.hops);
        }
    }
    std::ranges::stable_sort(links, {}, [&](const DraftLink* link) {
        const bool down = link->use == Link::Use::down;
        const int rank = down ? (link->messages > 0 ? -1 : 3) : number(link->use);
        const int depth = down ? -hops_to_go[link] : draft.radios[link->from].depth;
        return std::tuple(rank, depth, -link->messages);
    });
    return links;
}

}  // namespace

Computed<Plan> make_plan(const PlanningTask& region) {
    Draft draft(region);
    avoid_slots(draft, region.beside);
    CommandRouter router(draft);
    grow_tree(draft, router);
    for (DraftRadio& radio : draft.radios) {
        // Readings that can't wait for company are better off with a window every few milliseconds.
        if (radio.children.empty() && draft.sizes.in_cycles(radio.needs.deadline) < 0.5) radio.appointed_bits = 0;
    }
    place_appointments(draft);

    std::vector<std::size_t> valves(draft.demand.valves.size());
    std::iota(valves.begin(), valves.end(), 0);
    std::vector<RadioIndex> devices = draft.top_down();
    std::erase_if(devices, [&](RadioIndex radio) { return draft.is_gateway(radio); });
    router.route(valves);
    router.add_detours(valves);
    for (const RadioIndex device : devices) size_parent_links(draft, device);
    add_other_ways_up(draft, devices);

    // The first round places each link blind to those after it. Rescue links are seldom used, so they can wait.
    const std::vector<DraftLink*> links = in_order_of_placing(draft);
    for (const bool last_round : {false, true}) {
        for (DraftLink* link : links) {
            draft.remove_windows(*link);
            if (last_round || (link->use != Link::Use::rescue && link->messages > 0)) place_windows(draft, *link);
        }
        choose_appointment_channels(draft);
    }

    add_retry_windows(draft, devices);

    Plan plan;
    write_plan(draft, plan);
    draft.work.add(draft.links.size(), 10us);
    return {std::move(plan), draft.work.total()};
}

}  // namespace punctual::mesh
