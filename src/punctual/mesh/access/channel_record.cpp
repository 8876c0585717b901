#include "punctual/mesh/access/channel_record.hpp"

#include <tuple>

namespace punctual::mesh {
namespace {

constexpr Duration fading_time = 2s;
/// Multipath and fading are each taken to spread by this much. So one sample is half the channel's own doing.
constexpr double spread_db = 3;
constexpr float longest_memory = 12;
/// What the first guess at the link's mean counts for, in channels.
constexpr double guess_weight = 0.7;
/// Under this margin a frame is lost, and this often one is lost for another reason on a channel that is new.
constexpr double needed_db = 1;
constexpr double rival_chance = 0.15;
constexpr double higher_sample_weight = 0.31;
constexpr double flattery_db = 0.8;
/// What a channel's worth loses if others contend on it, at random, and for each recent failure.
constexpr double crowded_db = 2.4;
constexpr double scatter_db = 1;
constexpr double failure_db = 1.1;
/// Failures fade with time and with each success, and one that a weak signal explains counts for less.
constexpr Duration failure_memory = 9s;
constexpr double kept_on_success = 0.83;
constexpr double weak_discount = 0.34;
/// In deviations. A channel of which little is known is worth a try.
constexpr double curiosity = 0.38;
/// More margin than this is of no use.
constexpr double plenty_db = 7.6;

double kept_after(Duration elapsed, Duration memory) {
    const double x = static_cast<double>(elapsed.count()) / static_cast<double>(memory.count());
    return 1 / (1 + x + 0.5 * x * x);
}

}  // namespace

double band_margin_db_of(const Neighbour& neighbour) {
    if (neighbour.band_margin_db) return *neighbour.band_margin_db;
    // A neighbour is known because it was heard, so its two samples flatter it, and the higher one most.
    const auto [low, high] = std::minmax<double>({neighbour.link.margin_db(), neighbour.inward_margin_db});
    return low + higher_sample_weight * (high - low) - flattery_db;
}

ChannelRecord::ChannelRecord(double margin_db, ChannelSet crowded, Random& random)
    : guess_db_(static_cast<float>(margin_db)), mean_db_(guess_db_) {
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        // The random part keeps neighbouring links from all trying the same channel first.
        entries_.at(bit).handicap_db =
            static_cast<float>((crowded[bit] ? crowded_db : 0) + scatter_db * random.uniform());
    }
}

void ChannelRecord::add(Instant now, Entry& entry, double margin_db, double belief) {
    const double expected = forecast(now, entry).margin_db;
    // Samples within one fade say the same thing, so they share a sample's weight.
    const auto weight =
        static_cast<float>(belief * (entry.weight == 0 ? 1 : 1 - kept_after(now - entry.heard_at, fading_time)));
    entry.last_db = static_cast<float>(expected + belief * (margin_db - expected));
    entry.heard_at = now;
    entry.weight = std::min(entry.weight + weight, longest_memory);
    if (weight == 0) return;
    entry.mean_db += (static_cast<float>(margin_db) - entry.mean_db) * weight / entry.weight;
    double sum = guess_weight * guess_db_;
    double weights = guess_weight;
    for (const Entry& each : entries_) {
        sum += each.own_share() * each.mean_db;
        weights += each.own_share();
    }
    mean_db_ = static_cast<float>(sum / weights);
}

void ChannelRecord::on_success(Instant now, Channel channel, double margin_db) {
    Entry& entry = entries_.at(channel - first_channel);
    add(now, entry, margin_db, 1);
    entry.failures *= kept_on_success;
}

void ChannelRecord::on_failure(Instant now, Channel channel) {
    Entry& entry = entries_.at(channel - first_channel);
    const Forecast expected = forecast(now, entry);
    const double weak = 1 / (1 + std::exp(1.7 * (expected.margin_db - needed_db) / expected.deviation_db));
    const double belief = weak / (weak + (1 - weak) * rival_chance);
    if (belief > 0.05) add(now, entry, std::min(expected.margin_db, needed_db) - 0.7 * expected.deviation_db, belief);
    entry.failures = static_cast<float>(failures(now, entry) + 1 - weak_discount * belief);
    entry.failed_at = now;
}

double ChannelRecord::failures(Instant now, const Entry& entry) {
    return entry.failures == 0 ? 0 : entry.failures * kept_after(now - entry.failed_at, failure_memory);
}

ChannelRecord::Forecast ChannelRecord::forecast(Instant now, const Entry& entry) const {
    const double kept = entry.weight == 0 ? 0 : kept_after(now - entry.heard_at, fading_time);
    const double usual = usual_db(entry);
    return {usual + kept * (entry.last_db - usual),
            spread_db * std::sqrt(0.1 + (1 - kept * kept) * (2 - entry.own_share()))};
}

double ChannelRecord::margin_db(Instant now, Channel channel) const {
    return forecast(now, entries_.at(channel - first_channel)).margin_db;
}

double ChannelRecord::worth(Instant now, Channel channel) const {
    const Entry& entry = entries_.at(channel - first_channel);
    const Forecast expected = forecast(now, entry);
    return std::min(expected.margin_db + curiosity * expected.deviation_db, plenty_db) - entry.handicap_db -
           failure_db * failures(now, entry);
}

std::optional<Channel> ChannelRecord::best(Instant now, ChannelSet allowed) const {
    std::optional<Channel> best;
    double most = 0;
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        const auto channel = static_cast<Channel>(first_channel + bit);
        if (!allowed[bit]) continue;
        if (const double value = worth(now, channel); !best || value > most)
            std::tie(best, most) = std::pair(channel, value);
    }
    return best;
}

}  // namespace punctual::mesh
