#include "punctual/mesh/scheduler/polls.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::mesh::scheduler {
namespace {

/// A relay of commands opens no window on a poll's channel that fails more.
constexpr float most_poll_failure = 0.25F;
/// A link with fewer commands in a cycle has too few frames for polls to ride in.
constexpr double least_carrier_commands = 0.05;
/// For each other phase that has the channel already, in units of a poll's failure.
constexpr double repeated_phase_cost = 0.1;
/// Appointments don't fill a relay's time without holes.
constexpr double appointments_slack = 1.4;

int whole_polls(double ticks) { return static_cast<int>(ticks) / poll_ticks * poll_ticks; }

int span_length(const Draft& draft, RadioIndex relay) {
    const DraftRadio& radio = draft.radios[relay];
    const SlotSizes& sizes = draft.sizes;
    const Fitted& fitted = draft.fitted;
    const int largest = std::max(radio.needs.largest_bits, SlotSizes::parcel_bits);
    double taken = sizes.window() + sizes.window_slot(largest, Direction::up) + 2 * sizes.pause() +
                   radio.window_share * fitted.tree.window_slack * cycle_ticks;
    if (radio.commands > 0) taken += fitted.tree.command_relay_share * cycle_ticks;
    for (const RadioIndex child : radio.children) {
        const DraftRadio& sender = draft.radios[child];
        if (sender.appointed_bits == 0) continue;
        const double bits = (sender.appointed_bits + fitted.appointments.packing_bits) *
                            fitted.appointments.wanted_room * appointments_slack;
        const double slots = std::ceil(bits / SlotSizes::most_bits);
        taken += slots * sizes.slot(std::max<double>(bits / slots, sender.needs.largest_bits));
    }
    return whole_polls(std::min(std::max(cycle_ticks - taken, fitted.polls.least_span), fitted.polls.most_span));
}

DraftSlot polled_slot(const Draft& draft, RadioIndex child, TickSpan span) {
    const int full_slot = draft.sizes.slot(SlotSizes::most_bits);
    return {.from = child,
            .to = draft.radios[child].way_up->to,
            .start = in_cycle(span.start + span.length - full_slot),
            .length = full_slot,
            .early = span.length - full_slot};
}

/// The ticks of a span at which a poll leaves time for an answer.
std::vector<int> poll_starts(const Draft& draft, TickSpan span) {
    std::vector<int> starts;
    for (int tick = 0; tick + poll_ticks + draft.sizes.slot(SlotSizes::parcel_bits) <= span.length; tick += poll_ticks)
        starts.push_back(in_cycle(span.start + tick));
    return starts;
}

/// Each phase that has no channel yet takes the best for these children, of one gateway, that are polled in it.
void enter_spans(Draft& draft, RadioIndex gateway, std::vector<DraftSlot> slots) {
    std::array<PerChannel, poll_phases> costs{};
    CollisionCosts collisions;
    for (const DraftSlot& slot : slots) {
        const PerChannel failures = draft.model.failures(slot.from, gateway);
        draft.collisions.assess(draft.appointment_exchange(slot), collisions);
        const std::vector<int> starts = poll_starts(draft, span_of(slot));
        for (const int start : starts) {
            for (const ChannelIndex channel : draft.model.band())
                costs.at(poll_phase(start))[channel] +=
                    (failures[channel] + collisions.total[in_cycle(start + poll_ticks)][channel]) /
                    static_cast<float>(starts.size());
        }
    }
    auto& channels = draft.radios[gateway].poll_channels;
    for (std::size_t phase = 0; phase < channels.size(); ++phase) {
        if (channels[phase]) continue;
        for (float& cost : costs[phase]) cost += 1e-3F * static_cast<float>(draft.random.uniform());
        channels[phase] = std::ranges::min(draft.model.band(), {}, [&](ChannelIndex channel) {
            return costs[phase][channel] +
                   repeated_phase_cost * static_cast<double>(std::ranges::count(channels, channel));
        });
    }
    for (DraftSlot& slot : slots) {
        int phase = -1;
        for (const int start : poll_starts(draft, span_of(slot))) {
            if (std::exchange(phase, poll_phase(start)) != poll_phase(start))
                slot.channels.push_back({channels.at(phase).value()});
        }
        draft.add_appointment(*draft.radios[slot.from].way_up, slot);
    }
}

}  // namespace

