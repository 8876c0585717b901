#pragma once

#include <utility>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/wire/peer_clock.hpp"

namespace punctual::control {

/// What one gateway's wire adds to the age of every reading: the time on the way, and the gateway's doubt about this
/// controller's clock, which grows with the delay the other way. Pulses take the same wire, and so measure both.
class WireLag {
public:
    void on_pulse(Instant now, const ClockBeat& beat) {
        if (!beat.echo) return;
        gateways_view_.on_beat(beat.echo->received_at, {.sent_at = beat.echo->sent_at});
        if (now >= span_began_ + span) {
            span_began_ = now;
            before_ = std::exchange(least_, Duration::max());
        }
        least_ = std::min(least_, now - gateways_view_.earliest_there(beat.sent_at) - clock_allowance);
    }
    /// The least over a whole `span` or more, so pulses that have waited out a pause of the controller don't raise it.
    [[nodiscard]] Duration least() const { return std::min(before_, least_); }

private:
    static constexpr Duration span = 500ms;
    /// The view may rest on a beat that is 5 s old, and both clocks drift.
    static constexpr Duration clock_allowance = 2 * drift_over(5s);

    PeerClock gateways_view_{0};
    Instant span_began_ = long_ago;
    Duration least_{};
    Duration before_{};
};

}  // namespace punctual::control
