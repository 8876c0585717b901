#include "punctual/mesh/manage/link_report.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/core/few.hpp"
#include "punctual/mesh/frame/bits.hpp"
#include "punctual/mesh/plan/tuning.hpp"

namespace punctual::mesh {
namespace {

/// Levels go in half decibels from here, below the quietest site's noise.
constexpr float least_dbm = -135;
/// A plan uses a link's better channels, so the steps are finest there.
constexpr std::array<float, 1 << LinkReport::bits_per_channel> gaps_db{0, 2, 4, 6, 8, 11, 15, 25};
static_assert(LinkReport::bits_per_channel == NoiseReport::bits_per_channel);
constexpr float delivery_scale = LinkReport::full_delivery;

std::uint8_t to_level(float dbm) { return std::lround(std::clamp(2 * (dbm - least_dbm), 0.F, 255.F)); }
float from_level(std::uint8_t level) { return least_dbm + static_cast<float>(level) / 2; }

std::uint64_t to_gaps(const ByChannel<float>& dbm, float reference, const Hardware& hardware) {
    std::uint64_t codes = 0;
    for (const Channel channel : hardware.channels) {
        const float gap = std::abs(dbm[channel] - reference);
        const auto* nearest = std::ranges::min_element(gaps_db, {}, [&](float step) { return std::abs(step - gap); });
        codes |= static_cast<std::uint64_t>(nearest - gaps_db.begin()) << gap_place(channel);
    }
    return codes;
}

std::uint64_t code_of(Channel channel, std::uint64_t codes) {
    return low_bits(codes >> gap_place(channel), LinkReport::bits_per_channel);
}

ByChannel<float> from_gaps(std::uint64_t codes, float reference, float sign, const Hardware& hardware) {
    ByChannel<float> dbm;
    for (const Channel channel : hardware.channels)
        dbm[channel] = reference + sign * gaps_db.at(code_of(channel, codes));
    return dbm;
}

}  // namespace

float LinkReport::best_dbm() const { return from_level(best); }

std::size_t gap_place(Channel channel) { return (channel - 11U) * LinkReport::bits_per_channel; }

void guess_unmeasured(LinkReport& report, const std::vector<Channel>& measured) {
    if (measured.empty() || measured.size() == channel_set_bits) return;
    Few<std::uint64_t, channel_set_bits> gaps;
    for (const Channel channel : measured) gaps.push_back(code_of(channel, report.below));
    std::ranges::sort(gaps);
    // A more cautious guess makes paths longer, which marks more flows than it saves: journal/changing-channels.md.
    const std::uint64_t guess = gaps[gaps.size() / 2];
    for (const Channel channel : channels_in(static_cast<ChannelSet>(~number(channel_set(measured)))))
        report.below |= guess << gap_place(channel);
}

LinkReport to_report(const HeardLink& link, const Hardware& hardware) {
    const float best =
        link.signal_dbm[std::ranges::max(hardware.channels, {}, [&](Channel one) { return link.signal_dbm[one]; })];
    LinkReport report{link.from, to_level(best),
                      static_cast<std::uint8_t>(std::lround(std::clamp(link.delivery, 0.F, 1.F) * delivery_scale)),
                      to_gaps(link.signal_dbm, best, hardware), link.is_two_way};
    guess_unmeasured(report, hardware.channels);
    return report;
}

HeardLink from_report(const LinkReport& report, const Hardware& hardware) {
    return {report.from, from_gaps(report.below, from_level(report.best), -1, hardware),
            std::min(static_cast<float>(report.delivery) / delivery_scale, 1.F), report.is_two_way};
}

NoiseReport to_report(const ByChannel<float>& noise_dbm, const Hardware& hardware) {
    const float least = noise_dbm[std::ranges::min(hardware.channels, {}, [&](Channel one) { return noise_dbm[one]; })];
    return {to_level(least), to_gaps(noise_dbm, least, hardware)};
}

ByChannel<float> from_report(const NoiseReport& report, const Hardware& hardware) {
    return from_gaps(report.above, from_level(report.quietest), 1, hardware);
}

}  // namespace punctual::mesh
