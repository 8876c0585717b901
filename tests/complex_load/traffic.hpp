#pragma once

#include "punctual/core/bytes.hpp"
#include "punctual/core/directory.hpp"

// What the sensors of a complex send. It follows from the time alone, so every process can work it out for itself.
namespace punctual::complex_load {

struct Alarm {
    Duration at = std::chrono::years{1};
    std::size_t sensors = 500;  ///< Of one area, which then send 20 readings/s each.
};

/// One sensor's readings. Times count from the run's start.
class Sensor {
public:
    Sensor(const FlowSpec& flow, std::uint64_t seed, const Alarm& alarm);

    /// When that reading reaches a gateway, unless the mesh loses it.
    [[nodiscard]] Duration arrival(Serial serial) const;
    /// The first reading that arrives then or later.
    [[nodiscard]] Serial first_from(Duration time) const;
    [[nodiscard]] bool is_lost(Serial serial) const;
    /// How many readings have come at the usual pace, up to that one.
    [[nodiscard]] Serial steady_run(Serial serial) const;
    /// Each reading's time in the mesh.
    [[nodiscard]] Duration travel() const;

private:
    std::uint64_t key_;
    Duration period_;
    Duration alarm_period_;
    Duration first_;
    Duration first_in_alarm_ = std::chrono::years{1};
    Serial steady_ = 0;
};

/// Differs from one reading to the next, so that a wrong one shows.
Payload payload_of(FlowId flow, Serial serial);
/// Whether the mesh loses a command, which follows from its value.
bool is_lost_command(const Payload& payload);

}  // namespace punctual::complex_load
