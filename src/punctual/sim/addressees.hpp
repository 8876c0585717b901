#pragma once

#include <algorithm>
#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/mesh/plan/radio_id.hpp"

namespace punctual::sim {

/// Tells whom a frame is for. The planned mesh addresses one radio of a gateway, and not the gateway.
class Addressees {
public:
    explicit Addressees(const Directory& directory) : directory_(directory) {}

    /// Of gateways that share a group, it names the first.
    Address node_of(Address destination) {
        if (number(destination) < mesh::first_group_address || destination == broadcast) return destination;
        if (gateways_.empty()) list_gateways();
        const std::size_t place = (number(destination) - mesh::first_group_address) / mesh::most_radios;
        return place < gateways_.size() ? gateways_[place] : destination;
    }

private:
    /// Only when first needed, since most radios of a large plant never send to a gateway.
    void list_gateways() {
        for (const DeviceEntry& entry : directory_.devices) {
            if (entry.role == Role::gateway) gateways_.push_back(entry.address);
        }
        std::ranges::sort(gateways_);
    }

    const Directory& directory_;
    std::vector<Address> gateways_;
};

}  // namespace punctual::sim
