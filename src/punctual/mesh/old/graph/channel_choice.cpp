#include "punctual/mesh/old/graph/channel_choice.hpp"

#include <algorithm>

namespace punctual::mesh::old {
namespace {

constexpr std::size_t survey_rounds = 10;
/// In neighbours: a channel that is always busy is as bad as one that this many listen on.
constexpr double busy_weight = 12;
/// A node that has had to move should not swing between the two emptiest channels.
constexpr double second_choice_spread = 4;
/// Where the gateway leaves few channels, sharing its own is better than crowding onto those. A backbone takes most
/// frames off them, and then they count as any other.
constexpr double root_channel_weight = 4;
constexpr double disliked_weight = 40;
/// Up to this many hops out, a device's children are within earshot of the gateway's.
constexpr double hops_near_root = 2;
/// With more radios, two gateways on different channels would leave none for the devices between them.
constexpr std::size_t least_stride_to_shift = 3;

/// Each half of a band this narrow would be too few channels to choose from.
constexpr std::size_t widest_shared_band = 11;

}  // namespace

ChannelSet to_set(const std::vector<Channel>& channels) {
    ChannelSet set;
    for (const Channel channel : channels) set.set(channel - first_channel);
    return set;
}

bool can_be_halved(const std::vector<Channel>& band) { return band.size() > widest_shared_band; }

std::vector<Channel> home_channels(std::vector<Channel> band, bool backbone) {
    if (backbone && can_be_halved(band)) std::erase_if(band, [](Channel some) { return some % 2 == 1; });
    return band;
}

std::vector<Channel> spread_channels(const std::vector<Channel>& channels, std::size_t radios, Address gateway) {
    std::vector<Channel> sorted = channels;
    std::ranges::sort(sorted);
    std::vector<Channel> chosen(std::min(radios, sorted.size()));
    const std::size_t stride = sorted.size() / chosen.size();
    const std::size_t shift = stride >= least_stride_to_shift ? number(gateway) % stride : 0;
    // Two radios on a narrow band have no room for that, but most frames come to the first.
    const bool rotates = radios == 2 && stride < least_stride_to_shift;
    for (std::size_t i = 0; i < chosen.size(); ++i) {
        chosen[i] = sorted[rotates ? (number(gateway) + i * stride) % sorted.size()
                                   : (i + 1) * sorted.size() / chosen.size() - 1 - shift];
    }
    return chosen;
}

ChannelChoice::ChannelChoice(const Hardware& hardware, bool backbone, Random& random)
    : channels_(home_channels(hardware.channels, backbone)),
      root_weight_(backbone ? 0 : root_channel_weight),
      busy_dbm_(hardware.sensitivity_dbm + 4),
      random_(random) {}

std::optional<Channel> ChannelChoice::to_survey() const { return again_ ? std::nullopt : to_survey_again(); }

std::optional<Channel> ChannelChoice::to_survey_again() const {
    if (channels_.size() == 1 || measured_ >= survey_rounds * channels_.size()) return std::nullopt;
    return channels_[measured_ % channels_.size()];
}

void ChannelChoice::survey_again() {
    again_ = true;
    measured_ = 0;
    found_busy_ = {};
}

bool ChannelChoice::is_jammed(Channel channel) const {
    const auto found = [&](Channel some) { return static_cast<std::size_t>(found_busy_.at(some - first_channel)); };
    return found(channel) >= found(std::ranges::min(channels_, {}, found)) + survey_rounds / 2;
}

void ChannelChoice::on_energy(Channel channel, float dbm) {
    ++measured_;
    if (is_busy(dbm)) ++found_busy_.at(channel - first_channel);
}

Channel ChannelChoice::choose(std::span<const Neighbour> neighbours, const Neighbour* parent) {
    std::array<double, channel_count> crowd{};
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        crowd[bit] = busy_weight * found_busy_[bit] / survey_rounds +
                     random_.uniform() * (disliked_ == 0 ? 1 : second_choice_spread);
        if (first_channel + bit == disliked_) crowd[bit] += disliked_weight;
        if (parent != nullptr && parent->advert.hops < hops_near_root && parent->root_channels[bit]) {
            crowd[bit] += root_weight_;
        }
    }
    for (const Neighbour& neighbour : neighbours) crowd[neighbour.channel - first_channel] += 1;
    return *std::ranges::min_element(channels_, {}, [&](Channel channel) { return crowd[channel - first_channel]; });
}

}  // namespace punctual::mesh::old
