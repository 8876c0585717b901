#include "punctual/air/measured_links.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/air/decibels.hpp"
#include "punctual/plant/mistakes.hpp"

namespace punctual {
namespace {

/// The trace's ratio already counts the losses to noise. So a weaker link is lifted to this far over the floor
/// and the lock level, where our own noise adds none.
constexpr float clear_of_noise_db = 2;

/// For each node of the trace, its device, if the plant has it.
std::vector<std::optional<std::size_t>> match_devices(const K7File& trace, const Site& site, const std::string& file) {
    NameIndex nodes;
    std::vector<std::size_t> places;
    for (const std::string& node : trace.nodes) places.push_back(nodes.add(node));
    std::vector<std::optional<std::size_t>> by_place(nodes.names().size());
    Mistakes mistakes;
    for (std::size_t device = 0; device < site.devices().size(); ++device) {
        const std::string& name = site.devices()[device].name;
        const auto place = nodes.find(name);
        if (place && by_place[*place]) {
            mistakes.add(file, 0, fmt::format("has one node {}, but two areas have that device", shown(name)));
        } else if (place) {
            by_place[*place] = device;
        } else {
            mistakes.add(
                file, 0,
                fmt::format(
                    "has no node {}: with measured links, devices.csv names each device by its number in the trace",
                    shown(name)));
        }
    }
    mistakes.throw_if_any();
    std::vector<std::optional<std::size_t>> devices(places.size());
    std::ranges::transform(places, devices.begin(), [&](std::size_t place) { return by_place[place]; });
    return devices;
}

int whole_dbm(float dbm) { return static_cast<int>(std::floor(dbm)); }

std::map<int, float> usual_ratios(const K7File& trace) {
    struct Sum {
        double ratios = 0;
        double rows = 0;
    };
    std::map<int, Sum> sums;
    for (const K7File::Row& row : trace.rows) {
        if (!row.rssi_dbm) continue;
        Sum& sum = sums[whole_dbm(*row.rssi_dbm)];
        sum.ratios += row.delivery_ratio;
        ++sum.rows;
    }
    std::map<int, float> ratios;
    float best = 0;
    for (const auto& [dbm, sum] : sums) {
        best = std::max(best, static_cast<float>(sum.ratios / sum.rows));
        ratios[dbm] = best;
    }
    return ratios;
}

}  // namespace

MeasuredLinks::MeasuredLinks(const std::filesystem::path& file, const Site& site, const Layout& layout)
    : layout_(layout),
      full_power_dbm_(static_cast<float>(site.radio().hardware.tx_power_dbm)),
      weakest_dbm_(static_cast<float>(site.radio().noise_dbm + std::max(1.0, site.radio().lock_db)) +
                   clear_of_noise_db),
      links_(layout.devices()) {
    const K7File trace = read_k7(file);
    const auto devices = match_devices(trace, site, file.string());
    usual_ratios_ = usual_ratios(trace);
    series_ = sort_into_series(trace);
    std::set<std::size_t> nodes;
    for (std::size_t node = 0; node < devices.size(); ++node) {
        if (devices[node]) nodes.insert(node);
    }
    auto histories = link_histories(series_, nodes);
    if (!histories) {
        throw BadInput(fmt::format("{}: gives the plant's devices more than the limit of {} links", file.string(),
                                   limits::measured_links));
    }
    for (auto& [ends, history] : *histories) {
        links_[devices[ends.first].value()][layout.first_radio(devices[ends.second].value())] = std::move(history);
    }
    for (std::size_t device = 0; device < layout.devices(); ++device) links_[device][layout.first_radio(device)] = {};
}

void MeasuredLinks::for_each_pair(float least_db, const Visit& visit) const {
    for (RadioId from = 0; from < layout_.radios(); ++from) {
        for (const auto& [first, history] : links_[layout_.device_of(from)]) {
            const float best_db =
                within_device({from, first}) ? between_own_radios_db : gain_of({history.strongest_dbm(), 1});
            for (RadioId to = first; to < layout_.end_radio(layout_.device_of(first)); ++to) {
                if (to != from && best_db >= least_db) visit(from, to, best_db);
            }
        }
    }
}

float MeasuredLinks::mean_gain_db(Link link, float least_db) const {
    if (within_device(link)) return unless_under(least_db, between_own_radios_db);
    const std::optional<float> dbm = history_of(link).mean_rssi_dbm(link.channel);
    return dbm ? unless_under(least_db, *dbm - full_power_dbm_) : silence_db;
}

void MeasuredLinks::answer(std::span<Probe> probes, TrueTime time) {
    for (Probe& probe : probes) {
        const auto state = history_of(probe.link).at(probe.link.channel, time.time_since_epoch());
        probe.gain_db =
            state ? unless_under(probe.least_db, gain_of(*state)) : mean_gain_db(probe.link, probe.least_db);
    }
}

float MeasuredLinks::delivery_ratio(Link link, float under_full_power_db, TrueTime now) const {
    const auto state = history_of(link).at(link.channel, now.time_since_epoch());
    if (!state) return 1;
    // The trace has no burst at a lower power, so the link is taken to lose as much as its weaker links do.
    const float usual = usual_ratio(state->rssi_dbm);
    return state->delivery_ratio * (usual > 0 ? usual_ratio(state->rssi_dbm - under_full_power_db) / usual : 1);
}

const LinkHistory& MeasuredLinks::history_of(Link link) const {
    static const LinkHistory none;
    const auto& receivers = links_[layout_.device_of(link.from)];
    const auto found = receivers.find(layout_.first_radio(layout_.device_of(link.to)));
    return found == receivers.end() ? none : found->second;
}

bool MeasuredLinks::within_device(Link link) const {
    return layout_.device_of(link.from) == layout_.device_of(link.to);
}

float MeasuredLinks::gain_of(const LinkHistory::State& state) const {
    return (state.delivery_ratio > 0 ? std::max(state.rssi_dbm, weakest_dbm_) : state.rssi_dbm) - full_power_dbm_;
}

float MeasuredLinks::usual_ratio(float rssi_dbm) const {
    if (usual_ratios_.empty()) return 1;
    const auto above = usual_ratios_.upper_bound(whole_dbm(rssi_dbm));
    return above == usual_ratios_.begin() ? above->second : std::prev(above)->second;
}

}  // namespace punctual
