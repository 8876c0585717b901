#include "punctual/mesh/manage/standby.hpp"

#include <algorithm>
#include <set>

#include "punctual/mesh/manage/plan_codec.hpp"

namespace punctual::mesh {
namespace {

/// So many gateways take over a dead one's devices, where as many are near. Each more lightens their load, and costs a
/// cell's parts in air, and a change of plan for its flows.
constexpr std::size_t heirs = 3;
/// A gateway that has been gone for less may well return, and the standby plans that the nodes hold are then right.
constexpr Duration long_absence = 90s;
/// With fewer, a death leaves no second disk, and nothing can be promised.
constexpr std::size_t least_gateways = 3;
/// Parts for more devices than this are not worth one appointment at another gateway, where windows can stand in.
constexpr std::size_t devices_for_a_link = 25;
/// Nodes for each gateway. Whole parts for more would take minutes to deliver. Thin ones cost a noisy hall 0.07.
constexpr std::size_t most_in_full = 300;

/// Leaves the routes that a command takes if no link fails.
void drop_detours(std::map<Address, NodePlan>& plans, const std::vector<EncodedPlan>& encoded) {
    std::set<std::pair<Address, FlowId>> taken;
    for (const EncodedPlan& gateway : encoded) {
        for (const CommandRoute& first : gateway.parent ? std::vector<CommandRoute>() : plans[gateway.node].routes) {
            for (Address node = gateway.node; taken.emplace(node, first.flow).second;) {
                const auto route = std::ranges::find(plans[node].routes, first.flow, &CommandRoute::flow);
                if (route != plans[node].routes.end()) node = route->way.next;
            }
        }
    }
    for (auto& [node, plan] : plans) {
        std::erase_if(plan.routes, [&, node = node](const auto& route) { return !taken.contains({node, route.flow}); });
        for (CommandRoute& route : plan.routes) route.detour.reset();
    }
}

}  // namespace

void thin_out(std::vector<EncodedPlan>& plans, const Hardware& hardware) {
    const std::size_t gateways = std::ranges::count(plans, std::optional<Address>(), &EncodedPlan::parent);
    if (plans.size() <= most_in_full * gateways) return;
    std::map<Address, NodePlan> decoded;
    std::map<Address, std::optional<Address>> parents;
    for (const EncodedPlan& plan : plans) {
        std::optional<NodePlan> whole = decode_plan(plan.bytes, plan.node, most_radios, hardware);
        if (!whole) return;
        decoded[plan.node] = std::move(*whole);
        parents[plan.node] = plan.parent;
    }
    drop_detours(decoded, plans);
    std::set<std::tuple<Address, std::uint8_t, Tick>> used_windows;
    for (auto& entry : decoded) {
        NodePlan& plan = entry.second;
        int alternates = 0;
        std::erase_if(plan.links, [&](const Link& link) {
            if (link.use == Link::Use::alternate) return ++alternates > 1;
            if (link.use != Link::Use::down) return link.use == Link::Use::rescue;
            const auto takes_it = [&](const CommandRoute& route) { return route.way.next == link.neighbour; };
            return parents[link.neighbour] != plan.node && std::ranges::none_of(plan.routes, takes_it);
        });
        for (const Link& link : plan.links) {
            for (const FarWindow& far : link.windows) used_windows.emplace(link.neighbour, far.far_radio, far.start);
        }
    }
    for (EncodedPlan& plan : plans) {
        std::erase_if(decoded[plan.node].windows, [&](const Window& window) {
            return !used_windows.contains({plan.node, window.radio, window.start});
        });
        plan.bytes = encode_plan(decoded[plan.node], Timing(hardware));
    }
}

bool Standbys::has_one(Instant now, Address gateway) const {
    const Layout& layout = view_.deployment.layout();
    return std::ranges::any_of(layout.changes, [&](const Change& change) {
        const auto is_new = [&](const Region& region) {
            return change.ends(region.name) && view_.cycle_at(now - long_absence) < region.notice.start_cycle;
        };
        if (change.kind == Change::Kind::comeback) return std::ranges::any_of(layout.regions, is_new);
        const auto is_later = [&](const Region& region) {
            return change.ends(region.name) && region.planned > change.edition;
        };
        return change.absent == gateway && layout.allows(change) && std::ranges::none_of(layout.regions, is_later);
    });
}

/// A standby plan would cost a large region its air for many seconds, and move only these few links.
bool Standbys::is_dispensable(const Region& region, Address gateway) const {
    const auto plan_of = [&](Address node) {
        const Part* part = view_.deployment.find(region.planned, node);
        const auto plan =
            part != nullptr ? decode_plan(part->assignment.plan, node, most_radios, view_.hardware) : std::nullopt;
        return plan.value_or(NodePlan());
    };
    const auto has_another_gateway = [&](const Link& to_child) {
        return std::ranges::any_of(plan_of(to_child.neighbour).links,
                                   [&](const Link& link) { return link.gateway && link.neighbour != gateway; });
    };
    const NodePlan own = plan_of(gateway);
    return own.routes.empty() && own.links.size() * devices_for_a_link <= region.members.devices.size() &&
           std::ranges::all_of(own.links, has_another_gateway);
}

std::vector<Region> Standbys::around(const std::vector<Region>& all, const Region& own) const {
    ByAddress<std::optional<std::size_t>> places;
    for (std::size_t place = 0; place < all.size(); ++place) {
        if (all[place].name == own.name) continue;
        for (const Address node : all[place].members.nodes()) places[node] = place;
    }
    std::vector<int> borders(all.size());
    for (const Address device : own.members.devices) {
        for (const LinkReport& link : view_.survey.links_of(device)) {
            if (const std::optional<std::size_t> place = places.of(link.from)) ++borders[*place];
        }
    }
    std::vector<Region> regions{own};
    for (std::size_t others = own.members.gateways.size() - 1; others < heirs;) {
        const auto longest = std::ranges::max_element(borders);
        if (std::exchange(*longest, 0) == 0) break;
        others += regions.emplace_back(all[longest - borders.begin()]).members.gateways.size();
    }
    return regions;
}

std::vector<Region> Standbys::take_due(Instant now, Address gateway) {
    const std::vector<Region>& regions = view_.deployment.layout().standing();
    const auto own = std::ranges::find_if(regions, [&](const Region& region) {
        return std::ranges::count(region.members.gateways, gateway, &PlannedGateway::address) > 0;
    });
    std::size_t gateways = 0;
    for (const Region& region : regions) gateways += region.members.gateways.size();
    // A gateway that is ready and has no region is about to change them all.
    if (own == regions.end() || gateways < std::max(least_gateways, view_.ready.size())) return {};
    const Edition latest = std::ranges::max_element(regions, {}, &Region::planned)->planned;
    // A cell is annexed in a busy plant, where standby plans would take back what that has gained.
    const Notice& last = regions.back().notice;
    if (last.annexes && view_.cycle_at(now - long_absence) < last.start_cycle) return {};
    if (tried_[gateway] > latest || has_one(now, gateway)) return {};
    tried_[gateway] = view_.next_version(now);
    return is_dispensable(*own, gateway) ? std::vector<Region>() : around(regions, *own);
}

Members survivors(const std::vector<Region>& regions, Address absent) {
    Members members;
    for (const Region& region : regions) {
        std::ranges::remove_copy(region.members.gateways, std::back_inserter(members.gateways), absent,
                                 &PlannedGateway::address);
        std::ranges::copy(region.members.devices, std::back_inserter(members.devices));
    }
    std::ranges::sort(members.gateways, {}, &PlannedGateway::address);
    std::ranges::sort(members.devices);
    return members;
}

}  // namespace punctual::mesh
