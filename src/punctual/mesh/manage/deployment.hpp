#pragma once

#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <span>
#include <unordered_map>
#include <vector>

#include "punctual/mesh/manage/by_address.hpp"
#include "punctual/mesh/manage/plan_keeper.hpp"
#include "punctual/mesh/manage/plan_order.hpp"

namespace punctual::mesh {

/// A region keeps its name through new plans, until the plant is divided in another way.
struct RegionName {
    Edition drawn = 0;
    Address first_gateway{};

    static auto fields(auto& self) { return std::tie(self.drawn, self.first_gateway); }
    bool operator==(const RegionName&) const = default;
};

struct Region {
    Members members;  ///< Only those that its plan has.
    RegionName name;
    Edition planned = 0;
    Tag flows_digest = 0;                    ///< Of the flows that it was planned for.
    Notice notice;                           ///< The one that put it in force.
    std::vector<Channel> channels;           ///< Those that it was planned for.
    NetworkTime ordered_at = NetworkTime();  ///< Its last whole plan allows for all that was known then.

    static auto fields(auto& self) {
        return std::tie(self.members, self.name, self.planned, self.flows_digest, self.notice, self.channels,
                        self.ordered_at);
    }
};

struct HopKey {
    Key key{};
    std::uint64_t revocations = 0;  ///< As `Lists` counted them when it was made.
    std::uint32_t renewals = 0;     ///< Likewise `PlantKeys::hop_renewals`.

    static auto fields(auto& self) { return std::tie(self.key, self.revocations, self.renewals); }
    bool operator==(const HopKey&) const = default;
};

/// Regions that have their plans, and wait for a notice to take the place of others.
struct Change {
    enum class Kind : std::uint8_t {
        next,      ///< As soon as it has been delivered.
        standby,   ///< If `absent` dies.
        comeback,  ///< If `absent` returns. It undoes a standby plan.
    };

    Kind kind = Kind::next;
    std::optional<Address> absent;
    bool is_urgent = false;  ///< Flows are being lost until it starts.
    Edition edition = 0;     ///< The one that its notice names.
    HopKey hop_key;
    std::vector<RegionName> replaces;
    std::vector<Region> regions;
    bool annexes = false;  ///< It replaces none. Its one region takes its devices from those in force.

    static auto fields(auto& self) {
        return std::tie(self.kind, self.absent, self.is_urgent, self.edition, self.hop_key, self.replaces, self.regions,
                        self.annexes);
    }
    [[nodiscard]] bool ends(const RegionName& region) const { return std::ranges::count(replaces, region) > 0; }
};

/// What holds for the plans of a whole plant.
struct Layout {
    PlanVersion version = 0;
    std::vector<Region> regions;  ///< Those in force, or that have been given a start.
    std::vector<Change> changes;  ///< Oldest first.
    HopKey hop_key;
    std::uint64_t lists_version = 0;
    std::vector<PlanVersion> starts;  ///< The last few versions that gave a notice, this one included. Latest first.

    static auto fields(auto& self) {
        return std::tie(self.version, self.regions, self.changes, self.hop_key, self.lists_version, self.starts);
    }
    /// Devices follow the latest notice, so that counts for more than plans which were only issued.
    [[nodiscard]] bool supersedes(const Layout& other) const {
        return std::tie(starts, version) > std::tie(other.starts, other.version);
    }
    /// The regions in force, or before there are any, those of the first plan.
    [[nodiscard]] const std::vector<Region>& standing() const;
    [[nodiscard]] const Key& hop_key_of(Edition edition) const;
    /// Whether all that the change replaces is standing.
    [[nodiscard]] bool allows(const Change& change) const;
    /// Puts the change at this place in force. Set `version` before this and the next.
    void apply(std::size_t place, std::int64_t start_cycle);
    /// Gives each region a new notice of the plan that it has.
    void restate(std::int64_t start_cycle);
    /// Takes a region of `other` back, with its standby plans. Returns false if any of its nodes has a region here, or
    /// the hop key has changed.
    bool take_back(const Layout& other, const Region& region);
};

/// What one node is to hold of one edition.
struct Part {
    Address node{};
    PlanVersion version = 0;
    std::optional<Address> parent;
    SealedAssignment assignment;

    static auto fields(auto& self) { return std::tie(self.node, self.version, self.parent, self.assignment); }
    [[nodiscard]] Edition edition() const { return assignment.patches.value_or(version); }
};

/// A change to a `Deployment`, or some of one.
struct PlanUpdate {
    Layout layout;
    std::vector<Part> parts;

    static auto fields(auto& self) { return std::tie(self.layout, self.parts); }
};

/// The plans that the gateways have issued in one epoch. The later layout wins, and each part's higher version, so
/// gateways that have had the same updates agree, and any of them can carry on.
class Deployment {
public:
    void merge(const PlanUpdate& update);
    /// In updates that are each small enough for a message.
    [[nodiscard]] std::vector<PlanUpdate> whole() const;

    [[nodiscard]] const Layout& layout() const { return layout_; }
    /// Whether gateways that were cut off from each other have both given notices, and none has been given since.
    [[nodiscard]] bool is_disputed() const { return is_disputed_; }
    /// Whether the other side of a dispute had another hop key. A device that left this one for it never comes back.
    [[nodiscard]] bool has_contested_key() const { return contested_key_ == layout_.hop_key.key; }
    [[nodiscard]] const Part* find(Edition edition, Address node) const;
    [[nodiscard]] std::optional<Address> planned_parent(Edition edition, Address node) const;
    /// Those of the region's devices whose parent the node is in the region's plan.
    [[nodiscard]] auto children(const Region& region, Address node) const {
        return planned_children(region.planned, node) |
               std::views::filter([&region](Address child) { return region.members.contains(child); });
    }

    [[nodiscard]] std::vector<Part> parts_of(Address node) const;

    // These tell of the regions in force.

    [[nodiscard]] const Part* find(Address node) const;
    /// Its place in the layout.
    [[nodiscard]] std::optional<std::size_t> region_of(Address node) const { return regions_.of(node); }
    /// The parent that the node has in this cycle.
    [[nodiscard]] std::optional<Address> parent_at(Address node, std::int64_t cycle) const;

private:
    struct Parts {
        std::unordered_map<Address, Part> by_node;
        ByAddress<std::vector<Address>> children;

        void merge(const Part& part);
    };

    [[nodiscard]] std::span<const Address> planned_children(Edition edition, Address node) const;
    void set_layout(const Layout& layout);

    Layout layout_;
    bool is_disputed_ = false;
    std::optional<Key> contested_key_;
    std::map<Edition, Parts> editions_;
    ByAddress<std::optional<std::size_t>> regions_;
    ByAddress<std::optional<Address>> former_parents_;  ///< Until their regions start.
};

/// The nodes above `node`, nearest first, up to the first that has no parent. Empty if a parcel's route can't hold
/// them.
std::vector<Address> ancestors(Address node, const std::function<std::optional<Address>(Address)>& parent_of);

}  // namespace punctual::mesh

template <>
inline constexpr punctual::mesh::Change::Kind punctual::last_value<punctual::mesh::Change::Kind> =
    punctual::mesh::Change::Kind::comeback;
