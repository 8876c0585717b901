#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/mesh/manage/deployment.hpp"
#include "punctual/mesh/manage/link_health.hpp"
#include "punctual/mesh/root_carrier.hpp"

namespace punctual::mesh {

/// What planning needs of the directory. Each list is sorted.
struct Lists {
    Lists() = default;
    explicit Lists(const Directory& directory);

    std::uint64_t version = 0;
    std::vector<Address> gateways;
    std::vector<Address> devices;
    std::vector<Address> nodes;          ///< Both.
    std::vector<Address> gateways_ever;  ///< With those that have left, so that none ever changes its place.
    std::optional<Address> changing;     ///< The gateway that is being added or removed. It is to have no cell.
    std::vector<FlowSpec> flows;
    std::map<FlowId, Address> devices_of_removed_flows;
    /// Changes whenever a device or gateway is removed or replaced.
    std::uint64_t revocations = 0;

    [[nodiscard]] std::vector<FlowSpec> flows_of(const std::vector<Address>& some_devices) const;
};

/// What a device has said of its parts.
struct Holding {
    struct Word {
        PlanVersion version = 0;
        NetworkTime told_at;

        static auto fields(auto& self) { return std::tie(self.version, self.told_at); }
    };

    Address device{};
    NetworkTime empty_at = NetworkTime();  ///< When it last said that it has none.
    std::vector<Word> confirmed;           ///< Since then.
    Challenge challenge{};
    NetworkTime challenged_at = NetworkTime();

    static auto fields(auto& self) {
        return std::tie(self.device, self.empty_at, self.confirmed, self.challenge, self.challenged_at);
    }
    /// The result does not depend on the order in which words arrive.
    void merge(const Holding& other);
};

struct GatewayLoad {
    std::uint16_t percent = 0;  ///< Of one radio's time, for its messages.
    bool is_full = false;
    bool has_an_alarm = false;  ///< As `Surge` tells it.

    static auto fields(auto& self) { return std::tie(self.percent, self.is_full, self.has_an_alarm); }
};

/// Versions count the milliseconds of network time.
inline NetworkTime issued_at(PlanVersion version) { return NetworkTime{static_cast<std::int64_t>(version) * 1ms}; }

/// All that a gateway knows of the mesh.
struct PlantView {
    Address self{};
    Hardware hardware;  ///< With the channels that new plans are to use.
    const Fitted* fitted = &default_fitted;
    RootCarrierHost& host;
    Lists lists;
    SurveyPool survey;
    std::map<Address, GatewayLoad> loads;  ///< As each gateway last told it while it was ready.

    // These hold for one epoch.

    SharedTime time;
    std::vector<PlannedGateway> ready;  ///< Those that serve and have a survey, in order.
    Deployment deployment;
    std::unordered_map<Address, Holding> holdings;
    LinkHealth health;

    [[nodiscard]] std::int64_t cycle_at(Instant now) const {
        return time.mapping.to_network(now).time_since_epoch() / Timing(hardware).cycle();
    }
    [[nodiscard]] PlanVersion next_version(Instant now) const;
    /// Nothing unless the node is listed.
    [[nodiscard]] std::optional<ParcelKey> key_of(Address node, bool other = false) const;
    [[nodiscard]] bool needs_new_hop_key() const;
    /// Whether its device has confirmed it.
    [[nodiscard]] bool holds(const Part& part) const;
    /// Whether the device has confirmed its part of the plan in force.
    [[nodiscard]] bool is_current(Address device) const;
    /// Whether it is in the plan in force, and lacks patches at most.
    [[nodiscard]] bool has_a_plan(Address device) const;
    /// As in `LinkHealth`. A gateway's death shows on the wire.
    [[nodiscard]] Instant dead_since(Address relay) const;
    /// Whether the device has told that it has lost this parent, or the parent is dead.
    [[nodiscard]] bool is_parted(Instant now, Address device, Address parent) const;
    /// In percent of one radio's time.
    [[nodiscard]] std::size_t load_of(Address gateway) const {
        return loads.contains(gateway) ? loads.at(gateway).percent : 0;
    }
    [[nodiscard]] bool is_ready(Address gateway) const;
    /// Whether all its gateways are ready.
    [[nodiscard]] bool can_run(const Region& region) const;
    /// Whether it should start once it has been delivered.
    [[nodiscard]] bool wants(const Change& change) const;
    /// Whether a whole plan is on its way to the devices. No other is begun meanwhile, unless the gateways change.
    [[nodiscard]] bool is_changing() const;
    [[nodiscard]] bool starts_here(const std::vector<Address>& way) const { return !way.empty() && way.back() == self; }
    /// As `ancestors`. Empty for an orphan: a device whose plan leads to no gateway that is ready.
    [[nodiscard]] std::vector<Address> way_in_force(Instant now, Address device) const;
};

}  // namespace punctual::mesh
