#include "punctual/mesh/manage/strays.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// A device that has not pleaded for this long has found its way again, or is off.
constexpr Duration plea_life = 20s;
/// A survey takes a tenth of a channel's time for about this long. More at once would break the neighbours' links.
constexpr Duration probing_time = 3s;
constexpr std::ptrdiff_t most_probing = 8;
/// For the next part of a survey.
constexpr Duration part_patience = 2s;
/// For a survey that has been requested, and for those of the strays through which a stray is reached.
constexpr Duration requested_survey_patience = 8s;
/// Over the sensitivity. Such a link works although its one beacon may have been lucky.
constexpr double ample_margin_db = 12;
/// Over a weaker one, a parcel would hold up the others for seconds and then fail.
constexpr double least_margin_db = 2;

}  // namespace

bool Strays::contains(Instant now, Address device) const {
    const auto stray = strays_.find(device);
    return stray != strays_.end() && now < stray->second.heard_at + plea_life;
}

void Strays::on_stray(Instant now, Address device, const DeviceReport& report) {
    if (!contains(now, device)) {
        const bool is_known =
            report.links.empty() ||
            std::ranges::count(view_.survey.links_of(device), report.links.front().from, &LinkReport::from) > 0;
        strays_[device] = {.has_moved = !is_known};
    }
    Stray& stray = strays_.at(device);
    stray.heard_at = now;
    for (const LinkReport& link : report.links) {
        std::erase_if(stray.links, [&](const LinkReport& old) { return old.from == link.from; });
        stray.links.push_back(link);
    }
    if (report.purpose == DeviceReport::Purpose::plea) return void(stray.surveyed_at = never);
    stray.surveyed_at = now + (report.ends_survey ? 0s : part_patience);
    Surroundings& around = surroundings_[device];
    around.has_moved |= stray.has_moved;
    around.heard.clear();
    for (const LinkReport& link : stray.links) around.heard.insert(link.from);
    for (const LinkLoss& loss : report.losses) around.watched.insert(loss.neighbour);
}

std::vector<Strays::Ends> Strays::on_losses(Address device, const LinkLosses& losses) {
    std::vector<Ends> mended;
    if (!surroundings_.contains(device)) return mended;
    for (const Address neighbour : surroundings_.at(device).watched) {
        if (std::ranges::count(losses, neighbour, &LinkLoss::neighbour) == 0) mended.emplace_back(device, neighbour);
    }
    // What cut the device off has ended, and may have hidden its other neighbours too.
    if (!mended.empty()) surroundings_.erase(device);
    return mended;
}

std::vector<Strays::Ends> Strays::on_report(Instant now, Address node, const DeviceReport& report) {
    using enum DeviceReport::Purpose;
    if (report.purpose == news) return on_losses(node, report.losses);
    if (report.purpose == plea || (report.purpose == survey && contains(now, node))) on_stray(now, node, report);
    if (const Part* part = view_.deployment.find(node); report.purpose == confirm && contains(now, node)) {
        const Stray& stray = strays_.at(node);
        const bool is_surveying = now < std::min(stray.turn_at + requested_survey_patience, stray.surveyed_at);
        if (part != nullptr && report.held == part->version && !is_surveying) strays_.erase(node);
    }

    std::vector<Ends> restored;
    // A device that has not restarted may name links that it heard long ago.
    if (report.held) return restored;
    for (const LinkReport& link : report.links) {
        if (restore(node, link.from)) restored.emplace_back(node, link.from);
    }
    const auto holding = view_.holdings.find(node);
    if (report.purpose != ask || holding == view_.holdings.end() || holding->second.challenge == report.challenge)
        return restored;
    // The node has restarted. It has forgotten its losses, and may have been off while its neighbours surveyed.
    for (auto& [device, around] : surroundings_) {
        if (device == node) around.watched.clear();
        const bool was_neighbour = std::ranges::count(view_.survey.links_of(device), node, &LinkReport::from) > 0;
        if (was_neighbour && !around.has_moved && around.heard.insert(node).second) restored.emplace_back(device, node);
    }
    return restored;
}

bool Strays::restore(Address one, Address other) {
    bool is_news = false;
    for (const auto& [hearer, sender] : {Ends(one, other), Ends(other, one)}) {
        if (surroundings_.contains(hearer)) is_news |= surroundings_.at(hearer).heard.insert(sender).second;
    }
    return is_news;
}

bool Strays::has_vanished(Address one, Address other) const {
    const auto has_missed = [&](Address hearer, Address sender) {
        const auto around = surroundings_.find(hearer);
        return around != surroundings_.end() && !around->second.heard.contains(sender);
    };
    return has_missed(one, other) || has_missed(other, one);
}

bool Strays::take_turn(Instant now, Address device) {
    const auto is_probing = [&](const auto& entry) { return now < entry.second.turn_at + probing_time; };
    if (!contains(now, device) || std::ranges::count_if(strays_, is_probing) >= most_probing) return false;
    strays_.at(device).turn_at = now;
    return true;
}

/// Dijkstra's algorithm. The links rest on one beacon each, so a weak one counts for many hops.
std::vector<Address> Strays::way_from(Instant now, Address device, std::span<const LinkReport> links) const {
    const auto is_stray = [&](Address node) { return contains(now, node); };
    const auto links_of = [&](Address node) -> std::span<const LinkReport> {
        if (node == device) return links;
        return is_stray(node) ? strays_.at(node).links : view_.survey.links_of(node);
    };
    std::set<Address> reached;
    std::multimap<double, std::vector<Address>> ways{{0, {device}}};
    while (!ways.empty()) {
        auto [cost, way] = *ways.begin();
        ways.erase(ways.begin());
        if (!reached.insert(way.back()).second) continue;
        if (!is_stray(way.back())) {
            const std::vector<Address> planned = view_.way_in_force(now, way.back());
            if (std::ranges::any_of(planned, is_stray)) continue;
            way.insert(way.end(), planned.begin(), planned.end());
        }
        if (way.size() > most_route_hops) continue;
        if (view_.is_ready(way.back())) return {way.begin() + 1, way.end()};
        for (const LinkReport& link : links_of(way.back())) {
            const double margin_db = link.best_dbm() - view_.hardware.sensitivity_dbm;
            if (margin_db < least_margin_db) continue;
            ways.emplace(cost + 1 + std::max(ample_margin_db - margin_db, 0.0), way)->second.push_back(link.from);
        }
    }
    return {};
}

std::vector<std::pair<Address, std::size_t>> Strays::take_surveyed(Instant now) {
    std::erase_if(strays_, [&](const auto& entry) {
        return !contains(now, entry.first) || !std::ranges::binary_search(view_.lists.devices, entry.first);
    });
    const auto is_unsurveyed = [&](Address node) { return contains(now, node) && now < strays_.at(node).surveyed_at; };
    std::vector<std::pair<Address, std::size_t>> placed;
    for (const auto& [device, stray] : strays_) {
        if (is_unsurveyed(device)) continue;
        const std::vector<Address> way = way_from(now, device, stray.links);
        if (way.empty() ||
            (std::ranges::any_of(way, is_unsurveyed) && now < stray.surveyed_at + requested_survey_patience))
            continue;
        if (const auto region = view_.deployment.region_of(way.back())) placed.emplace_back(device, *region);
    }
    for (const auto& [device, region] : placed) strays_.erase(device);
    return placed;
}

}  // namespace punctual::mesh
