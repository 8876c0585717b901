#pragma once

#include <vector>

#include "punctual/mesh/old/access/cycle_clock.hpp"
#include "punctual/mesh/old/link/neighbours.hpp"

namespace punctual::mesh::old {

/// Which of its own appointments a node gives up for a frame.
enum class Waived : std::uint8_t { none, dispensable, all };

/// When a node's radios are spoken for, and so when it may contend. A node with no appointments, whose neighbours have
/// none, always may.
class Calendar {
public:
    /// A time at which both ends are free.
    struct Opening {
        Instant at;
        std::size_t body_bytes = max_body_bytes;  ///< The longest frame body that fits from then on.
        bool bounded = false;                     ///< An appointment may end it, so there is no time to back off in.
        Duration spare{};                         ///< By how much later the frame that was asked about could begin.
    };

    /// One radio's part.
    struct Page {
        Ticks sends = 0;
        Ticks departures = 0;  ///< The first ticks of those sends that are to last.
        Ticks receives = 0;
        /// The parts of those two that frames seldom fill. A try by contention there spoils nothing, and seldom fails.
        Ticks idle_sends = 0;
        Ticks idle_receives = 0;
        Ticks dispensable = 0;  ///< At a gateway, those of `receives` whose loss would cost least just now.
        std::array<Ticks, channel_count> on_channel{};  ///< When each is an appointment's first channel.
        Instant done_until = Instant::min();            ///< The appointment that lasts until then is over early.
    };

    Calendar(const Hardware& hardware, std::size_t radios) : clock_(hardware), pages_(radios) {}

    CycleClock& clock() { return clock_; }
    [[nodiscard]] const CycleClock& clock() const { return clock_; }
    Page& page(std::size_t radio) { return pages_[radio]; }
    [[nodiscard]] Ticks busy(std::size_t radio) const { return pages_[radio].sends | pages_[radio].receives; }
    [[nodiscard]] Ticks usually_busy(std::size_t radio) const {
        const Page& page = pages_[radio];
        return (page.sends & ~page.idle_sends) | (page.receives & ~page.idle_receives);
    }
    /// When a gateway's other radios receive on this channel.
    [[nodiscard]] Ticks used_by_others(std::size_t radio, Channel channel) const;

    /// When a message that came then could first leave by appointment, or `never`.
    [[nodiscard]] Instant departure_after(Instant at) const;

    /// The end of the appointments in which a device is receiving, or is about to.
    [[nodiscard]] Instant receives_until(Instant now) const;

    /// The first from `now` on for a frame of this size. If the two have none in common, it is the sender's own.
    [[nodiscard]] Opening opening(Instant now, std::size_t radio, const Neighbour* to, std::size_t body_bytes,
                                  Waived waived = Waived::none) const;
    /// How many such frames a cycle has room for, with a device and its neighbour both free as far as it knows.
    [[nodiscard]] int room_for(Instant now, const Neighbour& to, std::size_t body_bytes) const;

private:
    /// When a try to this neighbour would find it in an appointment, by its last word.
    [[nodiscard]] Ticks closed_at(Instant now, const Neighbour& to) const;

    CycleClock clock_;
    std::vector<Page> pages_;
};

}  // namespace punctual::mesh::old
