#include "punctual/mesh/join/crystals.hpp"

#include <algorithm>

#include "punctual/mesh/frame/bits.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration phase_span{1 << CrystalReading::phase_bits};
/// Steps of 0.12 ppm, which reach to 3,900 ppm on either side.
constexpr double rate_step = 0x1p-23;
constexpr double most_rate = (1 << CrystalReading::rate_bits) - 1;
constexpr double even_rate = 1 << (CrystalReading::rate_bits - 1);
/// Doubts go in doublings from here.
constexpr double least_doubt = 0x1p-20;
constexpr double most_coded_doublings = (1 << CrystalReading::doubt_bits) - 1;
/// A rate that is older gives way to any, however unsure.
constexpr Duration rate_life = 60s;
/// A neighbour gives up its place when it has been silent for this many of the others' beacons.
constexpr int most_passed_over = 64;

}  // namespace

CrystalReading read_crystal(Instant first_bit, const ClockEstimate& clock) {
    const double doublings = std::ceil(std::log2(std::max(clock.rate_doubt / least_doubt, 1.0)));
    return {static_cast<std::uint16_t>(low_bits(first_bit.time_since_epoch().count(), CrystalReading::phase_bits)),
            static_cast<std::uint16_t>(
                std::clamp(std::round((clock.mapping.rate - 1) / rate_step) + even_rate, 0.0, most_rate)),
            static_cast<std::uint8_t>(std::min(doublings, most_coded_doublings))};
}

void Crystals::on_beacon(Address sender, Instant first_bit, const CrystalReading& reading, bool is_parent) {
    const Followed anew{sender, ClockServo(clock_ppm_, {first_bit, NetworkTime(Duration(reading.phase))})};
    const auto known = std::ranges::find(followed_, sender, &Followed::neighbour);
    if (known == followed_.end()) {
        if (followed_.size() < followed_.capacity()) return followed_.push_back(anew);
        for (Followed& other : followed_) ++other.passed_over;
        Followed& quietest = *std::ranges::max_element(followed_, {}, &Followed::passed_over);
        if (is_parent || quietest.passed_over > most_passed_over) quietest = anew;
        return;
    }
    const ClockEstimate& crystal = known->servo.estimate();
    const NetworkTime expected = crystal.mapping.to_network(first_bit);
    const Duration ahead = Duration(reading.phase) - expected.time_since_epoch() + phase_span / 2;
    const Duration error = Duration(low_bits(ahead.count(), CrystalReading::phase_bits)) - phase_span / 2;
    // A crystal that is far from where it should be has lost power.
    const Duration limit = phase_span / 64 + 2 * crystal.doubt(first_bit);
    if (limit > phase_span || std::chrono::abs(error) > limit) return void(*known = anew);
    known->servo.take({first_bit, expected + error});
    known->passed_over = 0;
}

void Crystals::correct_rate(Address sender, const CrystalReading& reading, bool is_upstream, ClockEstimate& clock) {
    const auto known = std::ranges::find(followed_, sender, &Followed::neighbour);
    if (known == followed_.end()) return;
    const ClockEstimate& crystal = known->servo.estimate();
    const double doubt = std::max(crystal.rate_doubt, std::ldexp(least_doubt, reading.doubt));
    // A gateway that has just restarted may be 20 ppm off, which parts its neighbours from theirs within 5 s.
    const bool is_usual = sender == rate_from_ && doubt <= 2 * clock.rate_doubt;
    // Network time changes its rate when a gateway becomes its source before it has measured the last one's.
    const double rate = (1 + (reading.rate - even_rate) * rate_step) * crystal.mapping.rate;
    const bool contradicts = std::abs(rate - clock.mapping.rate) > doubt + clock.rate_doubt;
    const bool is_better = contradicts ? is_upstream : is_usual || doubt <= clock.rate_doubt;
    if (doubt >= most_drift(clock_ppm_) || (!is_better && clock.mapping.local < rate_taken_at_ + rate_life)) return;
    rate_from_ = sender;
    rate_taken_at_ = clock.mapping.local;
    clock.mapping.rate = rate;
    clock.rate_doubt = doubt;
}

}  // namespace punctual::mesh
