#include "punctual/mesh/join/link_samples.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace punctual::mesh {
namespace {

/// Assumed both of fading and of the differences between a link's channels, as is usual indoors at 2.4 GHz.
constexpr float spread_db = 3;
constexpr int iterations = 8;
/// Delivery is put this many deviations above its count, so that bad luck does not condemn a good link.
constexpr float delivery_deviations = 1.5;
/// Counts are halved here, so that old samples fade.
constexpr std::uint8_t most_samples = 254;

float normal_density(float deviations) {
    return std::exp(-deviations * deviations / 2) * std::numbers::inv_sqrtpi_v<float> / std::numbers::sqrt2_v<float>;
}

float counted_delivery(const LinkSamples& samples, const ByChannel<float>& signal_dbm,
                       const ListeningConditions& conditions) {
    float expected = 0;
    float due = 0;
    float arrived = 0;
    for (const Channel channel : conditions.band) {
        const float margin = (signal_dbm[channel] - conditions.threshold_dbm[channel]) / spread_db;
        expected += conditions.clear * normal_below(margin) * static_cast<float>(samples[channel].due);
        due += static_cast<float>(samples[channel].due);
        arrived += static_cast<float>(samples[channel].arrived);
    }
    if (expected < 1) return 1;
    // The one is for beacons that were lost to a call, or to the radio's own.
    const float luck = 1 + delivery_deviations * std::sqrt(expected * std::max(1 - expected / due, 0.F));
    return std::min((arrived + luck) / expected, 1.F);
}

}  // namespace

float normal_below(float deviations) { return std::erfc(-deviations / std::numbers::sqrt2_v<float>) / 2; }

void ChannelSamples::add(float dbm) {
    if (heard == most_samples) {
        sum_dbm /= 2;
        heard /= 2;
    }
    sum_dbm += dbm;
    ++heard;
}

void ChannelSamples::expect() {
    if (due == most_samples) {
        due /= 2;
        arrived /= 2;
    }
    ++due;
}

/// Expectation-maximisation for censored normal samples (Dempster, Laird and Rubin, 1977).
HeardLink estimate_link(Address from, const LinkSamples& samples, const ListeningConditions& conditions) {
    float sum = 0;
    float heard = 0;
    for (const Channel channel : conditions.band) {
        sum += samples[channel].sum_dbm;
        heard += static_cast<float>(samples[channel].heard);
    }
    float mean = sum / std::max(heard, 1.F);
    HeardLink link{from};
    link.signal_dbm.values.fill(mean);
    // Some beacons are lost on any link, so one miss is no proof of a fade.
    const float clear = std::min(conditions.clear, 0.97F);

    for (int iteration = 0; iteration < iterations; ++iteration) {
        float total = 0;
        float weights = 0;
        ByChannel<float> own;
        ByChannel<float> weight;
        for (const Channel channel : conditions.band) {
            const ChannelSamples& one = samples[channel];
            const float level = link.signal_dbm[channel];
            const float under = (conditions.threshold_dbm[channel] - level) / spread_db;
            const float misses = static_cast<float>(one.missed()) * clear / (1 - clear + clear * normal_below(under));
            const float faded = misses * normal_below(under);
            const float count = static_cast<float>(one.heard) + faded;
            if (count < 1e-3F) continue;
            own[channel] = (one.sum_dbm + faded * level - misses * spread_db * normal_density(under)) / count;
            const float independent = std::min(count, conditions.fades);
            weight[channel] = independent / (independent + 1);
            total += weight[channel] * own[channel];
            weights += weight[channel];
        }
        if (weights > 0) mean = total / weights;
        for (const Channel channel : conditions.band)
            link.signal_dbm[channel] = mean + weight[channel] * (own[channel] - mean);
    }
    link.delivery = counted_delivery(samples, link.signal_dbm, conditions);
    return link;
}

}  // namespace punctual::mesh
