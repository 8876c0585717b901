#pragma once

#include <array>
#include <utility>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/wire/peer_clock.hpp"

namespace punctual::control {

/// What one gateway's wire takes from the deadline of every reading or command: the time on the way, and the sender's
/// doubt about the receiver's clock, which grows with the delay the other way. Beats and pulses take the same wire, and
/// so measure both.
class WireLag {
public:
    void on_pulse(Instant now, const ClockBeat& beat) {
        if (!beat.echo) return;
        gateways_view_.on_beat(beat.echo->received_at, {.sent_at = beat.echo->sent_at});
        controllers_view_.on_beat(now, {.sent_at = beat.sent_at});
        if (now >= span_began_ + span) {
            span_began_ = now;
            before_ = std::exchange(least_, {Duration::max(), Duration::max()});
        }
        add(Direction::up, now - gateways_view_.earliest_there(beat.sent_at));
        add(Direction::down, beat.echo->received_at - controllers_view_.earliest_there(beat.echo->sent_at));
    }
    /// The least over a whole `span` or more, so pulses that have waited out a pause of the controller don't raise it.
    [[nodiscard]] Duration measured(Direction direction) const {
        return std::min(before_.at(number(direction)), least_.at(number(direction)));
    }
    /// The same, less all that the worst clocks could have added.
    [[nodiscard]] Duration least(Direction direction = Direction::up) const {
        return std::max(0us, measured(direction) - clock_allowance);
    }

private:
    using ByDirection = std::array<Duration, 2>;

    static constexpr Duration span = 500ms;
    /// A view may rest on a beat that is 5 s old, and both clocks drift.
    static constexpr Duration clock_allowance = 2 * drift_over(5s);

    void add(Direction direction, Duration lag) {
        Duration& least = least_.at(number(direction));
        least = std::clamp(lag, 0us, least);
    }

    PeerClock gateways_view_{0};
    PeerClock controllers_view_{0};
    Instant span_began_ = long_ago;
    ByDirection least_{};
    ByDirection before_{};
};

}  // namespace punctual::control
