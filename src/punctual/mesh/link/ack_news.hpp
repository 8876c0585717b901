#pragma once

#include <variant>

#include "punctual/mesh/forward/bound.hpp"
#include "punctual/mesh/frame/objection.hpp"
#include "punctual/mesh/link/hop_guard.hpp"

// What a long acknowledgement tells its receiver. Figures are rounded to the nearest 7%: rounding up
// would compound along a path.
namespace punctual::mesh {

/// Flows are shed from the highest rank down: see forward/shedding.hpp.
using Rank = std::uint8_t;
inline constexpr Rank last_rank = 255;

/// The wait behind readings that can't wait either.
struct Backlog {
    Duration wait{};
    std::uint8_t priority = lowest_priority;  ///< The most important that has to wait. Lower numbers go ahead.

    [[nodiscard]] Duration for_priority(std::uint8_t own) const { return own >= priority ? wait : 0us; }
    /// What is likely to be left of it after this time.
    [[nodiscard]] Backlog after(Duration time) const;
    friend Backlog operator+(const Backlog& first, const Backlog& second) {
        return {first.wait + second.wait, std::min(first.priority, second.priority)};
    }
};

/// From the acknowledging node to the controller.
struct WayUpNews {
    Delay excess;            ///< Over the plan's time.
    Backlog queues;          ///< The present ones on the way.
    Rank level = last_rank;  ///< Flows of a higher rank are shed.
    bool closed = false;     ///< Its ways are all broken, or end at gateways that don't serve.
    bool crowded = false;    ///< Air is short on the way.
};

/// From the acknowledging node to one valve.
struct WayDownNews {
    FlowId flow{};
    Delay delay;
    bool closed = false;
};

struct News {
    std::variant<WayUpNews, WayDownNews, Objection> topic;
    /// The node has lately lost frames that its radio had acknowledged, so each message should be sent again.
    bool damaging = false;
};

AckNews encode(const News& news);
/// Nothing if it is malformed.
std::optional<News> decode_news(const AckNews& bytes);

}  // namespace punctual::mesh
