#pragma once

#include <set>

#include "punctual/live/bench/director.hpp"
#include "punctual/live/bench/run_settings.hpp"
#include "punctual/live/provisioning/sites.hpp"

namespace punctual::live {

/// Starts, stops and tells the nodes' processes as `punctual apply` changes the plant.
class DeviceKeeper {
public:
    /// `directory` is the one that the cluster was planned for. The nodes that run elsewhere are never started here.
    DeviceKeeper(net::Loop& loop, StateFolder state, const Directory& directory, const RunSettings& settings,
                 Cluster& cluster, Director& director);

private:
    void follow(const Sites& sites);
    void start_gateway(const std::string& name);

    const RunSettings& settings_;
    StateFolder state_;
    Cluster& cluster_;
    Director& director_;
    std::uint64_t version_;
    std::vector<DeviceEntry> devices_;
    std::set<std::string> names_;
    std::set<std::string> elsewhere_;  ///< Folded.
    SitesWatch watch_;
};

}  // namespace punctual::live
