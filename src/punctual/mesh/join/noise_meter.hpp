#pragma once

#include <vector>

#include "punctual/core/few.hpp"
#include "punctual/mesh/access/shared_radios.hpp"
#include "punctual/mesh/plan/survey.hpp"

namespace punctual::mesh {

/// Samples the noise on one channel after another, at times when the mesh is silent. A node's radios stand together,
/// so the first measures for all.
class NoiseMeter {
public:
    NoiseMeter(const Hardware& hardware, SharedRadios& radios);

    /// Takes as many samples as fit before then.
    void measure_until(Instant now, Instant end);
    void on_energy(Instant now, Channel channel, float dbm);

    /// The level that a channel stays under for four fifths of the time. Interference that is rarer costs few frames.
    [[nodiscard]] ByChannel<float> noise_dbm() const;

private:
    static constexpr std::size_t samples_kept = 16;

    void measure(Instant now);

    std::vector<Channel> band_;
    float floor_dbm_;
    Duration sample_time_;
    SharedRadios& radios_;
    ByChannel<Few<float, samples_kept>> samples_;
    std::size_t taken_ = 0;
    Instant end_;
    bool measuring_ = false;
};

/// The noise that the data sheet's sensitivity implies.
float noise_floor_dbm(const Hardware& hardware);

}  // namespace punctual::mesh
