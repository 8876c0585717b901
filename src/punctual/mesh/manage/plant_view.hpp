#pragma once

#include <map>
#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/mesh/manage/deployment.hpp"
#include "punctual/mesh/root_carrier.hpp"

namespace punctual::mesh {

/// What planning needs of the directory. Each list is sorted.
struct Lists {
    Lists() = default;
    explicit Lists(const Directory& directory);

    std::uint64_t version = 0;
    std::vector<Address> gateways;
    std::vector<Address> devices;
    std::vector<Address> nodes;  ///< Both.
    std::vector<FlowSpec> flows;
    std::map<FlowId, Address> devices_of_removed_flows;
    /// Changes whenever a device or gateway is removed or replaced.
    std::uint64_t revocations = 0;

    [[nodiscard]] std::vector<FlowSpec> flows_of(const std::vector<Address>& some_devices) const;
};

/// A device's latest word on its plan.
struct Holding {
    Address device{};
    NetworkTime told_at;
    PlanVersion version = 0;

    static auto fields(auto& self) { return std::tie(self.device, self.told_at, self.version); }
};

/// All that a gateway knows of the mesh.
struct PlantView {
    Address self{};
    Hardware hardware;
    RootCarrierHost& host;
    Lists lists;
    SurveyPool survey;

    // These hold for one epoch.

    SharedTime time;
    Deployment deployment;
    std::map<Address, Holding> holdings;

    [[nodiscard]] std::int64_t cycle_at(Instant now) const {
        return time.mapping.to_network(now).time_since_epoch() / Timing(hardware).cycle();
    }
    /// Nothing unless the node is listed.
    [[nodiscard]] std::optional<ParcelKey> key_of(Address node) const;
    /// Whether the device has confirmed its latest part.
    [[nodiscard]] bool is_current(Address device) const;
};

}  // namespace punctual::mesh
