#pragma once

#include <tuple>
#include <vector>

#include "punctual/mesh/plan/network_time.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual::mesh {

/// A bit for each channel, with channel 11 in the lowest.
enum class ChannelSet : std::uint16_t { all = 0xffff };
inline constexpr std::size_t channel_set_bits = 16;

ChannelSet channel_set(const std::vector<Channel>& channels);
/// In rising order.
std::vector<Channel> channels_in(ChannelSet set);

/// The channels of a plant whose list has been changed, so that a node can't trust its own setup.
struct Tuning {
    std::uint8_t changes = 0;  ///< The low end of their count.
    ChannelSet before{};
    ChannelSet after{};
    NetworkTime from;  ///< The start of a beacon period.

    [[nodiscard]] ChannelSet at(NetworkTime time) const { return time < from ? before : after; }
    /// Gateways may each name a start for the same change, and the latest stands.
    [[nodiscard]] bool replaces(const std::optional<Tuning>& other) const {
        if (!other) return true;
        return changes != other->changes ? static_cast<std::int8_t>(changes - other->changes) > 0 : from > other->from;
    }
    [[nodiscard]] bool is_sound() const { return before != ChannelSet{} && after != ChannelSet{}; }

    static auto fields(auto& self) { return std::tie(self.changes, self.before, self.after, self.from); }
    bool operator==(const Tuning&) const = default;
};

}  // namespace punctual::mesh
