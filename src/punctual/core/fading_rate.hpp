#pragma once

#include <cmath>

#include "punctual/core/time.hpp"

namespace punctual {

/// How much of something happens per millisecond, weighted towards the present.
class FadingRate {
public:
    explicit FadingRate(Duration memory) : memory_ms_(static_cast<float>(to_ms(memory))) {}

    void add(Instant now, double amount) {
        rate_ = static_cast<float>(at(now) + amount / memory_ms_);
        added_at_ = now;
    }

    [[nodiscard]] double at(Instant now) const {
        return rate_ == 0 ? 0 : rate_ * std::exp(static_cast<float>(to_ms(added_at_ - now)) / memory_ms_);
    }

private:
    float memory_ms_;
    float rate_ = 0;
    Instant added_at_;
};

}  // namespace punctual
