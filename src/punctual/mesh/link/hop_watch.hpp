#pragma once

#include <map>
#include <optional>

#include "punctual/mesh/frame/message.hpp"
#include "punctual/mesh/link/suspicion.hpp"
#include "punctual/mesh/plan/plan_runner.hpp"

namespace punctual::mesh {

/// Finds out whether this node's own hop has gone bad, and says so on the messages that pass.
///
/// A slow flow's misses would take many seconds to tell a bad path from bad luck. The node sees every try and every
/// damaged frame, and can have as many more as it needs by probing. It does not know what each flow can bear, so it
/// only warns: the controller marks a flow that has both a warning and a miss.
class HopWatch {
public:
    /// Down towards one flow's valve, or with no flow, up. A hop is all the links that the node has for it.
    using Hop = std::optional<FlowId>;

    enum class Outcome : std::uint8_t {
        arrived,
        barely_arrived,  ///< It did, but the hop has no link whose signal is safe from the next fade.
        unanswered,
        unanswered_in_turns,  ///< The link has two channels in use, and needs only one.
        unanswered_in_slot,   ///< A plan keeps rivals away, so this says more of the link.
        channel_busy,
    };

    HopWatch(Instant now, Address self) : self_(self), probed_at_(now), paid_until_(now) {}

    void on_try(Instant now, Hop hop, Outcome outcome);
    void on_probe(Instant now, Hop hop, Outcome outcome);
    /// A frame or an acknowledgement for this node has passed or failed its tag. Its sender can't tell which.
    void on_tag(Instant now, bool passed);
    /// A message has run out of time here, after tries that failed.
    void on_loss(const Message& message);
    /// A try up has gone unanswered, with one of this node's readings that has time for few.
    void doubt_way_up(Instant now) {
        up_.add(now, 0);
        up_.raise();
    }
    [[nodiscard]] bool warns_of_way_up(Instant now) const { return up_.holds(now); }
    void forget_way_up() { up_ = {}; }
    /// The way up has changed. A warning stands, but a few good probes end it.
    void retry_way_up(Instant now) {
        up_.lower();
        paid_until_ = now;
    }
    /// Stamps a message whose journey ends here. A warning on a command goes back up on its valve's receipts and
    /// proofs.
    Message on_delivery(Instant now, Message message);

    /// Adds this node's warning to a message that it sends, if it has one and the message has none.
    void stamp(Instant now, Message& message) const;

    [[nodiscard]] Instant probe_due(Instant now) const { return next_probe(now).first; }
    /// The hop to try with an empty frame, when that is due.
    Hop take_probe(Instant now);
    [[nodiscard]] CleanRun clean_run() const { return clean_run_; }

private:
    struct WayDown {
        Suspicion suspicion;
        Instant until;  ///< Commands that take other ways are no concern of this node's.
    };
    struct Echo {
        Address weak_hop{};
        Instant until;
    };

    [[nodiscard]] std::pair<Instant, Hop> next_probe(Instant now) const;

    Address self_;
    CleanRun clean_run_;
    Suspicion damage_;
    Suspicion up_;
    std::map<FlowId, WayDown> down_;  ///< Only those that are not clear.
    std::map<FlowId, Echo> echoes_;   ///< One for each of this device's valves at most.
    double busy_share_ = 0;           ///< Of recent tries, those that found the channel busy.
    Instant probed_at_;
    Instant paid_until_;  ///< When the probes so far would have been sent, at the rate that is allowed for good.
};

}  // namespace punctual::mesh
