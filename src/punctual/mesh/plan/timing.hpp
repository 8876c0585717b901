#pragma once

#include <cstdint>

#include "punctual/mesh/plan/network_time.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual::mesh {

/// A place in the cycle, or a length of time, in units of `Timing::tick`. Cycle 0 starts at network time 0.
using Tick = std::uint16_t;
inline constexpr Tick cycle_ticks = 330;

/// The durations that a plan is made of. They follow from the hardware, so every node derives the same.
///
/// A slot is one frame and its acknowledgement:
///
///     start
///     | turn | guard | frame ........ | turn | acknowledgement |
///            | receive window |
///
/// The sender aims its first bit at the middle of the receive window, which is two guards long. A slot that runs late
/// takes some of the next one's guard.
struct Timing {
    explicit Timing(const Hardware& hardware);

    Duration tick;        ///< 100 us at 250 kbit/s.
    Duration turn;        ///< Between receiving and sending, or to another channel.
    Duration interframe;  ///< From the end of a radio's frame, or of its acknowledgement, to its next frame.
    Duration guard;       ///< The most that two neighbours' network times may differ.
    std::chrono::nanoseconds byte;

    [[nodiscard]] Duration cycle() const { return cycle_ticks * tick; }
    [[nodiscard]] Duration frame_time(std::size_t body_bytes) const;
    /// An empty body stands for the 5-byte form.
    [[nodiscard]] Duration ack_time(std::size_t body_bytes) const;

    /// From the cycle's start, for a slot that starts at this tick.
    [[nodiscard]] Duration window_opens(Tick start) const { return start * tick + turn; }
    [[nodiscard]] Duration first_bit(Tick start) const { return window_opens(start) + guard; }
    [[nodiscard]] Duration window_length() const { return 2 * guard; }
    /// What a receive window takes of its radio when nothing comes.
    [[nodiscard]] Tick window_ticks() const { return ticks_for(turn + window_length()); }

    [[nodiscard]] Tick slot_ticks(std::size_t body_bytes, std::size_t ack_body_bytes = 0) const;
    /// The longest body that fits a slot of this length, up to `max_body_bytes`.
    [[nodiscard]] std::size_t body_bytes_in(Tick length, std::size_t ack_body_bytes = 0) const;
    /// Rounded up.
    [[nodiscard]] Tick ticks_for(Duration duration) const;

private:
    [[nodiscard]] Duration slot_time(std::size_t body_bytes, std::size_t ack_body_bytes) const;
};

}  // namespace punctual::mesh
