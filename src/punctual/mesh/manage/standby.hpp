#pragma once

#include <vector>

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// Tells which standby plans a plant needs. Each is for one gateway's death, and covers its region and the nearest
/// others.
class Standbys {
public:
    explicit Standbys(const PlantView& view) : view_(view) {}

    /// The regions to divide anew without this gateway. None if its standby plan is later than their plans, or has
    /// been tried since.
    std::vector<Region> take_due(Instant now, Address gateway);
    void forget_tries() { tried_.clear(); }

private:
    [[nodiscard]] bool has_one(Instant now, Address gateway) const;
    /// Whether it sends no commands, and its few children all have links to other gateways.
    [[nodiscard]] bool is_dispensable(const Region& region, Address gateway) const;
    [[nodiscard]] std::vector<Region> around(const std::vector<Region>& all, const Region& own) const;

    const PlantView& view_;
    std::map<Address, PlanVersion> tried_;
};

/// Halves the parts of a large region's standby plan: it drops detours, rescue links and each device's second
/// alternate.
void thin_out(std::vector<EncodedPlan>& plans, const Hardware& hardware);

Members survivors(const std::vector<Region>& regions, Address absent);

}  // namespace punctual::mesh
