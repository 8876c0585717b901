#include <algorithm>

#include "punctual/mesh/scheduler/scheduler.hpp"

namespace punctual::mesh {
namespace {

/// A gateway can't be left out, and its fault names no device. Halving reaches a sound plan in few rounds, and the
/// nearer devices don't need the farther ones.
std::set<Address> all_but_the_nearer_half(const PlanningTask& region, const Plan& plan) {
    std::vector<Address> devices = region.devices;
    std::ranges::stable_sort(devices, {}, [&](Address device) {
        const auto part = std::ranges::lower_bound(plan, device, {}, &NodePlan::node);
        const bool is_planned = part != plan.end() && part->node == device && !part->links.empty();
        return std::pair(!is_planned, is_planned ? part->links.front().hops : 0);
    });
    return {devices.begin() + std::ssize(devices) / 2, devices.end()};
}

}  // namespace

Computed<Plan> plan_sound_part(PlanningTask region, const std::function<Computed<Plan>(const PlanningTask&)>& planner) {
    for (Duration all_work{};;) {
        auto [plan, work] = planner(region);
        all_work += work;
        std::set<Address> left_out = unsound_nodes(region, plan);
        if (left_out.empty()) return {std::move(plan), all_work};
        if (region.devices.empty()) return {.work = all_work};
        const auto is_left_out = [&](Address device) { return left_out.contains(device); };
        if (std::ranges::none_of(region.devices, is_left_out)) left_out = all_but_the_nearer_half(region, plan);
        std::erase_if(region.devices, is_left_out);
        std::erase_if(region.flows, [&](const FlowSpec& flow) { return is_left_out(flow.device); });
    }
}

}  // namespace punctual::mesh
