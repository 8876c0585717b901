#pragma once

#include "punctual/mesh/access/slot.hpp"
#include "punctual/mesh/frame/poll.hpp"

namespace punctual::mesh {

/// Counts the ticks at which polls may begin, from network time 0.
inline std::int64_t poll_turn(const SlotClock& clock, Instant first_bit) {
    return clock.network_time(first_bit) / (poll_ticks * clock.timing.tick);
}

/// From the first bit of a frame that has a poll, and so long a body, to that of the answer.
Duration answer_delay(const Timing& timing, Poll::Form form, std::size_t body_bytes);

/// A polled device's end of its appointment. It turns each poll into a slot, and notices spans that pass without one.
class PolledSpan {
public:
    struct Unpolled {
        SlotClock::Turn turn;
        bool is_failure = false;  ///< A busy gateway may pass a child over once, but not twice in a row.
    };

    explicit PolledSpan(const SlotClock& clock) : clock_(clock) {}

    /// `parent` is the device's link to its parent, if that has appointments.
    void set_link(const LinkState* parent);
    /// The time or the plan is gone.
    void stop();
    [[nodiscard]] bool is_polled() const { return link_ != nullptr; }

    /// The appointment's turn whose span the frame came in, if the frame is the parent's and on one of its channels.
    [[nodiscard]] std::optional<SlotClock::Turn> turn_of(const Reception& reception) const;
    /// `planned` is the slot of that turn. A host that can't send before `free_from` has that much less room.
    void on_poll(const Reception& reception, const Poll& poll, Slot planned, Instant free_from);
    /// The answer that is still to be sent.
    [[nodiscard]] const std::optional<Slot>& answer() const { return answer_; }
    void on_answer_due() { answer_.reset(); }

    /// Returns the span that has just ended, if it had no poll.
    std::optional<Unpolled> run(Instant now);
    [[nodiscard]] Instant next_wakeup() const { return link_ != nullptr ? ends_at_ : never; }

private:
    [[nodiscard]] const Appointment& appointment() const { return link_->plan.appointments.front(); }
    [[nodiscard]] const LinkChannel* find(Channel channel) const;

    const SlotClock& clock_;
    const LinkState* link_ = nullptr;
    std::optional<Slot> answer_;
    std::optional<SlotClock::Turn> turn_;  ///< Whose span ends next.
    Instant ends_at_ = Instant::min();
    Cycle polled_in_ = 0;
};

}  // namespace punctual::mesh
