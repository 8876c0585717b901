#pragma once

#include <map>
#include <set>

#include "punctual/core/directory.hpp"
#include "punctual/core/plant_keys.hpp"

namespace punctual::mesh {

/// Each node's own key as a gateway derives it, and during a renewal, which of its two a device is using.
class NodeKeys {
public:
    explicit NodeKeys(const Key& founding) : founding_(founding) {}

    void set_directory(const Directory& directory);
    void set(const PlantKeys& keys);

    /// Nothing unless the node is listed.
    [[nodiscard]] std::optional<KeyPair> of(Address node) const;
    /// Also for one that no longer is.
    [[nodiscard]] KeyPair of(Address node, std::uint32_t hardware) const;
    [[nodiscard]] std::uint32_t hardware(Address node) const { return hardware_.at(node); }
    /// What that gateway derives hop keys from.
    [[nodiscard]] Key secret_of(Address gateway) const;
    [[nodiscard]] std::uint32_t hop_renewals() const { return plant_.hop_renewals; }

    /// Something of the device's has been opened, with its `other` key or its `sealing` one.
    void on_heard(Address device, bool other);
    [[nodiscard]] bool uses_other(Address device) const { return !seals_with_next() && renewed_.contains(device); }
    [[nodiscard]] std::vector<Address> renewed() const { return {renewed_.begin(), renewed_.end()}; }

private:
    [[nodiscard]] bool seals_with_next() const { return plant_.stage == PlantKeys::Stage::switched; }

    Key founding_;
    PlantKeys plant_;
    std::map<Address, std::uint32_t> hardware_;  ///< Of each listed node.
    std::map<Address, std::string> names_in_keys_;
    std::set<Address> gateways_;
    std::set<Address> renewed_;
};

}  // namespace punctual::mesh
