#pragma once

#include <span>

#include "punctual/mesh/plan/survey.hpp"

namespace punctual::mesh {

/// What a radio has heard of one neighbour's beacons on one channel.
struct ChannelSamples {
    float sum_dbm = 0;
    std::uint8_t heard = 0;
    std::uint8_t due = 0;      ///< The survey's beacons that the radio has listened for.
    std::uint8_t arrived = 0;  ///< Of those.

    void add(float dbm);
    void expect();
    [[nodiscard]] int missed() const { return std::max(due - arrived, 0); }
};
using LinkSamples = ByChannel<ChannelSamples>;

/// What all of a radio's links have in common.
struct ListeningConditions {
    std::span<const Channel> band;
    ByChannel<float> threshold_dbm;  ///< The signal at which half of the beacons arrive.
    float clear = 1;                 ///< The share of beacons that no other spoils.
    float fades = 1;                 ///< How many independent fades of each channel the samples span.
};

/// The most likely signal on each channel. A mean of the beacons that were heard would flatter a weak link by up to
/// 4 dB, so those that were missed count too, by the chance that they had faded. A channel with few samples leans on
/// the others.
HeardLink estimate_link(Address from, const LinkSamples& samples, const ListeningConditions& conditions);

/// The chance that a normal variable is below this many deviations.
float normal_below(float deviations);

}  // namespace punctual::mesh
