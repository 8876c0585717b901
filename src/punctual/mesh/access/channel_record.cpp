#include "punctual/mesh/access/channel_record.hpp"

#include <tuple>

#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration fading_time = 2s;
/// A fade from here to the sensitivity takes many cycles.
constexpr double plenty_db = 10;
/// The link's mean counts as this many fades' worth of a channel's own samples.
constexpr float first_weight = 0.7F;
constexpr float longest_memory = 12;
constexpr double failure_db = 2.5;
constexpr float crowded_db = 3;

double kept_after(Duration elapsed, Duration memory) {
    const double x = static_cast<double>(elapsed.count()) / static_cast<double>(memory.count());
    return 1 / (1 + x + 0.5 * x * x);
}

}  // namespace

ChannelRecord::ChannelRecord(double margin_db, ChannelSet crowded, Random& random) {
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        // The random part keeps neighbouring links from all trying the same channel first.
        entries_.at(bit) = {.mean_db = static_cast<float>(margin_db),
                            .last_db = static_cast<float>(margin_db),
                            .weight = first_weight,
                            .handicap_db = (crowded[bit] ? (float)KNOB(CROWD, 4.21) : 0) + static_cast<float>(random.uniform())};
    }
}

void ChannelRecord::on_success(Instant now, Channel channel, double margin_db) {
    Entry& entry = entries_.at(channel - first_channel);
    const auto weight = static_cast<float>(1 - kept_after(now - entry.heard_at, fading_time));
    entry.weight = std::min(entry.weight + weight, longest_memory);
    entry.last_db = static_cast<float>(margin_db);
    entry.mean_db += (entry.last_db - entry.mean_db) * weight / entry.weight;
    entry.heard_at = now;
    entry.failures *= KNOB(FORGIVE, 0.884);
}

void ChannelRecord::on_failure(Instant now, Channel channel) {
    Entry& entry = entries_.at(channel - first_channel);
    // With no recent word of it, the channel is likelier to be weak than to have a rival.
    if (now - entry.heard_at > fading_time / 2) on_success(now, channel, std::min(entry.mean_db - 3.0, 0.0));
    entry.failures = static_cast<float>(entry.failures * kept_after(now - entry.failed_at, from_seconds(KNOB(FMEM, 9.39))) + 1);
    entry.failed_at = now;
}

double ChannelRecord::margin_db(Instant now, Channel channel) const {
    const Entry& entry = entries_.at(channel - first_channel);
    return entry.mean_db + (entry.last_db - entry.mean_db) * kept_after(now - entry.heard_at, fading_time);
}

double ChannelRecord::worth(Instant now, Channel channel) const {
    const Entry& entry = entries_.at(channel - first_channel);
    return std::min(margin_db(now, channel), KNOB(PLENTY, 11.2)) - entry.handicap_db -
           KNOB(FAILDB, 1.47) * entry.failures * kept_after(now - entry.failed_at, from_seconds(KNOB(FMEM, 9.39)));
}

std::optional<Channel> ChannelRecord::best(Instant now, ChannelSet allowed) const {
    std::optional<Channel> best;
    double most = 0;
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        const auto channel = static_cast<Channel>(first_channel + bit);
        if (!allowed[bit]) continue;
        if (const double value = worth(now, channel); !best || value > most) std::tie(best, most) = std::pair(channel, value);
    }
    return best;
}

}  // namespace punctual::mesh
