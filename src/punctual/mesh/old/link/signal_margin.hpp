#pragma once

#include <algorithm>
#include <cmath>

namespace punctual::mesh::old {

/// How far a received frame's own signal was over the radio's sensitivity.
///
/// RSSI includes the noise, which lifts the weakest frames by 3 dB and so would make a failing link look sound. A data
/// sheet's sensitivity is about 1 dB over the receiver's noise.
inline double signal_margin_db(double rssi_dbm, double sensitivity_dbm) {
    constexpr double noise_over_sensitivity = 0.794;
    const double signal = std::pow(10, (rssi_dbm - sensitivity_dbm) / 10) - noise_over_sensitivity;
    return 10 * std::log10(std::max(signal, 1.0));
}

}  // namespace punctual::mesh::old
