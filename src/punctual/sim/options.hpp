#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "punctual/controller/controller.hpp"
#include "punctual/gateway/config.hpp"
#include "punctual/sim/programs.hpp"
#include "punctual/sim/tap.hpp"

namespace punctual::sim {

class Cores;

/// What a simulation needs besides its plant and scenario. What the pointers name must outlive it.
struct Options {
    std::optional<std::filesystem::path> record;

    /// The simulator fills in what names one start of one node: addresses, lives, instances and the time of day.
    GatewayConfig gateway;
    ControllerConfig controller;
    MakeDeviceProgram device_program = scenario_device;
    MakeControlProgram control_program = scenario_controller;

    const mesh::Fitted* fitted = &mesh::default_fitted;
    ClockStart clock_start = ClockStart::random;
    std::uint64_t boot_count = 0;  ///< What the devices' boot counters hold at the cold start.
    /// Gateways that the first lists leave out, until `Simulation::list_gateways`. They are the plant's last
    /// devices, and the scenario must keep them off.
    DeviceIndexes spare_gateways;
    /// If there are any, the nodes' setups have just these of the plant's channels. The lists may bring others.
    std::vector<Channel> first_channels;
    /// If set, devices have files of these earlier lists. They must have the plant's flows, at their periods and sizes.
    std::shared_ptr<const Directory> devices_lists;

    /// If set, a large plant's gateways make their plans on whichever of these cores are free. The run is the same.
    Cores* spare_cores = nullptr;

    std::vector<Tap*> taps;
    /// These get the applications' rows and the nodes' drops as they happen, besides the report.
    std::vector<RowSink*> row_sinks;
    std::vector<DropSink*> drop_sinks;
};

/// The time of day at the scenario's 0.
inline constexpr UtcTime midnight = std::chrono::sys_days{std::chrono::year{2025} / 1 / 1};

}  // namespace punctual::sim
