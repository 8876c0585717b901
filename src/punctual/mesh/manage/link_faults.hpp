#pragma once

#include <map>
#include <set>
#include <vector>

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// The links that nodes have reported as lost, which plans avoid until the same nodes find them mended.
class LinkFaults {
public:
    enum class Allowance : std::uint8_t { none, patch, whole_plan };

    explicit LinkFaults(const PlantView& view) : view_(view) {}

    /// True if the plan in force relies on a link that this node has lost.
    bool on_report(Instant now, Address node, const DeviceReport& report);
    /// Something else explains what this node's links have suffered, such as noise that the next plan avoids.
    void excuse(Instant now, Address node);
    /// A plan that is being made for these sorted nodes allows for their faults as they stand.
    void on_planned(Instant now, std::span<const Address> nodes, Allowance allowance);

    /// Makes the faults show in a survey, and other losses too. The links stay usable, since a poor one is better than
    /// none.
    void discount(Instant now, std::vector<RadioReport>& survey,
                  const std::function<bool(Address, Address)>& is_lost_too) const;
    /// The faults that have lasted, or have ended, since the last whole plan: who reported each, and since when.
    [[nodiscard]] std::vector<std::pair<Address, Instant>> changes(
        Instant now, const std::function<bool(Address)>& plans_are_cheap) const;
    /// How many nodes of a region their neighbours have lost lately. A death or an obstacle concerns only a few.
    [[nodiscard]] std::size_t newly_lost(Instant now, std::size_t region, Duration within) const;
    /// Whether a link that this node has lost is no passing fade: it has lasted, or others have lost that neighbour
    /// too.
    /// With `trusts_children`, a node's word on its parent is enough.
    [[nodiscard]] bool is_confirmed(Instant now, Address node, bool trusts_children) const;

private:
    struct Fault {
        Instant since;
        Instant until;  ///< It is forgiven then, unless a report renews it.
        bool is_mended = true;
        int times_lost = 0;
        Allowance allowance = Allowance::none;
    };

    void shun(const std::set<Address>& dead, std::vector<RadioReport>& survey) const;
    [[nodiscard]] bool awaits_part(Instant now, Address node) const;
    [[nodiscard]] bool has_ignored_its_part(Instant now, Address node) const;
    [[nodiscard]] bool is_changing_plans(Instant now, Address node) const;

    const PlantView& view_;
    std::map<std::pair<Address, Address>, Fault> faults_;  ///< By the reporter, and its neighbour.
    std::map<Address, Instant> heard_at_;
    std::map<Address, Instant> asked_at_;  ///< For a plan. Its confirmation counts too.
    std::set<Address> asking_;
};

}  // namespace punctual::mesh
