#include "punctual/live/bench/device_keeper.hpp"

#include "punctual/client/access.hpp"
#include "punctual/live/bench/parts.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::live {
namespace {

std::set<std::string> names_of(const std::vector<DeviceEntry>& devices) {
    std::set<std::string> names;
    for (const DeviceEntry& device : devices) names.insert(device.name);
    return names;
}

}  // namespace

DeviceKeeper::DeviceKeeper(net::Loop& loop, StateFolder state, const Directory& directory, const RunSettings& settings,
                           Cluster& cluster, Director& director)
    : settings_(settings),
      state_(std::move(state)),
      cluster_(cluster),
      director_(director),
      version_(directory.version),
      devices_(directory.devices),
      names_(names_of(directory.devices)),
      watch_(loop, state_.air(), [this](const Sites& sites) { follow(sites); }) {
    for (const std::string& name : settings.elsewhere) elsewhere_.insert(folded(name));
}

void DeviceKeeper::follow(const Sites& sites) {
    if (sites.version == version_ && sites.devices == devices_) return;
    version_ = sites.version;
    devices_ = sites.devices;
    const std::set<std::string> before = std::exchange(names_, names_of(sites.devices));
    for (std::size_t part = 0; part < cluster_.parts().size(); ++part) {
        if (cluster_.parts()[part].kind == Part::Kind::gateway && !names_.contains(cluster_.parts()[part].name))
            cluster_.retire(part);
        if (cluster_.parts()[part].kind != Part::Kind::devices) continue;
        // A process that dies is started again with the devices that are left.
        if (keep_devices(cluster_.part(part), names_)) {
            cluster_.order(part, Reload{});
        } else {
            cluster_.retire(part);
        }
    }
    for (const auto& [name, address, role, hardware] : sites.devices) {
        // A second host for one address would take its radio, and use its nonces from another boot counter.
        if (before.contains(name) || elsewhere_.contains(folded(name))) continue;
        role == Role::gateway ? start_gateway(name) : director_.revive(cluster_.add(device_part(state_, name)), 0s);
    }
}

void DeviceKeeper::start_gateway(const std::string& name) {
    const client::Addresses addresses = client::read_addresses(state_.root / client::addresses_file);
    const auto address = addresses.gateways.find(name);
    if (elsewhere_.contains("gateways") || address == addresses.gateways.end() || address->second.host != net::loopback)
        return;
    const auto rank = static_cast<std::size_t>(std::ranges::count(cluster_.parts(), Part::Kind::gateway, &Part::kind));
    director_.revive(cluster_.add(gateway_part(settings_, state_, name, rank)), 0s);
}

}  // namespace punctual::live
