#include <algorithm>
#include <map>

#include "punctual/mesh/scheduler/scheduler.hpp"

namespace punctual::mesh {
namespace {

/// Each further plan does without the devices that the last one could not reach.
constexpr int annexing_attempts = 4;

/// Which devices can leave a running plan without cutting off one that stays.
class Dependents {
public:
    Dependents(const PlanningTask& plant, const Plan& running) {
        for (const NodePlan& part : running) {
            if (std::ranges::binary_search(plant.devices, part.node) && !part.links.empty())
                of_[part.links.front().neighbour].push_back(part.node);
        }
        for (const FlowSpec& flow : plant.flows) {
            for (const PlannedGateway& gateway : plant.gateways) add_command_path(running, gateway.address, flow);
        }
    }

    /// As much of `cell` as can go, with what has to follow it. Relays go if most of those are in the cell too.
    [[nodiscard]] std::set<Address> movers(const std::vector<Address>& cell, const std::set<Address>& barred) const {
        std::vector<std::set<Address>> groups;
        groups.reserve(cell.size());
        for (const Address device : cell) groups.push_back(with_followers(device));
        std::ranges::stable_sort(groups, {}, &std::set<Address>::size);
        std::set<Address> moved;
        for (std::set<Address>& group : groups) {
            std::erase_if(group, [&](Address device) { return moved.contains(device); });
            const auto is_near = [&](Address device) { return std::ranges::binary_search(cell, device); };
            if (2 * std::ranges::count_if(group, is_near) >= std::ssize(group) &&
                std::ranges::none_of(group, [&](Address device) { return barred.contains(device); }))
                moved.merge(group);
        }
        return moved;
    }

private:
    void add_command_path(const Plan& running, Address node, const FlowSpec& flow) {
        for (std::size_t hops = 0; hops < running.size(); ++hops) {
            const auto part = std::ranges::lower_bound(running, node, {}, &NodePlan::node);
            if (part == running.end() || part->node != node) return;
            const auto route = std::ranges::find(part->routes, flow.id, &CommandRoute::flow);
            if (route == part->routes.end()) return;
            of_[node].push_back(flow.device);
            node = route->way.next;
        }
    }

    [[nodiscard]] std::set<Address> with_followers(Address device) const {
        std::set<Address> all{device};
        for (std::vector open{device}; !open.empty();) {
            const auto followers = of_.find(open.back());
            open.pop_back();
            if (followers == of_.end()) continue;
            for (const Address follower : followers->second) {
                if (all.insert(follower).second) open.push_back(follower);
            }
        }
        return all;
    }

    std::map<Address, std::vector<Address>> of_;  ///< By relay: its children, and the valves whose commands it carries.
};

PlanningTask task_of_cell(PlanningTask task, Plan running, const PlannedGateway& gateway,
                          const std::set<Address>& movers) {
    task.gateways = {gateway};
    task.devices.assign(movers.begin(), movers.end());
    std::erase_if(task.flows, [&](const FlowSpec& flow) { return !movers.contains(flow.device); });
    std::erase_if(running, [&](const NodePlan& part) { return movers.contains(part.node); });
    return set_beside(std::move(task), std::move(running));
}

}  // namespace

PlanningTask set_beside(PlanningTask region, Plan others) {
    const auto is_other = [&](Address node) { return std::ranges::binary_search(others, node, {}, &NodePlan::node); };
    for (RadioSurvey& radio : region.survey) {
        for (HeardLink& link : radio.heard) {
            if (is_other(radio.at.node) || is_other(link.from)) link.delivery = 0;
        }
    }
    for (NodePlan& part : others) {
        region.devices.push_back(part.node);
        std::erase_if(part.links, [&](const Link& link) { return !is_other(link.neighbour); });
    }
    std::ranges::sort(region.devices);
    region.beside = std::move(others);
    return region;
}

Computed<Plan> annex_cell(const PlanningTask& plant, const PlannedGateway& gateway, const Plan& running) {
    const Dependents dependents(plant, running);
    auto [cell, work] = cell_of(plant, gateway);
    std::set<Address> unreached;
    for (int attempt = 0; attempt < annexing_attempts; ++attempt) {
        std::set<Address> movers = dependents.movers(cell, unreached);
        if (2 * movers.size() <= cell.size()) break;
        const PlanningTask task = task_of_cell(plant, running, gateway, movers);
        Computed<Plan> plan = make_plan(task);
        plan.work = work += plan.work;
        for (const NodePlan& part : plan.result) movers.erase(part.node);
        if (movers.empty() && check_plan(task, plan.result).empty()) return plan;
        if (movers.empty()) break;
        unreached.merge(movers);
    }
    return {.work = work};
}

}  // namespace punctual::mesh
