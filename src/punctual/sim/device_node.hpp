#pragma once

#include <map>
#include <optional>

#include "punctual/core/cache_warmer.hpp"
#include "punctual/sim/station.hpp"

namespace punctual::sim {

/// A sensor, actuator or repeater, with its application.
class DeviceNode final : public Station {
public:
    DeviceNode(World& world, std::size_t index);

    /// Only while it has started. Change it only inside `call`.
    [[nodiscard]] Device& device() { return device_.value(); }
    /// Starts to load its state into the cache, for an event that is about to come.
    void warm_up();
    void follow_scenario() override {
        if (started()) call([this](Instant now) { program_->follow_scenario(now); });
    }
    /// Writes its setup file, as `punctual renew` does.
    void give_keys(const PlantKeys& keys);
    /// Gives it a file with the values and units of these lists, which it keeps whatever the plant is given later.
    void give_values(std::shared_ptr<const Directory> lists);

    /// As a thief would read it out.
    [[nodiscard]] Key join_key() const { return derive_keys(world().plant_key, entry().address, 0).frame; }

private:
    KeyPair own_keys();
    Meaning meaning(FlowId flow);
    RadioHost& host() override { return *device_; }
    void start() override;
    void stop() override;
    void wake(Instant now) override;
    [[nodiscard]] Instant next_wakeup() const override;

    CacheWarmer<TrueTime> warmer_;
    std::unique_ptr<DeviceProgram> program_;
    std::optional<Device> device_;
    PlantKeys keys_;
    std::shared_ptr<const Directory> values_from_;  ///< If null, it takes the plant's lists at each start.
    std::map<FlowId, Meaning> meanings_;            ///< Those that have been worked out.
};

}  // namespace punctual::sim
