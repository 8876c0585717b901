#pragma once

#include <vector>

#include "punctual/mesh/access/slot.hpp"
#include "punctual/mesh/frame/poll.hpp"

namespace punctual::mesh {

/// Chooses which of a gateway's polled children sends next, and for how long.
///
/// Each child is polled once in its span, and again while it has messages left or has not answered. So the radio's time
/// goes to the children and the commands that need it, and a failure costs milliseconds in place of a cycle.
class Poller {
public:
    /// A poll and its answer.
    struct Exchange {
        Address child{};
        Poll poll;  ///< Without its tag.
        LinkChannel channel;
        Instant first_bit;
        Instant end;              ///< The radio can send again from then, however long the answer is.
        bool is_starved = false;  ///< The child has been passed over so often that it goes before commands.
    };

    /// When an exchange must be over.
    struct Limits {
        Instant firm = never;
        Instant for_commands = never;  ///< It does not hold for a child that is starved.
    };

    explicit Poller(const SlotClock& clock) : clock_(clock) {}

    void set_plan(const NodePlan& plan);
    [[nodiscard]] bool has_children() const { return !children_.empty(); }

    /// The best bare poll from `from` on.
    [[nodiscard]] std::optional<Exchange> choose(Instant from, Limits limits) const;
    /// The best poll that can ride in this timed frame.
    [[nodiscard]] std::optional<Exchange> choose_rider(const Transmission& carrier, Poll::Form form,
                                                       Limits limits) const;
    /// The poll counts as failed until its answer comes.
    void on_sent(const Exchange& exchange);
    /// Whether the frame is the answer to the last poll, which ends that exchange.
    bool on_frame(const Reception& reception, Leftover left);
    /// The end of the exchange that is under way, or a time that has passed.
    [[nodiscard]] Instant busy_until() const { return busy_until_; }

private:
    struct Child {
        Address address{};
        TickSpan span;
        std::vector<FarWindow> windows;  ///< Those in its span.
        ByChannel<float> failure{};      ///< Of recent polls.
        Instant polled_at = Instant::min();
        Instant answered_at = Instant::min();
        int unanswered = 0;  ///< Polls in a row.
        int tries = 0;       ///< Of those, in the span of the last.
        Leftover left = Leftover::none;
    };
    struct Offer {
        double worth = 0;
        Exchange exchange;
    };

    /// The first bit of the first poll that the child's span at this instant allows.
    [[nodiscard]] Instant span_start(const Child& child, Instant within) const;
    /// Of a poll, where the first in a span has 1.
    [[nodiscard]] double need(const Child& child, Instant first_bit) const;
    /// `body_bytes` is of the frame that has the poll.
    [[nodiscard]] Offer offer(const Child& child, const FarWindow& window, Instant first_bit, Poll::Form form,
                              std::size_t body_bytes, Limits limits) const;

    const SlotClock& clock_;
    std::vector<Child> children_;
    Address awaited_ = broadcast;
    Instant busy_until_ = Instant::min();
};

}  // namespace punctual::mesh
