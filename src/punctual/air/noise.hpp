#pragma once

#include "punctual/air/burst.hpp"
#include "punctual/air/layout.hpp"

namespace punctual {

/// The noise at each radio: the plant's floor, or its `noise_trace` at one reading a millisecond.
/// Each device and channel replays the trace in a loop, from a place of its own.
class Noise {
public:
    /// Throws BadInput.
    Noise(const Site& site, const Layout& layout, std::uint64_t seed);

    [[nodiscard]] float lowest_dbm() const { return lowest_dbm_; }
    [[nodiscard]] float dbm(RadioId radio, Channel channel, TrueTime time) const {
        return trace_dbm_.empty() ? lowest_dbm_ : traced_dbm(radio, channel, time);
    }
    void add_bursts(RadioId radio, Channel channel, Span during, Bursts& bursts) const;

private:
    [[nodiscard]] float traced_dbm(RadioId radio, Channel channel, TrueTime time) const;

    const Layout& layout_;
    std::uint64_t key_;
    std::vector<float> trace_dbm_;
    float lowest_dbm_;
    float floor_milliwatts_;
};

}  // namespace punctual
