#include "punctual/mesh/access/receive_schedule.hpp"

namespace punctual::mesh {

void ReceiveSchedule::set_plan(const NodePlan& plan) {
    windows_ = plan.windows;
    const std::vector<Incoming> before = std::exchange(incoming_, {});
    for (const IncomingAppointment& appointment : plan.incoming) {
        if (appointment.is_polled()) continue;
        const auto kept = std::ranges::find(before, appointment, &Incoming::plan);
        incoming_.push_back(kept != before.end() ? *kept : Incoming{appointment});
    }
    reload();
}

void ReceiveSchedule::reload() {
    stale_.set();
    for (Incoming& incoming : incoming_) incoming.review_at = Instant::min();
    review_at_ = Instant::min();
}

void ReceiveSchedule::stop() {
    for (std::size_t radio = 0; radio < radios_.count(); ++radio) radios_[radio].load_windows({});
    reload();
}

const IncomingAppointment* ReceiveSchedule::on_frame(std::size_t radio, const Reception& reception,
                                                     std::uint8_t next_channel) {
    const Duration tolerance = clock_.timing.window_length();
    for (Incoming& incoming : incoming_) {
        if (incoming.plan.child != reception.frame.source || incoming.plan.radio != radio) continue;
        const SlotClock::Turn turn = clock_.next(incoming.plan.start, reception.started_at - tolerance);
        if (turn.first_bit > reception.started_at + tolerance) continue;
        incoming.agreed.agree(turn.cycle, next_channel);
        review_at_ = incoming.review_at = Instant::min();
        return &incoming.plan;
    }
    return nullptr;
}

void ReceiveSchedule::review(Instant now, Incoming& incoming) {
    const IncomingAppointment& plan = incoming.plan;
    const Cycle cycle = clock_.next(plan.start, now - clock_.timing.guard).cycle;
    const std::uint8_t channel = incoming.agreed.channel(cycle, plan.channels.size());
    if (std::exchange(incoming.loaded, channel) != channel) stale_.set(plan.radio);
    // Half a cycle on, the slot's frame has been told even to a late host, and the next slot is still far off.
    const Cycle last_unchanged = std::max(cycle, incoming.agreed.last_crossing() + cycles_before_search);
    incoming.review_at = plan.channels.size() > 1
                             ? clock_.turn(plan.start, last_unchanged).first_bit + clock_.timing.cycle() / 2
                             : never;
}

void ReceiveSchedule::run(Instant now) {
    if (now < review_at_) return;
    review_at_ = never;
    for (Incoming& incoming : incoming_) {
        if (now >= incoming.review_at) review(now, incoming);
        review_at_ = std::min(review_at_, incoming.review_at);
    }
    for (std::size_t radio = 0; radio < radios_.count(); ++radio) {
        if (stale_[radio]) load(now, radio);
    }
    stale_.reset();
}

void ReceiveSchedule::load(Instant now, std::size_t radio) {
    const Timing& timing = clock_.timing;
    const double rate = clock_.mapping.rate;
    WindowTable table{.from = clock_.start_of(clock_.cycle_at(now) - 1),
                      .period = std::chrono::round<std::chrono::nanoseconds>(timing.cycle() / rate)};
    const auto add = [&](Tick start, Channel channel) {
        if (table.windows.size() == most_repeating_windows) return;
        const Duration offset = scaled(timing.window_opens(start) % timing.cycle(), 1 / rate);
        table.windows.push_back({channel, offset, timing.window_length()});
    };
    for (const Incoming& incoming : incoming_) {
        if (incoming.plan.radio == radio) add(incoming.plan.start, incoming.plan.channels[incoming.loaded]);
    }
    for (const Window& window : windows_) {
        if (window.radio == radio) add(window.start, window.channel);
    }
    std::ranges::stable_sort(table.windows, {}, &WindowTable::Window::offset);
    radios_[radio].load_windows(table);
}

}  // namespace punctual::mesh
