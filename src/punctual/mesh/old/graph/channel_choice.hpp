#pragma once

#include <array>
#include <vector>

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/link/neighbours.hpp"

namespace punctual::mesh::old {

ChannelSet to_set(const std::vector<Channel>& channels);

/// Whether the band is wide enough to give contention and appointments half each.
bool can_be_halved(const std::vector<Channel>& band);

/// Those that nodes listen on between appointments. With a `backbone`, a wide band leaves every other one to it.
std::vector<Channel> home_channels(std::vector<Channel> band, bool backbone);

/// The channels for a gateway's radios to listen on, as far apart as they can be: they leak into each other.
/// Gateways with few radios differ by their addresses, since they may be within earshot of each other.
std::vector<Channel> spread_channels(const std::vector<Channel>& channels, std::size_t radios, Address gateway);

/// Chooses the channel that a device listens on: one that was quiet when it started, that few neighbours use, and,
/// near a gateway that takes its readings by contention, none of the gateway's.
class ChannelChoice {
public:
    ChannelChoice(const Hardware& hardware, bool backbone, Random& random);

    [[nodiscard]] const std::vector<Channel>& homes() const { return channels_; }

    /// The channel to measure next, until the survey is over.
    [[nodiscard]] std::optional<Channel> to_survey() const;
    /// The same for a later survey, during which the device goes on with its work.
    [[nodiscard]] std::optional<Channel> to_survey_again() const;
    void survey_again();
    [[nodiscard]] bool is_busy(float dbm) const { return dbm > busy_dbm_; }
    /// Whether the last survey found some channel far quieter than this one.
    [[nodiscard]] bool is_jammed(Channel channel) const;
    void on_energy(Channel channel, float dbm);

    Channel any() { return channels_[random_.below(channels_.size())]; }

    /// The next choice avoids this channel.
    void dislike(Channel channel) { disliked_ = channel; }
    Channel choose(std::span<const Neighbour> neighbours, const Neighbour* parent);

private:
    std::vector<Channel> channels_;
    double root_weight_;
    double busy_dbm_;
    Random& random_;
    Channel disliked_ = 0;
    bool again_ = false;
    std::size_t measured_ = 0;
    std::array<std::uint8_t, channel_count> found_busy_{};
};

}  // namespace punctual::mesh::old
