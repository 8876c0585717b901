#pragma once

#include "punctual/planner/batch.hpp"

namespace punctual::planner {

/// Loads are messages a second, of the flows that the quiet plant admits. A cell is the flows whose way ends at its
/// gateway in the quiet plant.
struct GatewayRoom {
    std::size_t device = 0;
    double load = 0;  ///< In the scenario, or quiet without one.
    double share = 1;
    double carried = 0;            ///< The highest load that it carried, below any that it failed at.
    std::optional<double> failed;  ///< The lowest load that it did not carry.

    [[nodiscard]] double headroom() const { return carried - load; }
};

struct RelayLoad {
    std::size_t device = 0;
    double on_air = 0;
    double load = 0;   ///< Its own messages and those that it passes on.
    double share = 1;  ///< Of those.
    bool loses_a_loop = false;
};

struct AlarmSize {
    std::size_t sensors = 0;
    double load = 0;  ///< The whole plant's.
    double share = 1;
    std::set<std::string> loops_lost;  ///< Of those that are whole in the quiet plant.

    [[nodiscard]] bool carried() const { return share >= enough_share && loops_lost.empty(); }
};

struct Headroom {
    std::vector<GatewayRoom> gateways;  ///< The least headroom first.
    std::vector<RelayLoad> relays;      ///< The few with the highest loads, in the scenario if there is one.
    /// The lowest load that one of the busiest relays failed at in any run, and the highest below it that one carried.
    /// Each has one radio, so this serves for them all.
    LoadLimits::Limit relay_limit;
    std::size_t left_out = 0;  ///< Flows that the quiet plant does not admit.
    std::size_t can_burst = 0;
    std::set<std::string> loops_lost;    ///< In the scenario, of those that are whole in the quiet plant.
    std::optional<AlarmSize> largest;    ///< Absent if even the quiet plant's load falls short.
    std::optional<AlarmSize> too_large;  ///< The lowest load that was not carried.
};

/// Tries alarms of several sizes. `given` is the scenario's trial, or the quiet one again. `calm` has grown until the
/// quiet trial's scored seconds, under the scenario's lasting conditions.
Headroom find_headroom(const Plant& plant, const Trial& quiet, const Trial& given, Trunk& calm,
                       const PlanOptions& options);

LoadLimits load_limits(const Plant& plant, const Headroom& headroom);

}  // namespace punctual::planner
