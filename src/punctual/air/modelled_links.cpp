#include "punctual/air/modelled_links.hpp"

#include <algorithm>

#include "punctual/air/decibels.hpp"
#include "punctual/air/mixing.hpp"

namespace punctual {
namespace {

/// A normal value exceeds this many deviations 3 times in a million.
constexpr float rare_deviations = 4.5;

float square(float value) { return value * value; }

}  // namespace

float distance_loss_db(float square_metres, float exponent) {
    return 40 + exponent / 2 * to_db(std::max(1.0F, square_metres));
}

ModelledLinks::ModelledLinks(const Site& site, const Layout& layout, std::uint64_t seed)
    : channels_(site.radio().hardware.channels), areas_(site.areas().size()), fading_(site.radio().fading_s, seed) {
    for (const Site::Area& one : site.areas()) {
        for (const Site::Area& other : site.areas()) {
            const auto mean = [&](double RadioSettings::*setting) {
                return static_cast<float>((one.radio.*setting + other.radio.*setting) / 2);
            };
            terrains_.push_back({mean(&RadioSettings::path_loss_exponent), mean(&RadioSettings::shadowing_db),
                                 mean(&RadioSettings::channel_spread_db), mean(&RadioSettings::fading_db)});
            most_fading_db_ = std::max(most_fading_db_, terrains_.back().fading_db);
        }
    }
    // Map coordinates can be millions of metres, which would leave a float no centimetres.
    const Position origin = site.devices().empty() ? Position{} : site.devices().front().position.value_or(Position{});
    for (RadioId radio = 0; radio < layout.radios(); ++radio) {
        const std::size_t place = layout.device_of(radio);
        const Site::Device& device = site.devices()[place];
        const Site::Area& area = site.area_of(place);
        const Position position = device.position.value_or(origin);
        const std::uint64_t device_key = mix(area.radio.site_seed, device.name);
        const std::uint64_t radio_key = mix(device_key, radio - layout.first_radio(place));
        const double quality_db = area.radio.receiver_spread_db * normal_(mix(radio_key, "quality") >> 32);
        antennas_.push_back({.x_m = static_cast<float>(position.x_m - origin.x_m),
                             .y_m = static_cast<float>(position.y_m - origin.y_m),
                             .device_key = device_key,
                             .radio_key = radio_key,
                             .quality_db = static_cast<float>(quality_db),
                             .area = device.area,
                             .device = static_cast<std::uint16_t>(place - area.first_device)});
    }
}

float ModelledLinks::square_reach(float least_db) const {
    float most = 1;
    for (const Terrain& terrain : terrains_) {
        const float lift_db = rare_deviations * std::hypot(terrain.shadowing_db, terrain.multipath_db);
        most = std::max(most, from_db((lift_db - least_db - 40) * 2 / terrain.exponent));
    }
    return most;
}

void ModelledLinks::for_each_pair(float least_db, const Visit& visit) const {
    const float most_square_gap = square_reach(least_db);

    // Radios with close numbers are close together, so whole blocks of them are out of reach at once.
    struct Box {
        float west, east, south, north;
    };
    constexpr RadioId block = 64;
    std::vector<Box> boxes;
    const auto radios = static_cast<RadioId>(antennas_.size());
    for (RadioId first = 0; first < radios; first += block) {
        const auto members = std::span(antennas_).subspan(first, std::min(block, radios - first));
        const auto [west, east] = std::ranges::minmax(members, {}, &Antenna::x_m);
        const auto [south, north] = std::ranges::minmax(members, {}, &Antenna::y_m);
        boxes.push_back({west.x_m, east.x_m, south.y_m, north.y_m});
    }

    for (RadioId lower = 0; lower < radios; ++lower) {
        const Antenna& one = antennas_[lower];
        for (RadioId first = lower / block * block; first < radios; first += block) {
            const Box& box = boxes[first / block];
            const float square_gap = square(one.x_m - std::clamp(one.x_m, box.west, box.east)) +
                                     square(one.y_m - std::clamp(one.y_m, box.south, box.north));
            if (square_gap > most_square_gap) continue;
            for (RadioId higher = std::max(first, lower + 1); higher < std::min(first + block, radios); ++higher) {
                const float best_db = best_gain_db(one, antennas_[higher], least_db);
                if (best_db < least_db) continue;
                visit(lower, higher, best_db);
                visit(higher, lower, best_db);
            }
        }
    }
}

float ModelledLinks::headroom_db(RadioId to) const {
    return std::max(0.0F, antennas_[to].quality_db + rare_deviations * most_fading_db_);
}

float ModelledLinks::mean_gain_db(Link link, float least_db) const {
    const Antenna& from = antennas_[link.from];
    const Antenna& to = antennas_[link.to];
    if (from.shares_device(to)) return unless_under(least_db, between_own_radios_db);
    const float fixed_db = shadowed_gain_db(from, to) + multipath_db(from, to, link.channel);
    return unless_under(least_db, fixed_db) + to.quality_db;
}

[[gnu::flatten]] void ModelledLinks::answer(std::span<Probe> probes, TrueTime time) {
    for (const Probe& probe : probes) {
        __builtin_prefetch(&antennas_[probe.link.from]);
        __builtin_prefetch(&antennas_[probe.link.to]);
    }
    // Which links need their fading can't be guessed, so they are listed without a branch.
    if (fading_probes_.size() < probes.size()) fading_probes_.resize(probes.size());
    std::size_t listed = 0;
    for (Probe& probe : probes) {
        probe.gain_db = mean_gain_db(probe.link, probe.least_db);
        fading_probes_[listed] = &probe;
        if (antennas_[probe.link.from].shares_device(antennas_[probe.link.to])) continue;
        listed += probe.gain_db > silence_db ? 1 : 0;
    }
    fading_.set_time(time);
    for (Probe* probe : std::span(fading_probes_).first(listed)) {
        const Antenna& from = antennas_[probe->link.from];
        const Antenna& to = antennas_[probe->link.to];
        probe->gain_db += between(from, to).fading_db * fading_.of(link_key(from, to, probe->link.channel));
    }
}

std::uint64_t ModelledLinks::link_key(const Antenna& one, const Antenna& other, Channel channel) {
    return mix(one.radio_key + other.radio_key, channel);
}

float ModelledLinks::shadowed_gain_db(const Antenna& one, const Antenna& other) const {
    const Terrain& terrain = between(one, other);
    return terrain.shadowing_db * normal_(mix(one.device_key + other.device_key) >> 32) -
           distance_loss_db(square(one.x_m - other.x_m) + square(one.y_m - other.y_m), terrain.exponent);
}

float ModelledLinks::multipath_db(const Antenna& one, const Antenna& other, Channel channel) const {
    return between(one, other).multipath_db * normal_(link_key(one, other, channel) >> 32);
}

float ModelledLinks::best_gain_db(const Antenna& one, const Antenna& other, float least_db) const {
    if (one.shares_device(other)) return between_own_radios_db;
    const float shadowed_db = shadowed_gain_db(one, other);
    if (shadowed_db + rare_deviations * between(one, other).multipath_db < least_db) return silence_db;
    float best_db = silence_db;
    for (const Channel channel : channels_) best_db = std::max(best_db, multipath_db(one, other, channel));
    return shadowed_db + best_db;
}

}  // namespace punctual
