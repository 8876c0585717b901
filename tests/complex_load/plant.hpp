#pragma once

#include <map>

#include "complex_load/traffic.hpp"
#include "punctual/core/random.hpp"
#include "punctual/sim/agenda.hpp"

// A complex of several areas, each with Marrowind's gateways and flows.
namespace punctual::complex_load {

inline constexpr std::size_t gateways_per_area = 6;
inline constexpr std::size_t flows_per_area = 2580;

Directory directory_of(std::size_t areas);
/// Adds a slow sensor, as `punctual apply` would.
Directory with_one_more_sensor(Directory directory);
inline std::size_t area_of(FlowId flow) { return number(flow) / flows_per_area; }
/// Where it is at home. An area's first gateway has twice the devices of each other.
std::size_t gateway_of(FlowId flow);
/// Whether it bursts in an alarm of so many sensors, of which an area has 928.
bool bursts(FlowId flow, std::size_t sensors);

/// What happened in one second. Readings and commands count by when they were sent, and at primaries only.
struct Second {
    std::int64_t readings = 0;
    std::int64_t handed_over = 0;
    std::int64_t commands = 0;
    std::int64_t confirmed = 0;
    std::int64_t admissions = 0;
    std::int64_t marks = 0;
    Duration gateway_wait{};  ///< The longest from an event's arrival until it had been dealt with.
    Duration client_wait{};
    std::uint64_t wire_bytes = 0;
};

/// What all machines share. They have one clock.
struct World {
    sim::Agenda agenda;
    Random random;
    Directory directory;
    std::uint64_t seed = 0;
    Alarm alarm;
    std::map<std::int64_t, Second> seconds;

    static constexpr Instant start{1000s};
    [[nodiscard]] Instant now() const { return start + agenda.now().time_since_epoch(); }
    void at(Instant time, std::function<void()> action) { agenda.at(TrueTime{time - start}, std::move(action)); }
    Second& second(Instant time) { return seconds[(time - start) / 1s]; }
    static UtcTime utc(Instant time) { return UtcTime{std::chrono::days{20'000} + time.time_since_epoch()}; }
};

}  // namespace punctual::complex_load
