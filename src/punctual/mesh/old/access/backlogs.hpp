#pragma once

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/old/access/bookings.hpp"

namespace punctual::mesh::old {

/// What a gateway's radio reckons that each of its relays has waiting, from how fast their messages come and when they
/// last did. A command that can't wait for free time takes the appointment of one that can best do without it.
class Backlogs {
public:
    explicit Backlogs(const CycleClock& clock) : clock_(clock) {}

    /// A frame in an appointment has brought so many messages that are not spare.
    void on_frame(Instant now, Address relay, std::size_t messages);
    /// The appointments whose loss would leave their relays about a frameful at their next, and in any case the one
    /// that would leave least.
    [[nodiscard]] Ticks dispensable(Instant now, std::span<const Bookings::Booking> bookings) const;

private:
    struct Relay {
        Address address{};
        FadingRate messages;
        Instant heard_at;
    };

    /// In messages, if none comes from it until then.
    [[nodiscard]] double waiting(Instant at, Address relay) const;

    const CycleClock& clock_;
    std::vector<Relay> relays_;
};

}  // namespace punctual::mesh::old
