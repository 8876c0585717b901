#pragma once

#include "punctual/mesh/old/access/ticks.hpp"

namespace punctual::mesh::old {

/// How much of an appointment its frames and their acknowledgements fill, but for the longest few.
class UsualLength {
public:
    void add(double ticks) { ticks_ += (ticks > ticks_ ? rise : fall) * (ticks - ticks_); }
    [[nodiscard]] Ticks of(Stretch stretch) const {
        return ticks_of({stretch.start, std::min(stretch.length, static_cast<std::uint8_t>(std::ceil(ticks_)))});
    }

private:
    static constexpr double rise = 0.3;
    static constexpr double fall = 0.06;

    double ticks_ = 3;  ///< At first, only the windows.
};

}  // namespace punctual::mesh::old
