#pragma once

#include <map>
#include <memory>

#include "punctual/air/true_time.hpp"
#include "punctual/wire/links.hpp"

namespace punctual::links {

/// What the gateways have said of one node, and when. The ages in each part count back from that part's time.
struct Statement {
    TrueTime at;
    wire::NodeLinks links;  ///< Without its neighbours.
    TrueTime neighbours_at;
    std::shared_ptr<const std::vector<wire::HeardNeighbour>> neighbours;  ///< Never null.
};

/// Each node's latest statement at some time.
using Snapshot = std::map<Address, std::shared_ptr<const Statement>>;

/// The gateways' survey and plan through time.
class History {
public:
    /// Never before the node's last.
    void add(TrueTime at, wire::NodeLinks links);
    /// Keeps what snapshots from this time on need.
    void forget_before(TrueTime time);
    [[nodiscard]] Snapshot at(TrueTime time) const;

private:
    std::map<Address, std::vector<std::shared_ptr<const Statement>>> nodes_;
};

/// From the node itself to where its planned parents end, which is a gateway if it has a way.
std::vector<Address> way_up(const Snapshot& snapshot, Address node);
/// From that gateway to where the plan's route for the valve's commands ends.
std::vector<Address> way_down(const Snapshot& snapshot, Address gateway, FlowId valve);

}  // namespace punctual::links
