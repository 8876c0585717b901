#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "punctual/mesh/old/link/neighbours.hpp"

namespace punctual::mesh::old {

/// Decides who gets a beacon because its idea of this node's clock is off. Messages lose what their sender lags by, so
/// a hop is kept close while it carries some that are short of time, or the heartbeats between them. Others may wait,
/// since a beacon takes this node off its own channel.
class ClockCorrections {
public:
    explicit ClockCorrections(double clock_ppm)
        : longest_gap_(std::max(first_gap, scaled(tolerated_in_use, 1 / (4e-6 * std::max(clock_ppm, 1.0))))) {}

    /// The channel on which the packet's sender needs a beacon, if it does.
    std::optional<Channel> on_packet(Instant now, const Packet& packet, Duration clock_error) {
        if (clock_error <= tolerated_in_use) return std::nullopt;
        const std::optional<Channel> channel = listens_on(packet);
        if (!channel || clock_error > tolerated) return channel;
        const auto is_hurried = [&](const Message& one) { return one.needs_close_clocks(now); };
        Rest& rest = rests_.at(*channel - first_channel);
        const auto is_robbed = [&](const Message& one) {
            return one.kind == Kind::command && one.expires - now <= time_per_lag * clock_error;
        };
        if (std::ranges::any_of(packet.messages, is_robbed)) rest.until = std::min(rest.until, rest.from + robbed_gap);
        if (now < rest.until || std::ranges::none_of(packet.messages, is_hurried)) return std::nullopt;
        // A sender that asks again at once has not heard, and may never.
        rest.gap = now < rest.until + first_gap ? std::min(2 * rest.gap, longest_gap_) : first_gap;
        rest.from = now;
        rest.until = now + rest.gap;
        return channel;
    }

    /// No frame comes down between a slow valve's commands, so nothing shows the lag of those who will send the next.
    /// Call this once a second. True if it is time for their beacons.
    bool on_second() {
        unrenewed_ += 1s;
        if (unrenewed_ + 1s <= longest_gap_) return false;
        unrenewed_ = {};
        return true;
    }
    /// Whether the neighbour's commands come often enough to show its lag in time.
    [[nodiscard]] bool is_watched(Instant now, const Neighbour& neighbour) const {
        return neighbour.commanded_at > now - longest_gap_ / 4;
    }

private:
    struct Rest {
        Instant from = Instant::min();
        Instant until = Instant::min();
        Duration gap{};
    };

    static constexpr Duration tolerated_in_use = 2ms;
    static constexpr Duration tolerated = 12ms;
    static constexpr Duration first_gap = 1s;
    /// Commands that lose one part in so many of their time wait no longer than this for the next.
    static constexpr int time_per_lag = 10;
    static constexpr Duration robbed_gap = 2s;

    static std::optional<Channel> listens_on(const Packet& packet) {
        if (!packet.hello) return packet.home;
        if (packet.hello->channels.none()) return std::nullopt;
        return static_cast<Channel>(first_channel + std::countr_zero(packet.hello->channels.to_ulong()));
    }

    Duration longest_gap_;  ///< A beacon that is heard lasts at least so long.
    Duration unrenewed_{};
    std::array<Rest, channel_count> rests_;
};

}  // namespace punctual::mesh::old
