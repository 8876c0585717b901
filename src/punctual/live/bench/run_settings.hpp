#pragma once

#include <optional>
#include <string>
#include <vector>

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/net/endpoint.hpp"

namespace punctual::live {

struct RunSettings {
    Path plant_folder;
    std::vector<std::string> overrides;
    std::optional<Path> scenario_file;  ///< Without one, the plant serves until it is stopped.
    double settle_s = 0;                ///< By which the scenario has been put off.
    std::optional<Path> record;
    std::optional<Path> state;
    std::optional<Path> addresses;       ///< Default: free ports on loopback.
    std::vector<std::string> elsewhere;  ///< Nodes that someone else starts; "gateways" names them all.
    std::optional<std::uint64_t> device_processes;
    std::optional<std::uint64_t> air_threads;
    std::optional<net::Endpoint> metrics;  ///< The first gateway's; each next one has the next port.
    std::optional<double> start_at;        ///< Unix time of the scenario's 0.
};

}  // namespace punctual::live
