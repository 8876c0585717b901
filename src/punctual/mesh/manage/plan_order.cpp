#include "punctual/mesh/manage/plan_order.hpp"

#include <algorithm>

#include "punctual/mesh/manage/plan_codec.hpp"

namespace punctual::mesh {
namespace {

/// For unpacking a node's survey, and checking and packing its plan.
constexpr Duration work_for_a_node = 50us;

PlanningTask to_task(const PlanOrder& order, const Hardware& hardware) {
    return {hardware, order.members.gateways, order.members.devices, order.flows, from_reports(order.survey, hardware)};
}

Computed<Plan> extend(const PlanningTask& task, const std::vector<EncodedPlan>& encoded) {
    Plan running;
    for (const EncodedPlan& part : encoded) {
        std::optional<NodePlan> plan = decode_plan(part.bytes, part.node, most_radios, task.hardware);
        if (!plan) return make_plan(task);
        running.push_back(std::move(*plan));
    }
    std::vector<Address> newcomers;
    std::ranges::copy_if(task.devices, std::back_inserter(newcomers), [&](Address device) {
        return !std::ranges::binary_search(running, device, {}, &NodePlan::node);
    });
    return extend_plan(task, running, newcomers);
}

}  // namespace

std::vector<Address> Members::nodes() const {
    std::vector<Address> all = devices;
    for (const PlannedGateway& gateway : gateways)
        all.insert(std::ranges::lower_bound(all, gateway.address), gateway.address);
    return all;
}

Computed<std::vector<Members>> divide(const PlanOrder& plant, const Hardware& hardware) {
    const auto [tasks, work] = divide(to_task(plant, hardware));
    Computed<std::vector<Members>> regions{.work = work + work_for_a_node * std::ssize(plant.survey)};
    for (const PlanningTask& task : tasks) regions.result.push_back({task.gateways, task.devices});
    return regions;
}

Computed<std::vector<EncodedPlan>> fulfil(const PlanOrder& order, const Hardware& hardware) {
    const PlanningTask task = to_task(order, hardware);
    const auto [plan, work] = order.running.empty() ? make_plan(task) : extend(task, order.running);
    Computed<std::vector<EncodedPlan>> parts{.work = work + work_for_a_node * std::ssize(order.survey)};
    if (!check_plan(task, plan).empty()) return parts;
    for (const NodePlan& node : plan) {
        const bool is_device = std::ranges::binary_search(task.devices, node.node);
        parts.result.push_back({node.node, is_device ? std::optional(node.links.at(0).neighbour) : std::nullopt,
                                encode_plan(node, Timing(hardware))});
    }
    return parts;
}

}  // namespace punctual::mesh
