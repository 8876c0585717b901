#include "punctual/mesh/old/access/cycle_clock.hpp"

namespace punctual::mesh::old {
namespace {

constexpr double phases_per_tick = 64;
constexpr int ticks_per_pair = 2 * ticks_per_cycle;
/// Keeps positions positive.
constexpr double first_position = 1024 * ticks_per_pair;
/// A larger error is no drift, but another cycle of the same name.
constexpr double most_error_ticks = 4;
/// What a sender may be out by and still find a neighbour's free time.
constexpr double tolerable_error_ticks = 0.5;
/// The pace is averaged over this long, so that the answers' own 8 us leave it a few parts in a million out.
constexpr Duration pace_memory = 4s;
constexpr Duration longest_trust = 20s;

}  // namespace

CycleClock::CycleClock(const Hardware& hardware)
    : tick_(from_ms(bytes_per_tick * byte_bits / hardware.bitrate_kbps)),
      most_drift_(2e-6 * std::max(hardware.clock_ppm, 1.0)),
      pace_(1.0 / static_cast<double>(tick_.count())) {}

void CycleClock::lead(Instant origin, CycleName name) {
    name_ = name;
    anchor_ = origin;
    position_ = first_position;
    stale_at_ = never;
}

bool CycleClock::follow(Instant at, CycleName name, Phase phase) {
    const double told = (phase + 0.5) / phases_per_tick;
    const double error = std::remainder(told - position(at), ticks_per_pair);
    const bool same = name == name_ && std::abs(error) < most_error_ticks;
    if (same && at <= anchor_) return true;
    const double nominal = 1.0 / static_cast<double>(tick_.count());
    if (same) {
        const Duration span = at - anchor_;
        followed_for_ += span;
        const Duration weighed_over = std::max(span, std::min(followed_for_, pace_memory));
        position_ = position(at) + error;
        pace_ = std::clamp(pace_ + error / static_cast<double>(weighed_over.count()), nominal * (1 - most_drift_),
                           nominal * (1 + most_drift_));
    } else {
        name_ = name;
        position_ = first_position + told;
        pace_ = nominal;
        followed_for_ = {};
    }
    anchor_ = at;
    stale_at_ = at + std::min(scaled(tick_, tolerable_error_ticks / most_drift_) + 2 * followed_for_, longest_trust);
    return same;
}

Phase CycleClock::phase(Instant at) const {
    return static_cast<Phase>(std::fmod(position(at), ticks_per_pair) * phases_per_tick);
}

std::int64_t CycleClock::next(int tick, Instant at) const {
    const auto first = static_cast<std::int64_t>(std::ceil(position(at)));
    return first + wrapped(tick - static_cast<int>(first % ticks_per_cycle));
}

}  // namespace punctual::mesh::old
