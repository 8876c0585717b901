#pragma once

#include "punctual/controller/gateway_links.hpp"

namespace punctual::control {

/// Follows the delays of the gateways' disks and wires, which can make a flow's messages late before it has sent any.
class WiredDelays {
public:
    /// Call it at each beat. Returns true if the longest delay has changed so much that the flows need a review.
    bool beat(Instant now, const GatewayLinks& gateways) {
        std::vector<Duration> syncs;
        Duration longest_wire{};
        Duration longest_wait{};
        const auto is_heard = gateways.with_link([now](const GatewayLink& link) { return link.prompt(now); });
        bool names_peers = false;
        bool reaches_unheard = false;
        for (const GatewayLink& link : gateways.all()) {
            if (!link.prompt(now)) continue;
            names_peers |= !link.peers_marks.empty();
            reaches_unheard |= !std::ranges::all_of(link.peers_marks, is_heard, &wire::StoreMark::address);
            if (link.disk.error.empty()) syncs.push_back(link.disk.least_sync);
            longest_wait = std::max(longest_wait, link.disk.wait);
            longest_wire = std::max({longest_wire, link.lag.least(Direction::up), link.lag.least(Direction::down)});
        }
        std::ranges::sort(syncs);
        second_disk_ = syncs.size() < 2 ? 0us : syncs[1];
        // A gateway that only this controller has lost may lend the others a fast disk. Their readings' waits show
        // that.
        if (names_peers ? reaches_unheard : !std::ranges::all_of(gateways.quorum().voters(), is_heard))
            second_disk_ = std::min(second_disk_, longest_wait);
        const Duration longest = longest_wire + second_disk_;
        if (std::chrono::abs(longest - reviewed_) < least_change + reviewed_ / 8) return false;
        reviewed_ = longest;
        return true;
    }

    /// The least that a reading or receipt waits for two disks.
    [[nodiscard]] Duration second_disk() const { return second_disk_; }

    enum class TooSlow : std::uint8_t { neither, wire, disks };
    /// If they are enough to make every message of the flow late, which takes the longer. Its `gateway` may be null.
    [[nodiscard]] TooSlow too_slow(const FlowSpec& flow, const GatewayLink* gateway) const {
        const auto lag = [&](Direction way) { return gateway != nullptr ? gateway->lag.least(way) : 0us; };
        if (lag(flow.direction) > flow.deadline) return TooSlow::wire;
        // A command does not wait for a disk, but its receipt does.
        const bool is_valve = flow.direction == Direction::down;
        const Duration wire = lag(Direction::up) + (is_valve ? lag(Direction::down) : 0us);
        if (wire + second_disk_ <= flow.deadline + (is_valve ? receipt_wait : 0s)) return TooSlow::neither;
        return wire > second_disk_ ? TooSlow::wire : TooSlow::disks;
    }

private:
    /// Sound disks and wires waver by less.
    static constexpr Duration least_change = 20ms;

    Duration second_disk_{};
    Duration reviewed_{};
};

}  // namespace punctual::control
