#include "punctual/mesh/plan/tuning.hpp"

namespace punctual::mesh {
namespace {

constexpr Channel lowest_channel = 11;

}  // namespace

ChannelSet channel_set(const std::vector<Channel>& channels) {
    unsigned bits = 0;
    for (const Channel channel : channels) bits |= 1U << (channel - lowest_channel);
    return static_cast<ChannelSet>(bits);
}

std::vector<Channel> channels_in(ChannelSet set) {
    std::vector<Channel> channels;
    for (std::size_t bit = 0; bit < channel_set_bits; ++bit) {
        if ((number(set) >> bit & 1) != 0) channels.push_back(lowest_channel + bit);
    }
    return channels;
}

}  // namespace punctual::mesh
