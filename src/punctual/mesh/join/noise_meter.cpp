#include "punctual/mesh/join/noise_meter.hpp"

#include <algorithm>

#include "punctual/mesh/join/timetable.hpp"

namespace punctual::mesh {

float noise_floor_dbm(const Hardware& hardware) { return static_cast<float>(hardware.sensitivity_dbm - 1); }

NoiseMeter::NoiseMeter(const Hardware& hardware, SharedRadios& radios)
    : band_(hardware.channels),
      floor_dbm_(noise_floor_dbm(hardware)),
      // To the channel, the measurement, and back.
      sample_time_(3 * Timing(hardware).turn),
      radios_(radios) {}

void NoiseMeter::measure_until(Instant now, Instant end) {
    end_ = end;
    measure(now);
}

void NoiseMeter::measure(Instant now) {
    if (measuring_ || radios_.is_sending(0) || now + sample_time_ > end_) return;
    measuring_ = true;
    radios_[0].measure_energy(band_[taken_++ * wide_stride(band_.size()) % band_.size()]);
}

void NoiseMeter::on_energy(Instant now, Channel channel, float dbm) {
    if (!std::exchange(measuring_, false)) return;
    auto& samples = samples_[channel];
    if (samples.size() == samples_kept) samples.erase(samples.begin());
    samples.push_back(dbm);
    measure(now);
}

ByChannel<float> NoiseMeter::noise_dbm() const {
    ByChannel<float> noise;
    noise.values.fill(floor_dbm_);
    for (const Channel channel : band_) {
        auto samples = samples_[channel];
        if (samples.empty()) continue;
        std::ranges::sort(samples);
        noise[channel] = samples[(samples.size() - 1) * 4 / 5];
    }
    return noise;
}

}  // namespace punctual::mesh
