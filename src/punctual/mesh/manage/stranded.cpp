#include "punctual/mesh/manage/stranded.hpp"

#include <set>

#include "punctual/mesh/manage/plan_codec.hpp"

namespace punctual::mesh {
namespace {

/// Of a try in a link's best slot. A flow on a link of about 0.75 was marked in one run of six. A higher figure would
/// keep more gateways from leaving.
constexpr float least_sound_success = 0.8F;

bool is_sound(Address device, const Buffer& bytes, const Hardware& hardware) {
    const std::optional<NodePlan> plan = decode_plan(bytes, device, most_radios, hardware);
    if (!plan || plan->links.empty()) return false;
    float best = 0;
    for (const FarWindow& window : plan->links.front().windows) best = std::max(best, window.channel.success);
    for (const Appointment& slot : plan->links.front().appointments) {
        for (const LinkChannel& channel : slot.channels) best = std::max(best, channel.success);
    }
    return best >= least_sound_success;
}

}  // namespace

std::vector<Address> stranded_by(Instant now, const Round& round, const PlantView& view) {
    if (!view.lists.changing || round.absent || round.redrawn.empty()) return {};
    std::map<Address, std::optional<Address>> sound_parents;
    for (const Round::Job& job : round.jobs) {
        if (std::ranges::count(job.region.members.gateways, view.lists.changing, &PlannedGateway::address) > 0)
            return {};
        for (const EncodedPlan& plan : job.plans.value_or(std::vector<EncodedPlan>())) {
            if (plan.parent && is_sound(plan.node, plan.bytes, view.hardware)) sound_parents[plan.node] = plan.parent;
        }
    }
    const auto next_parent = [&](Address node) { return sound_parents[node]; };
    const auto present_parent = [&](Address node) {
        const Part* part = view.deployment.find(node);
        return part != nullptr && part->parent && is_sound(node, part->assignment.plan, view.hardware) ? part->parent
                                                                                                       : std::nullopt;
    };
    std::set<Address> stranded;
    for (const FlowSpec& flow : view.lists.flows) {
        const std::vector<Address> way = view.way_in_force(now, flow.device);
        if (way.empty() || way.back() != view.lists.changing) continue;
        const std::vector<Address> next_way = ancestors(flow.device, next_parent);
        // A way that is poor already may stay so.
        const bool was_sound = ancestors(flow.device, present_parent) == way;
        if (was_sound && (next_way.empty() || !view.is_ready(next_way.back()))) stranded.insert(flow.device);
    }
    return {stranded.begin(), stranded.end()};
}

}  // namespace punctual::mesh
