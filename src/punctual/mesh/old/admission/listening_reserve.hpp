#pragma once

#include <span>

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/old/link/queue.hpp"

namespace punctual::mesh::old {

/// Keeps a node on a valve's path listening, since a command can't overtake readings at a radio that is busy with them.
/// Readings that rank below the commands may have only part of its time. It pauses between its own frames of them, and
/// pushes back on their sources. journal/grants.md has the measurements.
class ListeningReserve {
public:
    /// Any message that is queued or ends here.
    void on_message(Instant now, const Message& message);
    /// A frame that goes up has taken this long to receive.
    void on_received(Instant now, Duration time) { occupied_ms_.add(now, to_ms(time)); }
    /// Or to try, whatever came of it.
    void on_sent(Instant now, Duration time);

    /// No frame of these messages goes up before this.
    [[nodiscard]] Instant paused_until(Instant now, std::span<const Queued> queue) const;
    /// By what share of its time the node is over its limit.
    [[nodiscard]] double excess(Instant now) const;
    /// Whether commands with little time are passing.
    [[nodiscard]] bool is_hurried(Instant now) const { return now <= hurried_until_; }
    /// That of most readings here.
    [[nodiscard]] std::uint8_t readings_priority() const {
        return static_cast<std::uint8_t>(std::lround(readings_priority_));
    }

private:
    FadingRate occupied_ms_{250ms};
    Instant commands_until_ = Instant::min();
    std::uint8_t priority_ = lowest_priority;  ///< Of the commands.
    double readings_priority_ = 0;             ///< The mean of the last few dozen.
    Instant hurried_until_ = Instant::min();   ///< Commands with little time are passing.
    Instant sent_at_;
    Duration sent_for_{};
};

}  // namespace punctual::mesh::old
