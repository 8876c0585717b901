#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "punctual/mesh/manage/parcel_contents.hpp"
#include "punctual/mesh/manage/plan_order.hpp"

namespace punctual::mesh {

struct Region {
    Members members;          ///< Only those that its plan has.
    PlanVersion planned = 0;  ///< Of its last whole plan. Its members' parts are no older.
    std::int64_t start_cycle = 0;
    Tag flows_digest = 0;  ///< Of the flows that it was planned for.

    static auto fields(auto& self) { return std::tie(self.members, self.planned, self.start_cycle, self.flows_digest); }
};

/// What holds for the plans of a whole plant.
struct Layout {
    PlanVersion version = 0;
    std::vector<Region> regions;
    Key hop_key{};
    std::uint64_t lists_version = 0;
    std::uint64_t revocations = 0;  ///< As `Lists` counted them when the hop key was made.

    static auto fields(auto& self) {
        return std::tie(self.version, self.regions, self.hop_key, self.lists_version, self.revocations);
    }
};

/// What one node is to hold.
struct Part {
    Address node{};
    PlanVersion version = 0;
    std::optional<Address> parent;
    std::optional<Address> former_parent;  ///< Until the assignment starts.
    SealedAssignment assignment;

    static auto fields(auto& self) {
        return std::tie(self.node, self.version, self.parent, self.former_parent, self.assignment);
    }
};

/// A change to a `Deployment`, or all of one.
struct PlanUpdate {
    Layout layout;
    std::vector<Part> parts;

    static auto fields(auto& self) { return std::tie(self.layout, self.parts); }
};

/// The plans that the gateways have issued in one epoch. The higher version wins, for the layout and for each part, so
/// gateways that have had the same updates agree, and any of them can carry on.
class Deployment {
public:
    void merge(const PlanUpdate& update);
    [[nodiscard]] PlanUpdate whole() const;

    [[nodiscard]] const Layout& layout() const { return layout_; }
    [[nodiscard]] const std::map<Address, Part>& parts() const { return parts_; }
    [[nodiscard]] const Part* find(Address node) const;
    /// Its place in the layout.
    [[nodiscard]] std::optional<std::size_t> region_of(Address node) const;
    /// The parent that the node has in this cycle.
    [[nodiscard]] std::optional<Address> parent_at(Address node, std::int64_t cycle) const;

private:
    Layout layout_;
    std::map<Address, Part> parts_;
    std::map<Address, std::size_t> regions_;
};

/// The nodes above `node`, nearest first, up to the first that has no parent. Empty if a parcel's route can't hold
/// them.
std::vector<Address> ancestors(Address node, const std::function<std::optional<Address>(Address)>& parent_of);

}  // namespace punctual::mesh
