#pragma once

#include <algorithm>

#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// The lowest that a level has been over the last `span`, or up to twice that.
class RecentLow {
public:
    explicit RecentLow(Duration span) : span_(span) {}

    void follow(Instant now, double level) {
        if (now >= turn_at_) {
            before_ = now >= turn_at_ + span_ ? last_ : lately_;
            lately_ = last_;
            turn_at_ = now + span_;
        }
        lately_ = std::min(lately_, last_ = level);
    }
    [[nodiscard]] double value() const { return std::min(before_, lately_); }

private:
    Duration span_;
    Instant turn_at_ = Instant::min();
    double before_ = 0;
    double lately_ = 0;
    double last_ = 0;
};

}  // namespace punctual::mesh::old