void place_spans(Draft& draft, RadioIndex gateway) {
    std::vector<RadioIndex> children = draft.radios[gateway].children;
    std::erase_if(children, [&](RadioIndex child) { return draft.radios[child].appointed_bits == 0; });
    // An exchange's overhead takes about as long as half a frame.
    const auto time_of = [&](RadioIndex child) {
        return draft.radios[child].appointed_bits + SlotSizes::most_bits / 2.0;
    };
    double total = 0;
    for (const RadioIndex child : children) total += time_of(child);

    // Each child has a share of the cycle by its load, and its span lies evenly round that.
    std::vector<DraftSlot> slots;
    double before = draft.random.below(cycle_ticks);
    for (const RadioIndex child : children) {
        const double share = time_of(child) / total * cycle_ticks;
        const int length = span_length(draft, child);
        slots.push_back(polled_slot(draft, child, {whole_polls(cycle_ticks + before + (share - length) / 2), length}));
        before += share;
    }
    enter_spans(draft, gateway, std::move(slots));
}

void add_span(Draft& draft, RadioIndex child) {
    const PerTick<int> runs = draft.radios[child].calendar.free_runs();
    const int wanted = span_length(draft, child);
    TickSpan best;
    for (int start = 0; start < cycle_ticks; start += poll_ticks) {
        if (const int length = std::min(whole_polls(runs[start]), wanted); length > best.length) best = {start, length};
    }
    if (best.length >= poll_ticks + draft.sizes.slot(SlotSizes::most_bits))
        enter_spans(draft, draft.radios[child].way_up->to, {polled_slot(draft, child, best)});
}

void place_poll_windows(Draft& draft, DraftLink& link) {
    if (!draft.radios[link.from].polls()) return;
    const DraftRadio& far = draft.radios[link.to];
    const auto& channels = draft.radios[link.from].poll_channels;
    const int needed = draft.sizes.slot(link.messages > 0 ? link.needs.urgent_bits : 0) + draft.sizes.pause();
    const auto open = [&](int start, int room) {
        const ChannelIndex channel = channels.at(poll_phase(start)).value();
        const int length = std::min(room, draft.sizes.slot(SlotSizes::most_bits));
        const bool is_free =
            (far.calendar.window_channels(Direction::down, draft.sizes.window())[start] & channel_bit(channel)) != 0;
        if (is_free && std::ranges::count(link.windows, start, &DraftSlot::start) == 0)
            draft.add_window(link, {link.from, link.to, start, length, length, {{channel}}});
    };

    // A patch keeps the windows that a link has.
    if (link.windows.empty() && link.messages > least_carrier_commands) {
        const PerTick<int> room = far.calendar.ticks_until_appointment();
        const PerChannel failures = draft.model.failures(link.from, link.to);
        for (int start = 0; start < cycle_ticks; start += poll_ticks) {
            const std::optional<ChannelIndex> channel = channels.at(poll_phase(start));
            if (channel && failures[*channel] <= most_poll_failure && room[start] >= needed) open(start, room[start]);
        }
    }
    if (far.way_up->to == link.from && far.is_appointed()) {
        const TickSpan span = span_of(far.way_up->appointments.front());
        for (const int start : poll_starts(draft, span)) open(start, span.length - in_cycle(start - span.start));
    }
    draft.work.add(cycle_ticks / poll_ticks, 2us);
}

}  // namespace punctual::mesh::scheduler
