#pragma once

#include <variant>

#include "punctual/mesh/forward/bound.hpp"
#include "punctual/mesh/forward/delay_curve.hpp"
#include "punctual/mesh/forward/rank.hpp"
#include "punctual/mesh/frame/objection.hpp"
#include "punctual/mesh/link/hop_guard.hpp"

// What a long acknowledgement tells its receiver. Times are rounded to the nearest 7%, and rates to 15%: rounding up
// would compound along a path.
namespace punctual::mesh {

/// A level holds for this long without news. A source that is shed asks twice in that time, with its heartbeats.
inline constexpr Duration level_life = 12s;

/// The wait behind readings that can't wait either.
struct Backlog {
    Duration wait{};
    TrafficClass first = last_class;  ///< The most important that has to wait. Lower ones go ahead.

    [[nodiscard]] Duration for_rank(FlowRank rank) const { return class_of(rank) >= first ? wait : 0us; }
    /// What is likely to be left of it after this time.
    [[nodiscard]] Backlog after(Duration time) const;
    friend Backlog operator+(const Backlog& near, const Backlog& far) {
        return {near.wait + far.wait, std::min(near.first, far.first)};
    }
};

/// From the acknowledging node to the controller.
struct WayUpNews {
    PathDelay excess;            ///< Over the plan's time.
    Backlog queues;              ///< The present ones on the way.
    FlowRank level = last_rank;  ///< Flows of a higher rank are shed.
    bool closed = false;         ///< Its ways are all broken, or end at gateways that don't serve.
    bool crowded = false;        ///< Air is short on the way.
    float repeats = 0;           ///< The share of the frames that the node accepts which it has had before.
};

/// From the acknowledging node to one valve.
struct WayDownNews {
    static constexpr std::uint8_t most_queued = 6;

    FlowId flow{};
    DelayCurve delay;
    bool closed = false;
    std::uint8_t queued = 0;  ///< The commands that are now waiting on the way, and would go first.
    /// Its `delay` has the whole waits of commands that had to go last. Such news says nothing else.
    bool is_whole = false;
    float repeats = 0;  ///< As in `WayUpNews`.
};

/// Frames that their sender took for acknowledged, and that the acknowledging node never accepted.
struct FrameGap {
    Address sender{};
    std::uint8_t first = 0;  ///< Its number.
    std::uint8_t frames = 0;

    [[nodiscard]] bool contains(std::uint8_t frame) const { return static_cast<std::uint8_t>(frame - first) < frames; }
    bool operator==(const FrameGap&) const = default;
};

struct News {
    std::variant<WayUpNews, WayDownNews, Objection> topic;
    /// The node has lately lost frames that its radio had acknowledged, so each message should be sent again.
    bool damaging = false;
    std::optional<FrameGap> gap;  ///< It takes four bytes more than slots have room for, and is rare.
};

AckNews encode(const News& news);
/// Nothing if it is malformed.
std::optional<News> decode_news(const AckNews& bytes);

}  // namespace punctual::mesh
