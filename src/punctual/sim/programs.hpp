#pragma once

#include <functional>
#include <memory>

#include "punctual/controller/control_port.hpp"
#include "punctual/mesh/device.hpp"
#include "punctual/scenario/setting.hpp"

// The applications that the simulator runs on devices and controllers. Each start of a host makes a new one.
namespace punctual::sim {

class DeviceProgram : public DeviceListener {
public:
    [[nodiscard]] virtual Instant next_wakeup() const = 0;
    virtual void on_wakeup(Instant now, Device& device) = 0;
    /// See `Simulation::go_on_with`.
    virtual void follow_scenario(Instant /*now*/) {}
};

class ControlProgram {
public:
    virtual ~ControlProgram() = default;
    [[nodiscard]] virtual Instant next_wakeup() const { return never; }
    virtual void on_wakeup(Instant /*now*/) {}
    /// See `Simulation::go_on_with`.
    virtual void follow_scenario(Instant /*now*/) {}
};

/// The setting's clock is that of the program's host.
using MakeDeviceProgram = std::function<std::unique_ptr<DeviceProgram>(Instant, const ApplicationSetting&, Address)>;
using MakeControlProgram =
    std::function<std::unique_ptr<ControlProgram>(Instant, const ApplicationSetting&, ControlPort&)>;

/// These two play the scenario and write its record.
std::unique_ptr<DeviceProgram> scenario_device(Instant now, const ApplicationSetting& setting, Address device);
std::unique_ptr<ControlProgram> scenario_controller(Instant now, const ApplicationSetting& setting, ControlPort& port);
/// Does nothing, for a controller that is driven from outside.
std::unique_ptr<ControlProgram> idle_controller(Instant now, const ApplicationSetting& setting, ControlPort& port);

}  // namespace punctual::sim
