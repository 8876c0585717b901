#include "punctual/mesh/join/neighbour_table.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "punctual/mesh/join/noise_meter.hpp"

namespace punctual::mesh {
namespace {

/// One sample's error: fading and the channel's own multipath, of 3 dB each, and a little for being the one heard.
constexpr float sample_doubt_db = 5;
/// The mean follows about this many beacons.
constexpr std::uint16_t mean_memory = 64;
/// A full frame needs this much more than the sensitivity for an even chance, and a beacon this much.
constexpr float frame_margin_db = 3;
constexpr float beacon_margin_db = 0.5;
/// Above this margin fading loses no beacons, and more signal makes a link no better.
constexpr float strong_margin_db = 9;
constexpr float ample_margin_db = 19;
/// The tries of a link that hardly works. More would hide the only way up of a device at the edge.
constexpr float most_tries = 11;
/// A crowd causes this many silences in a row. Each one beyond makes the way dearer, up to a hopeless link's cost.
constexpr int excused_silences = 8;
/// A newcomer must be better by this much of rank, since the samples of the one that it replaces are lost.
constexpr float replacing_margin = perfect_hop / 4.F;
/// A full table takes a neighbour in for one lucky beacon, and can't count those that it missed before. So a link that
/// was heard less often than this is left out, if the radio has listened for long and has a few others.
constexpr int least_heard = 3;
constexpr std::size_t least_links = 3;
/// A rank that rests on such luck spreads through a crowd at once. When its source takes it back, the crowd's nodes
/// vouch for each other for many seconds, and their reports go round in circles.
constexpr int unproven_cost = 8 * perfect_hop;
/// That luck, which further samples dilute.
constexpr float flattery_db = 4;
/// One beacon in thirty is this far off a link that has been heard so often, to each side. So many in a row on one
/// side are no chance.
constexpr float outlier_db = 8;
constexpr int heard_for_outliers = 8;
constexpr int outliers_for_a_step = 4;
/// Fading forgets its state in about this time.
constexpr Duration fade_length = 4s;

}  // namespace

float Neighbour::cautious_dbm() const { return mean_dbm - sample_doubt_db / std::sqrt(static_cast<float>(heard)); }

Rank Neighbour::way() const {
    if (rank == no_rank) return no_rank;
    const int way =
        rank + cost + perfect_hop * std::max(silences - excused_silences, 0) / 2 + (is_unproven ? unproven_cost : 0);
    return static_cast<Rank>(std::min<int>(way, rank < unserved_rank ? unserved_rank - 1 : no_rank));
}

NeighbourTable::NeighbourTable(const Hardware& hardware, bool at_gateway)
    : hardware_(hardware), at_gateway_(at_gateway) {}

float NeighbourTable::tries_at(float dbm) const {
    const auto even_dbm = static_cast<float>(hardware_.sensitivity_dbm) + frame_margin_db;
    return 1 + (most_tries - 1) * normal_below((even_dbm - dbm) / 2.5F);
}

float NeighbourTable::signal_in(float rssi_dbm) const {
    const float noise_share = std::pow(10.F, (noise_floor_dbm(hardware_) - rssi_dbm) / 10);
    return rssi_dbm + 10 * std::log10(std::max(1 - noise_share, 0.3F));
}

float NeighbourTable::worth(const Neighbour& neighbour) const {
    if (!neighbour.is_current) return 2 * no_rank;
    if (at_gateway_) return -2 * neighbour.cautious_dbm();
    const float margin = neighbour.cautious_dbm() - static_cast<float>(hardware_.sensitivity_dbm);
    const int way = neighbour.way() - (neighbour.is_unproven ? unproven_cost : 0);
    return static_cast<float>(way) - 0.3F * std::min(margin, ample_margin_db);
}

const Neighbour* NeighbourTable::find(Address address) const {
    const auto place = std::ranges::find(neighbours_, address, &Neighbour::address);
    return place == neighbours_.end() ? nullptr : &*place;
}

Neighbour* NeighbourTable::find(Address address) {
    const auto place = std::ranges::find(neighbours_, address, &Neighbour::address);
    return place == neighbours_.end() ? nullptr : &*place;
}

std::size_t NeighbourTable::current() const { return std::ranges::count(neighbours_, true, &Neighbour::is_current); }

/// It may have had no power before, or have been turned away. So its earlier beacons don't count as missed.
Neighbour* NeighbourTable::admit(const Neighbour& newcomer) {
    if (neighbours_.size() < hardware_.neighbours) {
        samples_.emplace_back();
        return &neighbours_.emplace_back(newcomer);
    }
    const auto worst = std::ranges::max_element(neighbours_, {}, [&](const Neighbour& one) { return worth(one); });
    if (worth(newcomer) + replacing_margin > worth(*worst)) return nullptr;
    samples_[worst - neighbours_.begin()] = {};
    return &(*worst = newcomer);
}

float NeighbourTable::expected_dbm(std::size_t place, Channel channel) const {
    const float mean_dbm = neighbours_[place].mean_dbm;
    // Each of a gateway's radios has its own multipath, and the samples don't say whose they are.
    if (neighbours_[place].gateway) return mean_dbm;
    const ChannelSamples& samples = samples_[place][channel];
    return (mean_dbm + samples.sum_dbm) / (static_cast<float>(samples.heard) + 1);
}

bool NeighbourTable::follow_step(std::size_t place, int error_db) {
    Neighbour& neighbour = neighbours_[place];
    const bool goes_on = error_db * neighbour.outliers_db > 0;
    neighbour.outliers = (goes_on ? neighbour.outliers : 0) + (error_db != 0 ? 1 : 0);
    neighbour.outliers_db = static_cast<std::int16_t>((goes_on ? neighbour.outliers_db : 0) + error_db);
    if (neighbour.outliers < outliers_for_a_step) return false;
    const float step_db = static_cast<float>(std::exchange(neighbour.outliers_db, 0)) / outliers_for_a_step;
    neighbour.mean_dbm += step_db;
    for (ChannelSamples& samples : samples_[place].values)
        samples.sum_dbm += step_db * static_cast<float>(samples.heard);
    return true;
}

bool NeighbourTable::on_beacon(const Reception& reception, const Beacon& beacon, bool is_due, bool is_answer) {
    const float dbm = signal_in(reception.rssi_dbm);
    Neighbour* known = find(reception.frame.source);
    bool is_outlier = false;
    bool has_stepped = false;
    if (known != nullptr && known->has_plan && known->heard >= heard_for_outliers && !at_gateway_) {
        const auto place = static_cast<std::size_t>(known - neighbours_.data());
        const float error_db = dbm - expected_dbm(place, reception.channel);
        is_outlier = std::abs(error_db) >= outlier_db;
        has_stepped = follow_step(place, is_outlier ? static_cast<int>(std::lround(error_db)) : 0);
    }
    Neighbour heard = known != nullptr ? *known : Neighbour{reception.frame.source};
    heard.heard = std::min<std::uint16_t>(heard.heard + 1, mean_memory);
    if (known == nullptr) heard.is_unproven = is_due && !is_answer && neighbours_.size() == hardware_.neighbours;
    heard.is_unproven &= heard.heard < least_heard;
    if (!is_outlier) heard.mean_dbm += (dbm - heard.mean_dbm) / static_cast<float>(heard.heard);
    heard.cost = static_cast<Rank>(perfect_hop * tries_at(heard.cautious_dbm()));
    if (dbm >= hardware_.sensitivity_dbm + frame_margin_db) heard.heard_well_at = reception.started_at;
    heard.heard_at = reception.started_at;
    heard.rank = beacon.rank;
    heard.stamp = beacon.stamp;
    heard.gateway = beacon.gateway;
    heard.is_current = true;
    heard.has_plan = !beacon.statement.empty();
    heard.has_answered |= is_answer;
    // The link may work in one direction only.
    heard.silences /= 2;

    const Neighbour* kept = known != nullptr ? &(*known = heard) : admit(heard);
    if (kept == nullptr) return false;
    ChannelSamples& samples = samples_[kept - neighbours_.data()][reception.channel];
    if (!is_outlier) samples.add(dbm);
    if (is_due && samples.arrived < samples.due) ++samples.arrived;
    if (kept == best() || kept->way() < rank()) find_best();
    return has_stepped;
}

void NeighbourTable::expect(Address neighbour, Channel channel) {
    if (const Neighbour* known = find(neighbour)) samples_[known - neighbours_.data()][channel].expect();
}

void NeighbourTable::begin_round(Channel channel) {
    // A neighbour that has not yet been heard in this epoch may still be in the last, and sends no beacon then.
    for (std::size_t place = 0; place < neighbours_.size(); ++place) {
        if (neighbours_[place].is_current) samples_[place][channel].expect();
    }
}

void NeighbourTable::forget_misses() {
    for (LinkSamples& samples : samples_) {
        for (ChannelSamples& channel : samples.values) channel.due = channel.arrived = 0;
    }
}

void NeighbourTable::begin_epoch() {
    for (Neighbour& neighbour : neighbours_)
        neighbour = {.address = neighbour.address, .heard = neighbour.heard, .mean_dbm = neighbour.mean_dbm};
    // If the last survey was cut short, the neighbours that left it first seem to have lost their beacons.
    forget_misses();
    best_.reset();
}

void NeighbourTable::find_best() {
    const auto best = std::ranges::min_element(neighbours_, {}, &Neighbour::way);
    best_.reset();
    if (best != neighbours_.end() && best->way() < no_rank) best_ = best - neighbours_.begin();
}

void NeighbourTable::forget_ranks_until(Stamp stamp) {
    for (Neighbour& neighbour : neighbours_) {
        if (neighbour.stamp <= stamp) neighbour.rank = no_rank;
    }
    find_best();
}

void NeighbourTable::on_rank(Address neighbour, Rank rank) {
    Neighbour* known = find(neighbour);
    if (known == nullptr || !known->is_current || std::exchange(known->rank, rank) == rank) return;
    find_best();
}

void NeighbourTable::on_answer(Address neighbour) {
    Neighbour* known = find(neighbour);
    if (known != nullptr && std::exchange(known->silences, 0) > excused_silences) find_best();
}

void NeighbourTable::on_silence(Address neighbour) {
    Neighbour* known = find(neighbour);
    if (known == nullptr || known->silences == UINT8_MAX) return;
    if (++known->silences > excused_silences) find_best();
}

float NeighbourTable::tries_on(const Neighbour& neighbour, Channel channel) const {
    const auto place = static_cast<std::size_t>(&neighbour - neighbours_.data());
    return tries_at(neighbour.cautious_dbm() + (expected_dbm(place, channel) - neighbour.mean_dbm));
}

float NeighbourTable::clear_share() const {
    std::vector<float> shares;
    for (std::size_t place = 0; place < neighbours_.size(); ++place) {
        int due = 0;
        int arrived = 0;
        for (const ChannelSamples& samples : samples_[place].values) {
            due += samples.due;
            arrived += samples.arrived;
        }
        if (due > 0 && neighbours_[place].mean_dbm >= hardware_.sensitivity_dbm + strong_margin_db)
            shares.push_back(static_cast<float>(arrived) / static_cast<float>(due));
    }
    if (shares.empty()) return 1;
    std::ranges::sort(shares);
    return std::max(shares[shares.size() / 2], 0.1F);
}

std::vector<std::size_t> NeighbourTable::by_worth() const {
    std::vector<std::size_t> order(neighbours_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](std::size_t place) { return worth(neighbours_[place]); });
    order.resize(current());
    return order;
}

