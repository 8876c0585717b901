#include "complex_load/traffic.hpp"

#include "complex_load/plant.hpp"
#include "punctual/air/mixing.hpp"

namespace punctual::complex_load {
namespace {

constexpr Duration devices_join = 2s;
constexpr std::uint64_t lost_in_1000 = 3;

/// A gateway's frames come on its own grid of milliseconds, with the readings of several sensors in each.
Duration phase(FlowId flow, std::uint64_t key, std::uint64_t seed, Duration period) {
    return 1ms * static_cast<int>(key % (period / 1ms)) + 1us * static_cast<int>(mix(seed, gateway_of(flow)) % 1000);
}

/// How many of `first`, `first + period` and so on are before `time`.
Serial before(Duration time, Duration first, Duration period) {
    return time <= first ? 0 : static_cast<Serial>((time - first + period - 1us) / period);
}

}  // namespace

Sensor::Sensor(const FlowSpec& flow, std::uint64_t seed, const Alarm& alarm)
    : key_(mix(mix(seed), number(flow.id))),
      period_(flow.period),
      alarm_period_(flow.min_period),
      first_(devices_join + phase(flow.id, key_, seed, period_)) {
    if (bursts(flow.id, alarm.sensors))
        first_in_alarm_ = std::max(alarm.at, devices_join) + phase(flow.id, key_, seed, alarm_period_);
    steady_ = before(first_in_alarm_ - alarm_period_, first_, period_);
}

Duration Sensor::arrival(Serial serial) const {
    const Serial nth = serial - serial_block;
    return nth < steady_ ? first_ + period_ * static_cast<std::int64_t>(nth)
                         : first_in_alarm_ + alarm_period_ * static_cast<std::int64_t>(nth - steady_);
}

Serial Sensor::first_from(Duration time) const {
    return serial_block + std::min(steady_, before(time, first_, period_)) +
           before(time, first_in_alarm_, alarm_period_);
}

bool Sensor::is_lost(Serial serial) const { return mix(key_, serial) % 1000 < lost_in_1000; }

Serial Sensor::steady_run(Serial serial) const {
    return serial - serial_block < steady_ ? serial - serial_block + 1 : 0;
}

Duration Sensor::travel() const { return 10ms + 1us * static_cast<int>(mix(key_) % 40'000); }

Payload payload_of(FlowId flow, Serial serial) {
    Payload payload;
    put_uint(payload, mix(number(flow), serial) >> 24, 5);
    return payload;
}

bool is_lost_command(const Payload& payload) { return ByteReader(view(payload)).take_uint(payload.size()) % 2000 == 0; }

}  // namespace punctual::complex_load
