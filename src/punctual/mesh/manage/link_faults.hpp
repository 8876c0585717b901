#pragma once

#include <map>
#include <span>
#include <vector>

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// The planned links that nodes have reported as broken, which the next plan should avoid.
class LinkFaults {
public:
    /// Any report of a node that has a part in the plan.
    void on_report(Instant now, Address node, const DeviceReport& report, const PlantView& view);
    void forgive(Instant now);

    /// The nodes that have reported a fault for which no plan has allowed yet.
    [[nodiscard]] std::vector<Address> unplanned() const;
    /// Makes the faults show in a survey. They stay usable, since a poor link is better than none.
    void discount(std::vector<RadioReport>& survey) const;
    /// `nodes` is sorted.
    void on_planned(std::span<const Address> nodes);

private:
    struct Fault {
        Address reporter{};
        Address neighbour{};
        Instant reported_at;
        bool planned = false;
        bool neighbour_may_be_dead = false;  ///< It is a device, and has not been heard since.
    };

    std::map<std::pair<Address, Address>, Fault> faults_;  ///< By their ends, in order.
    std::map<Address, Instant> took_plan_at_;              ///< When each device last asked for a plan or confirmed one.
};

}  // namespace punctual::mesh
