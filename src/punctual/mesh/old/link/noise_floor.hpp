#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace punctual::mesh::old {

/// The energy that the band usually has when this mesh adds none. Where that is over the busy threshold, a radio would
/// take noise for a crowd and wait in vain.
///
/// It is the median of the last readings on all channels, which the mesh's own frames seldom fill for half the time.
class NoiseFloor {
public:
    void on_energy(float dbm) {
        readings_dbm_.at(count_++ % readings_dbm_.size()) = static_cast<std::int8_t>(std::clamp(dbm, -128.0F, 0.0F));
    }
    /// Only after a reading.
    [[nodiscard]] float dbm() const {
        auto sorted = readings_dbm_;
        const auto known = std::span(sorted).first(std::min(count_, sorted.size()));
        std::ranges::sort(known);
        return known[known.size() / 2];
    }

private:
    std::array<std::int8_t, 128> readings_dbm_{};
    std::size_t count_ = 0;
};

}  // namespace punctual::mesh::old
