#include "punctual/mesh/old/access/channel_record.hpp"

#include <tuple>

namespace punctual::mesh::old {
namespace {

constexpr Duration fading_time = 2s;
/// Multipath and fading are each taken to spread by this much. So one sample is half the channel's own doing.
constexpr double spread_db = 3;
constexpr float longest_memory = 12;
/// What the first guess at the link's mean counts for, in channels.
constexpr double guess_weight = 0.7;
/// Under this margin a frame is lost.
constexpr double needed_db = 1;
constexpr double higher_sample_weight = 0.31;
constexpr double flattery_db = 0.8;
/// Others spoil this share of frames that have no margin. The area in which they can do so halves with each step.
constexpr double spoiling_at_sensitivity = 0.15;
constexpr double spoiling_halving_db = 5;
constexpr double least_spoiling = 0.01;
/// How much more is spoilt where others contend. The scatter keeps neighbouring links from favouring one channel.
constexpr double crowded_factor = 2;
constexpr double scatter = 0.3;
/// By so much the best three of a band are over its mean.
constexpr double choice_db = 3.9;
/// A survey ends once three channels have this margin, and takes so many samples of one at most.
constexpr double plenty_db = 11;
constexpr double survey_samples = 4;
constexpr double survey_hope_db = 5;

}  // namespace

double kept_after(Duration elapsed, Duration memory) {
    const double x = static_cast<double>(elapsed.count()) / static_cast<double>(memory.count());
    return 1 / (1 + x + 0.5 * x * x);
}

double band_margin_db_of(const Neighbour& neighbour) {
    if (neighbour.band_margin_db) return *neighbour.band_margin_db;
    if (neighbour.link.band().is_known()) return neighbour.link.band().mean_db();
    // A neighbour is known because it was heard, so its two samples flatter it, and the higher one most.
    const auto [low, high] = std::minmax<double>({neighbour.link.margin_db(), neighbour.inward_margin_db});
    return low + higher_sample_weight * (high - low) - flattery_db;
}

double ChannelRecord::Forecast::outage() const {
    return 1 / (1 + std::exp(static_cast<float>(1.7 * (margin_db - needed_db) / deviation_db)));
}

ChannelRecord::ChannelRecord(double margin_db, ChannelSet band, ChannelSet crowded, Random& random)
    : band_(band), guess_db_(static_cast<float>(margin_db)), mean_db_(guess_db_) {
    for (std::size_t bit = 0; bit < channel_count; ++bit)
        entries_.at(bit).crowding =
            static_cast<float>((crowded[bit] ? crowded_factor : 1) * (1 + scatter * random.uniform()));
}

void ChannelRecord::add(Instant now, Channel channel, double margin_db, double belief) {
    Entry& entry = entries_.at(channel - first_channel);
    const double expected = forecast(now, channel).margin_db;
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

void ChannelRecord::on_success(Instant now, Channel channel, double margin_db) { add(now, channel, margin_db, 1); }

void ChannelRecord::on_failure(Instant now, Channel channel, double belief) {
    const Forecast expected = forecast(now, channel);
    if (belief > 0.05) add(now, channel, std::min(expected.margin_db, needed_db) - 0.7 * expected.deviation_db, belief);
}

ChannelRecord::Forecast ChannelRecord::forecast(Instant now, Channel channel) const {
    const Entry& entry = entries_.at(channel - first_channel);
    const double kept = entry.weight == 0 ? 0 : kept_after(now - entry.heard_at, fading_time);
    const double usual = usual_db(entry);
    return {usual + kept * (entry.last_db - usual),
            spread_db * std::sqrt(0.1 + (1 - kept * kept) * (2 - entry.own_share()))};
}

double ChannelRecord::usual_spoiling(Channel channel, double margin_db) const {
    return entries_.at(channel - first_channel).crowding *
           (least_spoiling +
            spoiling_at_sensitivity * std::exp2(static_cast<float>(-std::max(0.0, margin_db) / spoiling_halving_db)));
}

std::optional<Channel> ChannelRecord::best(Instant now, ChannelSet allowed) const {
    std::optional<Channel> best;
    double least = 0;
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        const auto channel = static_cast<Channel>(first_channel + bit);
        if (!allowed[bit]) continue;
        const Forecast signal = forecast(now, channel);
        if (const double loss = signal.outage() + usual_spoiling(channel, signal.margin_db); !best || loss < least)
            std::tie(best, least) = std::pair(channel, loss);
    }
    return best;
}

std::array<double, 3> ChannelRecord::best_three(double hope_db) const {
    std::array<double, channel_count> margins{};
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        const Entry& entry = entries_.at(bit);
        margins.at(bit) = band_[bit] ? usual_db(entry) + hope_db * (1 - entry.own_share()) : mean_db_ - 2 * spread_db;
    }
    std::array<double, 3> best{};
    std::ranges::partial_sort_copy(margins, best, std::greater());
    return best;
}

std::optional<Channel> ChannelRecord::worth_surveying(Instant now, ChannelSet allowed) const {
    double most = best_three(0).back();
    if (most >= plenty_db) return std::nullopt;
    std::optional<Channel> best;
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        const Entry& entry = entries_.at(bit);
        if (!allowed[bit] || entry.weight >= survey_samples || entry.heard_at > now - fading_time) continue;
        const double hope = usual_db(entry) + survey_hope_db * std::sqrt(1 - entry.own_share()) - entry.crowding;
        if (hope > most) std::tie(best, most) = std::pair(static_cast<Channel>(first_channel + bit), hope);
    }
    return best;
}

double ChannelRecord::worth_db() const {
    const auto [first, second, third] = best_three(choice_db);
    return (first + second + third) / 3 - choice_db;
}

}  // namespace punctual::mesh::old
