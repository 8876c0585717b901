#pragma once

#include <optional>

#include "punctual/core/few.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/mesh/join/clock_servo.hpp"

namespace punctual::mesh {

/// What a beacon says of its sender's crystal, as it goes on the air.
struct CrystalReading {
    static constexpr std::size_t phase_bits = 14;
    static constexpr std::size_t rate_bits = 16;
    static constexpr std::size_t doubt_bits = 4;

    std::uint16_t phase = 0;  ///< The low bits of its microseconds, at the first bit.
    std::uint16_t rate = 0;   ///< Of network time against it.
    std::uint8_t doubt = 0;   ///< Of that rate.

    bool operator==(const CrystalReading&) const = default;
};
CrystalReading read_crystal(Instant first_bit, const ClockEstimate& clock);

/// Finds the rate of network time as IEEE 802.1AS does: it is a neighbour's own figure, times the ratio of the two
/// crystals. A rate that was taken from the neighbour's network time would take in each of that one's corrections, and
/// every hop would amplify them.
class Crystals {
public:
    explicit Crystals(double clock_ppm) : clock_ppm_(clock_ppm) {}

    /// For a beacon that is of the present. Few neighbours are followed, and the parent is always one.
    void on_beacon(Address sender, Instant first_bit, const CrystalReading& reading, bool is_parent);
    /// Gives `clock` the rate that this neighbour's reading implies, unless it has a surer one from another. If the
    /// two contradict each other, the neighbour's counts only if it is nearer to a gateway.
    void correct_rate(Address sender, const CrystalReading& reading, bool is_upstream, ClockEstimate& clock);

private:
    struct Followed {
        Address neighbour{};
        ClockServo servo;
        int passed_over = 0;  ///< Beacons of others that have found no place, since this one's last.
    };

    double clock_ppm_;
    Few<Followed, 4> followed_;
    std::optional<Address> rate_from_;
    Instant rate_taken_at_ = Instant::min();
};

}  // namespace punctual::mesh
