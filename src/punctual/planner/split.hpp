#pragma once

#include <optional>
#include <string>
#include <vector>

#include "punctual/plant/scenario.hpp"

namespace punctual::planner {

struct Split {
    /// For each device, its area. Areas are numbered in the order of their first gateways.
    std::vector<std::size_t> area_of;
    std::size_t areas = 0;
    std::vector<std::string> parted_loops;  ///< Those with devices in more than one area.
    DeviceIndexes unreached;                ///< No usable links lead to them from any gateway.
};

/// Divides a plant where the fewest links cross. Each area has at least three gateways. A loop stays whole unless that
/// would take a device more than a hop out of its way. Without `areas`, there is one for about six gateways, and at
/// least two if there are gateways for two. Throws BadInput if there are too few.
Split split_plant(const Plant& plant, std::optional<std::size_t> areas);

}  // namespace punctual::planner
