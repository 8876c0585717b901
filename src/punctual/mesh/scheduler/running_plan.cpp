#include "punctual/mesh/scheduler/running_plan.hpp"

#include <algorithm>

namespace punctual::mesh::scheduler {
namespace {

/// Of a window in a running plan, whose flows are not known: its frame, and the chance of one in a cycle.
constexpr int usual_bits = 100;
constexpr float usual_window_use = 0.1F;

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

/// A plan gives a link windows in step with its load, so all windows for one purpose are about equally busy.
void avoid_slots(Draft& draft, const Plan& beside) {
    const RunningPlan running(beside, draft.model);
    const auto avoid = [&](const DraftSlot& slot, Exchange exchange) {
        std::tie(exchange.from, exchange.to) = std::pair(slot.from, slot.to);
        draft.collisions.add(exchange, slot.start, slot.channels.front().channel);
    };
    const auto& fitted = draft.fitted.collisions;
    for (const RadioIndex node : draft.model.all()) {
        const NodePlan& part = running.part(node);
        for (const Link& link : part.links) {
            const std::optional<RadioIndex> neighbour = draft.model.find(link.neighbour);
            if (!neighbour) continue;
            const DraftLink ends{node, *neighbour, link.use};
            for (const Appointment& slot : link.appointments) {
                avoid(running.slot(ends, slot), {.frame_ticks = draft.sizes.frame(draft.sizes.bits_in(slot.length)),
                                                 .use = 1,
                                                 .weight = static_cast<float>(2 * fitted.appointment_weight)});
            }
            const auto takes_it = [&](const CommandRoute& route) { return route.way.next == link.neighbour; };
            const bool commands = link.use == Link::Use::down && std::ranges::any_of(part.routes, takes_it);
            if (!commands && link.use != Link::Use::parent) continue;
            for (const FarWindow& window : link.windows) {
                avoid(running.slot(ends, window), {.direction = ends.direction(),
                                                   .frame_ticks = draft.sizes.frame(usual_bits),
                                                   .use = usual_window_use,
                                                   .weight = static_cast<float>(commands ? fitted.command_weight : 1)});
            }
        }
    }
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
