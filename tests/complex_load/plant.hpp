#pragma once

#include <map>

#include "punctual/core/directory.hpp"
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
std::size_t gateway_of(FlowId flow);
/// Whether it is one of an area's 500 sensors that burst in an alarm.
bool bursts(FlowId flow);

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
    Instant alarm = never;
    std::map<std::int64_t, Second> seconds;

    static constexpr Instant start{1000s};
    [[nodiscard]] Instant now() const { return start + agenda.now().time_since_epoch(); }
    void at(Instant time, std::function<void()> action) { agenda.at(TrueTime{time - start}, std::move(action)); }
    Second& second(Instant time) { return seconds[(time - start) / 1s]; }
    static UtcTime utc(Instant time) { return UtcTime{std::chrono::days{20'000} + time.time_since_epoch()}; }
};

}  // namespace punctual::complex_load
