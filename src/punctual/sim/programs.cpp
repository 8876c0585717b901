#include "punctual/sim/programs.hpp"

#include "punctual/scenario/controller_application.hpp"
#include "punctual/scenario/device_application.hpp"

namespace punctual::sim {
namespace {

class ScenarioDevice final : public DeviceProgram {
public:
    ScenarioDevice(Instant now, const ApplicationSetting& setting, Address device)
        : wakeup_(now), application_(now, setting, device) {}

    [[nodiscard]] Instant next_wakeup() const override { return wakeup_; }
    void on_wakeup(Instant now, Device& device) override {
        application_.on_wakeup(now, device);
        wakeup_ = application_.next_wakeup();
    }
    void follow_scenario(Instant now) override {
        application_.follow_scenario(now);
        wakeup_ = application_.next_wakeup();
    }
    void on_command(Instant now, FlowId flow, const Payload& payload) override {
        application_.on_command(now, flow, payload);
    }
    void on_watchdog(Instant now, FlowId flow) override { application_.on_watchdog(now, flow); }

private:
    Instant wakeup_;  ///< Kept here because it is asked for after every frame.
    DeviceApplication application_;
};

class ScenarioController final : public ControlProgram {
public:
    ScenarioController(Instant now, const ApplicationSetting& setting, ControlPort& port)
        : application_(now, setting, port) {}

    [[nodiscard]] Instant next_wakeup() const override { return application_.next_wakeup(); }
    void on_wakeup(Instant now) override { application_.on_wakeup(now); }
    void follow_scenario(Instant now) override { application_.follow_scenario(now); }

private:
    ControllerApplication application_;
};

}  // namespace

std::unique_ptr<DeviceProgram> scenario_device(Instant now, const ApplicationSetting& setting, Address device) {
    return std::make_unique<ScenarioDevice>(now, setting, device);
}

std::unique_ptr<ControlProgram> scenario_controller(Instant now, const ApplicationSetting& setting, ControlPort& port) {
    return std::make_unique<ScenarioController>(now, setting, port);
}

std::unique_ptr<ControlProgram> idle_controller(Instant /*now*/, const ApplicationSetting& /*setting*/,
                                                ControlPort& /*port*/) {
    return std::make_unique<ControlProgram>();
}

}  // namespace punctual::sim
