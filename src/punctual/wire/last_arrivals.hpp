#pragma once

#include <functional>
#include <vector>

#include "punctual/wire/core_fields.hpp"

// How a client that has just started learns each flow's last value. No time of day is involved, so no step of one
// changes an age. See journal/modbus-maps.md.
namespace punctual::wire {

/// The last reading or receipt of one flow that a gateway knows of.
struct LastArrival {
    FlowId flow{};
    Serial serial = 0;
    Payload payload;
    /// As in `Arrival`. For a copy it is an estimate, which is good only for putting arrivals in order.
    Instant sent_after;
    bool is_copy = false;  ///< Another gateway heard it, and had this one store it.

    /// Whether to keep this in place of `other`, which is of the same flow.
    [[nodiscard]] bool supersedes(const LastArrival& other) const;
    static auto fields(auto& self) {
        return std::tie(self.flow, self.serial, self.payload, self.payload.label, self.sent_after, self.is_copy);
    }
};

/// The longest that a message takes from its sending to a second gateway's disk.
inline constexpr Duration longest_way_to_a_copy = 7s;

struct LastArrivalsWanted {
    Instant asked_at;  ///< On the client's clock.
    static auto fields(auto& self) { return std::tie(self.asked_at); }
};

/// Its other instants are on the gateway's clock, until the client's controller has converted them.
struct LastArrivals {
    Instant asked_at;  ///< As in the request.
    Instant answered_at;
    Instant started;  ///< The gateway knows nothing of what it stored before.
    std::vector<LastArrival> arrivals;
    static auto fields(auto& self) { return std::tie(self.asked_at, self.answered_at, self.started, self.arrivals); }
};

using OnLastArrivals = std::function<void(Address gateway, const LastArrivals&)>;

}  // namespace punctual::wire
