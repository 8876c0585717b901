#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

namespace punctual {

enum class Direction : std::uint8_t { up, down };

/// The longest life that the air can express. A flow with a longer deadline gets this much of it in the mesh.
inline constexpr Duration longest_life = 4s;

/// In a crowded mesh, a valve keeps a receipt this long at most, to send it with the next ones.
inline constexpr Duration longest_receipt_hold = 560ms;

/// What a controller says of a command, for the mesh.
struct Handling {
    bool promised = false;  ///< If not, it gives way to all other traffic.
    /// The valve's receipts are overdue, or it has given none lately. It is told the whole serial, and repeats them.
    bool in_doubt = true;
    bool urgent = false;   ///< Its budget has no room for receipts that wait for company.
    bool answers = false;  ///< One of the valve's last few commands has a receipt, even if others have none.
    bool cut_off = false;  ///< No majority of the gateways has just confirmed its controller's term.
};

/// What a flow asks for. Its own device knows this, as do gateways and controllers; relays don't.
struct FlowSpec {
    FlowId id{};
    Address device{};
    Direction direction = Direction::up;
    Duration period{};
    Duration min_period{};
    Duration deadline{};
    double q = 0;
    std::uint8_t priority = 2;  ///< 0 is degraded last.
    std::uint8_t payload_bytes = 5;
    std::uint16_t loop = 0;  ///< The same number for every flow of one control loop; 0 for none.

    bool operator==(const FlowSpec&) const = default;
};

inline constexpr std::int64_t window_messages = 2000;

/// The promised misses that a window may hold.
inline int miss_budget(double q) { return static_cast<int>(std::floor((1 - q) * window_messages + 1e-6)); }

inline bool may_burst(const FlowSpec& flow) { return flow.min_period < flow.period; }

/// How long a sensor's program waits after a start before its first reading, since it can't know when it sent its
/// last. A budget counts on `min_period` between readings, but only within one silence, which lasts 2 s at most.
inline Duration wait_at_start(const FlowSpec& flow) { return std::min<Duration>(flow.min_period, 2s); }

/// How long a sensor at this pace is sure to send no more than `readings`. An alarm's first may follow the one before
/// it at once.
inline Duration time_for(std::int64_t readings, const FlowSpec& flow, Duration pace) {
    return pace * (readings - (may_burst(flow) ? 1 : 0));
}

}  // namespace punctual
