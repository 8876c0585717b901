#pragma once

#include "punctual/air/air.hpp"
#include "punctual/sim/agenda.hpp"
#include "punctual/sim/network.hpp"
#include "punctual/sim/options.hpp"

namespace punctual::sim {

/// What the nodes of one simulation share. Protocol logic never sees it: a node gives that only its own ports.
struct World {
    const Plant& plant;
    const Scenario& scenario;
    const Options& options;
    Agenda& agenda;
    Air& air;
    const Site::Area& area;
    std::uint64_t seed;  ///< The area's own.
    Network& network;
    RowSink& rows;
    DropSink& drops;
    Key plant_key;
    /// One copy for all gateways.
    std::shared_ptr<const Directory> directory;
    /// What controllers start from. It changes only with the gateways, and they are told the rest.
    std::shared_ptr<const Directory> controllers_directory = directory;
    /// By their places in the plant, listed or not.
    std::vector<DeviceEntry> devices = plant.directory.devices;

    [[nodiscard]] std::size_t place_in_air(std::size_t device) const { return area.first_device + device; }
    [[nodiscard]] ApplicationSetting setting(const DriftingClock& clock) const {
        return setting(clock, plant.directory);
    }
    [[nodiscard]] ApplicationSetting setting(const DriftingClock& clock, const Directory& lists) const {
        return {lists, scenario, seed, clock, rows};
    }
};

/// The time of day on a host whose clock was set right at the cold start, and has drifted since.
inline UtcTime time_of_day(const DriftingClock& clock, Instant now) {
    return midnight + (now - clock.local(TrueTime{}));
}

}  // namespace punctual::sim
