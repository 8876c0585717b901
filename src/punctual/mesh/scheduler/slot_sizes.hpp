#pragma once

#include <algorithm>
#include <cmath>

#include "punctual/mesh/frame/parcel.hpp"
#include "punctual/mesh/frame/sizes.hpp"
#include "punctual/mesh/plan/timing.hpp"

namespace punctual::mesh::scheduler {

/// Converts between ticks and the bits of messages or parcels that a frame holds.
struct SlotSizes {
    static constexpr int most_bits = max_body_bytes * byte_bits - data_overhead_bits;
    static constexpr int parcel_bits = 1 + small_parcel_bytes * byte_bits;  ///< With the flag before it.

    explicit SlotSizes(const Hardware& hardware) : timing(hardware) {}

    /// An appointment, or a window for commands. Their acknowledgements are mostly bare.
    [[nodiscard]] int slot(double bits) const { return timing.slot_ticks(body_bytes(bits)); }
    [[nodiscard]] int window_slot(double bits, Direction direction) const {
        return timing.slot_ticks(body_bytes(bits), direction == Direction::up ? long_ack_bytes : 0);
    }
    [[nodiscard]] int bits_in(int ticks) const {
        const auto body_bits = static_cast<int>(timing.body_bytes_in(static_cast<Tick>(ticks)) * byte_bits);
        return std::max(body_bits - static_cast<int>(data_overhead_bits), 0);
    }
    /// The frame alone. It makes up for the rounding of a slot's other parts, or adjacent slots would seem to collide.
    [[nodiscard]] int frame(double bits) const {
        const int rest =
            2 * timing.ticks_for(timing.turn) + timing.ticks_for(timing.guard) + timing.ticks_for(timing.ack_time(0));
        return std::max(slot(bits) - rest, 0);
    }
    [[nodiscard]] int window() const { return timing.window_ticks(); }
    /// What a radio leaves between two slots in which it sends, for the interframe space and its host's delay.
    [[nodiscard]] int pause() const { return timing.ticks_for(timing.interframe - timing.turn); }

    [[nodiscard]] double in_cycles(Duration duration) const {
        return static_cast<double>(duration.count()) / static_cast<double>(timing.cycle().count());
    }

    Timing timing;

private:
    static std::size_t body_bytes(double bits) {
        return bytes_for(data_overhead_bits + static_cast<std::size_t>(std::ceil(std::min<double>(bits, most_bits))));
    }
};

}  // namespace punctual::mesh::scheduler
