#pragma once

#include "punctual/air/drifting_clock.hpp"
#include "punctual/host/host_clock.hpp"
#include "punctual/live/process/orders.hpp"

namespace punctual::live {

/// A node's clock as the radio model has it, with its random start and drift, driven by the machine that the air is on.
class SimulatedCrystal final : public host::HostClock {
public:
    SimulatedCrystal(const Start& start, std::string_view node, double most_ppm)
        : zero_(start.zero), crystal_(start.seed, node, most_ppm) {}

    [[nodiscard]] Instant at(net::MachineTime time) const override { return crystal_.local(TrueTime{time - zero_}); }
    [[nodiscard]] net::MachineTime when(Instant instant) const override {
        return zero_ + crystal_.when(instant).time_since_epoch();
    }
    [[nodiscard]] bool shared_with_radio() const override { return true; }
    [[nodiscard]] const DriftingClock& crystal() const { return crystal_; }

private:
    net::MachineTime zero_;
    DriftingClock crystal_;
};

}  // namespace punctual::live
