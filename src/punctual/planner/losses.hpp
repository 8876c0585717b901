#pragma once

#include "punctual/planner/trial.hpp"

namespace punctual::planner {

/// What one device's loss costs, of the loops that are whole with it. A relay's own loops don't count.
struct Loss {
    std::size_t device = 0;
    std::set<std::string> lost;         ///< Still not whole when the watch ends.
    std::set<std::string> interrupted;  ///< Whole again by then.
    double share = 1;                   ///< In the `share_watch` after the loss.
};

struct Losses {
    Trial intact;
    /// Every gateway, and every relay on the way of another device's loop. The dearest first.
    std::vector<Loss> losses;
};

inline constexpr Duration loss_watch = 30s;
inline constexpr Duration share_watch = 5s;
/// From the start of the watch until the device loses power.
inline constexpr Duration loss_delay = 5s;

/// Runs the plant into the scenario's first alarm, and from there once for each device. No other thread may be running.
Losses find_losses(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options);

}  // namespace punctual::planner
