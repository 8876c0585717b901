#pragma once

#include <bitset>
#include <cmath>

#include "punctual/core/ids.hpp"
#include "punctual/core/random.hpp"

namespace punctual::mesh {

/// Estimates how many nodes share a node's air, which may be many more than its table holds. It uses linear counting:
/// each sender sets one bit, by the hash of its address.
class CrowdCount {
public:
    /// Returns true if the estimate has changed.
    bool on_beacon(Address sender, bool is_loud) {
        const std::size_t bit = Random(number(sender)).bits() % bits;
        if (loud_[bit] == is_loud) return false;
        loud_[bit] = is_loud;
        return true;
    }

    [[nodiscard]] double nodes() const {
        return -static_cast<double>(bits) * std::log1p(-static_cast<double>(loud_.count()) / (bits + 1));
    }

private:
    static constexpr std::size_t bits = 1024;

    std::bitset<bits> loud_;
};

}  // namespace punctual::mesh
