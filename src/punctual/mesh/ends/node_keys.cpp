#include "punctual/mesh/ends/node_keys.hpp"

#include <utility>

#include "punctual/core/lineage.hpp"

namespace punctual::mesh {
namespace {

/// For one renewal. A wrong guess fits a 32-bit tag once in 2^32, so these give a forger what two minutes of frames do.
/// Once they are spent, a merged frame in which a device has just changed its key is lost.
constexpr std::uint32_t most_guesses = 1 << 16;

}  // namespace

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
    if (std::exchange(plant_, keys).next == keys.next) return;
    renewed_.clear();
    guesses_ = 0;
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

bool NodeKeys::spend_guess() {
    if (guesses_ == most_guesses) return false;
    ++guesses_;
    return true;
}

}  // namespace punctual::mesh
