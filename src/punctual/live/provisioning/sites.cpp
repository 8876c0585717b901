#include "punctual/live/provisioning/sites.hpp"

#include <unordered_map>

#include "punctual/host/setup_file.hpp"

template <>
struct punctual::Fields<punctual::Position> {
    static auto of(auto& self) { return std::tie(self.x_m, self.y_m); }
};

namespace punctual::live {
namespace {

constexpr std::string_view sites_file = "sites";
/// Devices learn of a changed flow this much later than gateways, at most.
constexpr Duration look_gap = 50ms;

}  // namespace

void write_sites(const Path& air_folder, const Plant& plant) {
    const Sites sites{plant.directory.version, plant.directory.devices, plant.positions};
    net::write_private_file(air_folder / sites_file, host::setup_text(sites));
}

Sites read_sites(const Path& air_folder) { return host::read_setup<Sites>(air_folder / sites_file); }

bool extend(Plant& plant, const Sites& sites) {
    std::unordered_map<Address, std::size_t> places;
    for (const DeviceEntry& device : plant.directory.devices) places.emplace(device.address, places.size());
    bool changed = false;
    for (std::size_t i = 0; i < sites.devices.size(); ++i) {
        const auto [place, added] = places.emplace(sites.devices[i].address, places.size());
        if (added) {
            plant.directory.devices.push_back(sites.devices[i]);
            plant.positions.emplace_back();
        }
        const bool moved = std::exchange(plant.positions[place->second], sites.positions.at(i)) != sites.positions[i];
        // A node's crystal is drawn from its name, letter for letter.
        const bool renamed =
            std::exchange(plant.directory.devices[place->second].name, sites.devices[i].name) != sites.devices[i].name;
        changed = changed || added || moved || renamed;
    }
    return changed;
}

SitesWatch::SitesWatch(net::Loop& loop, Path air_folder, std::function<void(const Sites&)> handler)
    : folder_(std::move(air_folder)), handler_(std::move(handler)), ticker_(loop, look_gap, [this] { look(); }) {}

void SitesWatch::look() {
    std::error_code missing;
    const auto written = std::filesystem::last_write_time(folder_ / sites_file, missing);
    if (missing || std::exchange(seen_, written) == written) return;
    Sites sites;
    try {
        sites = read_sites(folder_);
    } catch (const std::runtime_error&) {
        seen_ = {};  // Someone is still copying it here.
        return;
    }
    handler_(sites);
}

}  // namespace punctual::live
