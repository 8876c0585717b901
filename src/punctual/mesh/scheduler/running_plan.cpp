#include "punctual/mesh/scheduler/running_plan.hpp"

#include <algorithm>

namespace punctual::mesh::scheduler {
namespace {

DraftSlot::Choice to_choice(const LinkChannel& channel) {
    return {.channel = static_cast<ChannelIndex>(channel.channel - first_channel), .running = channel};
}

}  // namespace

RunningPlan::RunningPlan(const Plan& plan, const LinkModel& model) : model_(model), parts_(model.size()) {
    for (const NodePlan& part : plan) {
        if (const auto node = model.find(part.node)) parts_[*node] = &part;
    }
}

std::optional<RadioIndex> RunningPlan::parent(RadioIndex node) const {
    if (model_[node].gateway || part(node).links.empty()) return std::nullopt;
    return model_.find(part(node).links.front().neighbour);
}

const Link* RunningPlan::find(const DraftLink& link) const {
    const std::vector<Link>& links = part(link.from).links;
    const auto found = std::ranges::find_if(
        links, [&](const Link& one) { return one.neighbour == model_[link.to].id.node && one.use == link.use; });
    return found != links.end() ? &*found : nullptr;
}

RadioIndex RunningPlan::radio(RadioIndex node, std::uint8_t place) const {
    return node + std::min<RadioIndex>(place, model_[node].node_radios - 1);
}

DraftSlot RunningPlan::slot(const DraftLink& link, const Appointment& appointment) const {
    DraftSlot slot{link.from, radio(link.to, appointment.far_radio), appointment.start, appointment.length};
    slot.early = appointment.early;
    std::ranges::transform(appointment.channels, std::back_inserter(slot.channels), to_choice);
    return slot;
}

DraftSlot RunningPlan::slot(const DraftLink& link, const FarWindow& window) const {
    return {.from = radio(link.from, window.radio),
            .to = radio(link.to, window.far_radio),
            .start = window.start,
            .length = window.clear_length,
            .longest = window.longest,
            .channels = {to_choice(window.channel)}};
}

bool is_lost(const LinkModel& model, RadioIndex one, RadioIndex other) {
    constexpr float most_lost_delivery = 0.15F;
    return model.path(one, other).delivery <= most_lost_delivery;
}

bool is_dependable(const LinkModel& model, RadioIndex device, RadioIndex node, float most_failure) {
    return std::ranges::any_of(model.radios_of(node), [&](RadioIndex radio) {
        const std::optional<LinkQuality> quality = model.quality(device, radio);
        return quality && quality->window_failure <= most_failure;
    });
}

}  // namespace punctual::mesh::scheduler
