#include "punctual/live/device_keeper.hpp"

#include "punctual/live/parts.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::live {
namespace {

std::set<std::string> names_of(const std::vector<DeviceEntry>& devices) {
    std::set<std::string> names;
    for (const DeviceEntry& device : devices) names.insert(device.name);
    return names;
}

}  // namespace

DeviceKeeper::DeviceKeeper(net::Loop& loop, StateFolder state, const Directory& directory,
                           const std::vector<std::string>& elsewhere, Cluster& cluster, Director& director)
    : state_(std::move(state)),
      cluster_(cluster),
      director_(director),
      version_(directory.version),
      devices_(directory.devices),
      names_(names_of(directory.devices)),
      watch_(loop, state_.air(), [this](const Sites& sites) { follow(sites); }) {
    for (const std::string& name : elsewhere) elsewhere_.insert(folded(name));
}

void DeviceKeeper::follow(const Sites& sites) {
    if (sites.version == version_ && sites.devices == devices_) return;
    version_ = sites.version;
    devices_ = sites.devices;
    const std::set<std::string> before = std::exchange(names_, names_of(sites.devices));
    for (std::size_t part = 0; part < cluster_.parts().size(); ++part) {
        if (cluster_.parts()[part].kind != Part::Kind::devices) continue;
        // A process that dies is started again with the devices that are left.
        if (keep_devices(cluster_.part(part), names_)) {
            cluster_.order(part, Reload{});
        } else {
            cluster_.retire(part);
        }
    }
    for (const std::string& name : names_) {
        // A second host for one address would take its radio, and use its nonces from another boot counter.
        if (before.contains(name) || elsewhere_.contains(folded(name))) continue;
        director_.revive(cluster_.add(device_part(state_, name)), 0s);
    }
}

}  // namespace punctual::live
