#include "punctual/air/site.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "punctual/air/mixing.hpp"
#include "punctual/plant/settings.hpp"

namespace punctual {
namespace {

/// The settings that one air has only once, by their keys.
std::vector<std::pair<std::string_view, std::string>> settings_of_the_air(const RadioSettings& radio) {
    return {{"bitrate_kbps", fmt::to_string(radio.hardware.bitrate_kbps)},
            {"noise_dbm", fmt::to_string(radio.noise_dbm)},
            {"host_delay_us", fmt::to_string(radio.host_delay.count())},
            {"ifs_us", fmt::to_string(radio.ifs.count())},
            {"fading_s", fmt::to_string(radio.fading_s)},
            {"lock_db", fmt::to_string(radio.lock_db)},
            {"capture_db", fmt::to_string(radio.capture_db)},
            {"links", trace_in_words(radio.links)},
            {"noise_trace", trace_in_words(radio.noise_trace)}};
}

void check_one_air(const std::vector<Site::Area>& areas) {
    if (areas.size() < 2) return;
    const auto first = settings_of_the_air(areas.front().radio);
    std::vector<std::string> mistakes;
    for (const Site::Area& area : areas) {
        const auto own = settings_of_the_air(area.radio);
        for (std::size_t i = 0; i < own.size(); ++i) {
            if (own[i] == first[i]) continue;
            mistakes.push_back(fmt::format("area {} has radio.{} = {}, and area {} has {}; in one air they must agree",
                                           area.name, own[i].first, own[i].second, areas.front().name,
                                           first[i].second));
        }
    }
    if (!mistakes.empty()) throw BadInput(fmt::to_string(fmt::join(mistakes, "\n")));
}

void assign_networks(std::vector<Site::Area>& areas) {
    std::set<std::uint16_t> taken;
    for (const Site::Area& area : areas) {
        if (area.radio.network) taken.insert(*area.radio.network);
    }
    std::uint16_t next = 0;
    for (Site::Area& area : areas) {
        while (taken.contains(next)) ++next;
        area.network = area.radio.network ? *area.radio.network : next++;
    }
}

}  // namespace

std::uint64_t Site::Area::own_seed(std::uint64_t run_seed) const { return mix(run_seed, name); }

Site::Site(const std::vector<NamedPlant>& plants) : radio_(plants.at(0).plant->radio) {
    Hardware& widest = radio_.hardware;
    for (const auto& [name, plant] : plants) {
        const std::size_t first = devices_.size();
        for (std::size_t i = 0; i < plant->directory.devices.size(); ++i) {
            const DeviceEntry& entry = plant->directory.devices[i];
            devices_.push_back({entry.name, entry.address, entry.role == Role::gateway, plant->positions[i],
                                static_cast<std::uint16_t>(areas_.size())});
        }
        areas_.push_back({name, plant->radio, first, devices_.size()});
        widest.tx_power_dbm = std::max(widest.tx_power_dbm, plant->radio.hardware.tx_power_dbm);
        for (const Channel channel : plant->radio.hardware.channels) {
            if (std::ranges::count(widest.channels, channel) == 0) widest.channels.push_back(channel);
        }
    }
    check_one_air(areas_);
    assign_networks(areas_);
}

}  // namespace punctual
