#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "punctual/air/counters.hpp"
#include "punctual/core/ids.hpp"

namespace punctual {

/// One directed link's use in the scored seconds, for the page's map.
struct LinkLoad {
    Address from{};
    Address to{};
    std::uint64_t frames = 0;
};

/// What only the driver of a run knows.
struct RunFigures {
    std::string driver;                 ///< "sim" or "run".
    std::optional<std::uint64_t> seed;  ///< A record's rows don't say it.
    double wall_s = 0;
    std::uint64_t processes = 1;
    std::uint64_t frames = 0;  ///< Over the whole run.
    AirCounters air;           ///< Over the scored seconds.
    /// Any other figures, by group and name, such as `["live"]["air_lag_p99_ms"]`.
    /// Each group is a line of the text and an object in summary.json.
    std::map<std::string, std::map<std::string, double>> groups;
    /// Unicast frames sent. Without it, the page draws each flow's first hop.
    std::vector<LinkLoad> links;
};

}  // namespace punctual
