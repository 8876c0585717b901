#pragma once

#include <optional>

#include "punctual/sim/station.hpp"

namespace punctual::sim {

/// A sensor, actuator or repeater, with its application.
class DeviceNode final : public Station {
public:
    DeviceNode(World& world, std::size_t index);

    /// Only while it has started. Change it only inside `call`.
    [[nodiscard]] Device& device() { return device_.value(); }
    void prefetch(Reach reach) {
        if (device_) device_->prefetch(reach);
        __builtin_prefetch(program_.get());
    }
    /// Writes its setup file, as `punctual renew` does.
    void give_keys(const PlantKeys& keys);

private:
    KeyPair own_keys();
    RadioHost& host() override { return *device_; }
    void start() override;
    void stop() override;
    void wake(Instant now) override;
    [[nodiscard]] Instant next_wakeup() const override;

    std::unique_ptr<DeviceProgram> program_;
    std::optional<Device> device_;
    PlantKeys keys_;
};

}  // namespace punctual::sim
