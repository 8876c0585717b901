#include "punctual/mesh/ends/node_keys.hpp"

#include <utility>

#include "punctual/core/lineage.hpp"

namespace punctual::mesh {

void NodeKeys::set_directory(const Directory& directory) {
    hardware_.clear();
    gateways_.clear();
    for (const DeviceEntry& device : directory.devices) {
        hardware_[device.address] = device.hardware;
        if (device.role == Role::gateway) gateways_.insert(device.address);
        std::string name = name_in_key(directory, device);
        if (!name.empty() || names_in_keys_.contains(device.address)) names_in_keys_[device.address] = std::move(name);
    }
}

void NodeKeys::set(const PlantKeys& keys) {
    if (std::exchange(plant_, keys).next != keys.next) renewed_.clear();
}

std::optional<KeyPair> NodeKeys::of(Address node) const {
    const auto listed = hardware_.find(node);
    return listed != hardware_.end() ? std::optional(of(node, listed->second)) : std::nullopt;
}

KeyPair NodeKeys::of(Address node, std::uint32_t hardware) const {
    // A gateway's wraps only its own plans, which never go on the air.
    const KeyPair plant = gateways_.contains(node) ? KeyPair{founding_} : plant_.of_gateways(founding_);
    const auto named = names_in_keys_.find(node);
    return plant.of_device(node, hardware, named != names_in_keys_.end() ? named->second : "");
}

Key NodeKeys::secret_of(Address gateway) const {
    return plant_.of_gateways(founding_).of_device(gateway, 0, "").sealing;
}

void NodeKeys::on_heard(Address device, bool other) {
    if (plant_.next && other != seals_with_next()) renewed_.insert(device);
}

}  // namespace punctual::mesh
