#include "punctual/mesh/plan/timing.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

constexpr std::size_t bare_ack_bytes = 5;
/// A host's delays and its clock's errors don't shrink with the bit rate, so neither does the cycle beyond this.
constexpr Duration shortest_tick = 50us;

/// Neighbours that follow beacons agree within 25 us. The rest is for one that has missed many, whose crystal has
/// wandered meanwhile. Each 100 us costs 2% of a full slot, and lets more foreign frames into a window.
Duration clock_guard(const Hardware& hardware) { return std::min(50us + scaled(3us, hardware.clock_ppm / 4), 200us); }

/// IEEE 802.15.4 states its durations for 250 kbit/s.
std::chrono::nanoseconds at_bitrate(Duration standard, const Hardware& hardware) {
    return std::chrono::ceil<std::chrono::nanoseconds>(standard * (250 / hardware.bitrate_kbps));
}

Duration whole(std::chrono::nanoseconds duration) { return std::chrono::ceil<Duration>(duration); }

}  // namespace

Timing::Timing(const Hardware& hardware)
    : tick(std::max(whole(at_bitrate(100us, hardware)), shortest_tick)),
      turn(whole(at_bitrate(192us, hardware))),
      interframe(whole(at_bitrate(640us, hardware))),
      guard(clock_guard(hardware)),
      byte(at_bitrate(32us, hardware)) {}

Duration Timing::frame_time(std::size_t body_bytes) const {
    return whole(static_cast<std::int64_t>(preamble_bytes + mac_overhead_bytes + body_bytes) * byte);
}

Duration Timing::ack_time(std::size_t body_bytes) const {
    return body_bytes > 0 ? frame_time(body_bytes) : whole(std::int64_t{preamble_bytes + bare_ack_bytes} * byte);
}

Duration Timing::slot_time(std::size_t body_bytes, std::size_t ack_body_bytes) const {
    return 2 * turn + guard + frame_time(body_bytes) + ack_time(ack_body_bytes);
}

Tick Timing::slot_ticks(std::size_t body_bytes, std::size_t ack_body_bytes) const {
    return ticks_for(slot_time(body_bytes, ack_body_bytes));
}

std::size_t Timing::body_bytes_in(Tick length, std::size_t ack_body_bytes) const {
    const std::int64_t bytes = (length * tick - slot_time(0, ack_body_bytes)) / byte;
    return std::clamp<std::int64_t>(bytes, 0, max_body_bytes);
}

Tick Timing::ticks_for(Duration duration) const { return static_cast<Tick>((duration + tick - 1us) / tick); }

}  // namespace punctual::mesh