std::vector<std::pair<const Neighbour*, Channel>> NeighbourTable::unsampled(std::size_t most,
                                                                            std::size_t wanted) const {
    std::vector<std::size_t> places = by_worth();
    places.resize(std::min(places.size(), most));
    std::vector<std::pair<const Neighbour*, Channel>> gaps;
    for (const std::size_t place : places) {
        // A few calls are enough to show that a link is weak.
        const Neighbour& neighbour = neighbours_[place];
        const bool is_weak = neighbour.mean_dbm < hardware_.sensitivity_dbm + 2 * frame_margin_db;
        if (is_weak && place != places.front() && neighbour.heard + neighbour.silences / 2 > least_heard) continue;
        for (const Channel channel : hardware_.channels) {
            const ChannelSamples& samples = samples_[place][channel];
            if (std::max(samples.heard, samples.due) < wanted || !neighbours_[place].has_answered)
                gaps.emplace_back(&neighbours_[place], channel);
        }
    }
    return gaps;
}

std::vector<HeardLink> NeighbourTable::links(const ByChannel<float>& noise_dbm, bool collides, Duration span) const {
    ListeningConditions conditions{.band = hardware_.channels,
                                   .clear = collides ? clear_share() : 1,
                                   .fades = 1 + static_cast<float>(to_seconds(span) / to_seconds(fade_length))};
    for (const Channel channel : hardware_.channels) {
        conditions.threshold_dbm[channel] =
            std::max(static_cast<float>(hardware_.sensitivity_dbm), noise_dbm[channel] + 1) + beacon_margin_db;
    }
    const bool has_surveyed =
        std::ranges::any_of(neighbours_, [](const Neighbour& one) { return one.heard >= 3 * least_heard; });
    std::vector<HeardLink> links;
    for (const std::size_t place : by_worth()) {
        const Neighbour& neighbour = neighbours_[place];
        const bool is_fluke = has_surveyed && neighbour.heard < least_heard;
        if (is_fluke && links.size() >= least_links) continue;
        HeardLink& link = links.emplace_back(estimate_link(neighbour.address, samples_[place], conditions));
        link.is_two_way = neighbour.has_answered;
        // A fluke may be the only way up. But another beacon may have swelled its strength, so it is a last resort.
        const float most_dbm = is_fluke ? static_cast<float>(hardware_.sensitivity_dbm) : INFINITY;
        for (float& dbm : link.signal_dbm.values)
            dbm = std::min(dbm - flattery_db / static_cast<float>(neighbour.heard), most_dbm);
    }
    return links;
}

}  // namespace punctual::mesh
