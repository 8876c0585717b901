#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

namespace punctual {

/// In a plant's folder, and in each of its gateways'.
inline constexpr std::string_view load_limits_file = "headroom.toml";

/// The loads that `plan` found a plant to carry, in messages a second. Headroom is one of these less the present load.
struct LoadLimits {
    struct Limit {
        double carried = 0;
        std::optional<double> failed;  ///< Absent if no alarm was too much for it.

        bool operator==(const Limit&) const = default;
    };

    std::size_t gateway_radios = 0;
    std::map<std::string, Limit> gateways;
    Limit relay;
    std::size_t largest_alarm = 0;            ///< In sensors.
    std::set<std::string> loops_beyond;       ///< What the next larger alarm costs.
    std::set<std::string> loops_in_scenario;  ///< What the scenario of the plan costs.

    bool operator==(const LoadLimits&) const = default;
};

class Mistakes;

/// Nothing if the folder has no such file.
std::optional<LoadLimits> read_load_limits(const std::filesystem::path& folder, Mistakes& mistakes);
std::string to_toml(const LoadLimits& limits);

}  // namespace punctual
