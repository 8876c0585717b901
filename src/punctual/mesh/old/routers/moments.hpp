#pragma once

#include <algorithm>
#include <cmath>

#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// The mean and variance of a delay, in milliseconds.
struct Moments {
    double mean = 0;
    double variance = 0;
};

/// Of the sum of two independent delays.
constexpr Moments operator+(Moments a, Moments b) { return {a.mean + b.mean, a.variance + b.variance}; }
/// Of the sum of `count` independent delays that are alike.
constexpr Moments operator*(double count, Moments each) { return {count * each.mean, count * each.variance}; }

/// The time until the first success, if tries are independent and each succeeds with `chance`:
/// a geometric number of terms.
constexpr Moments until_success(Moments one_try, double chance) {
    // A hopeful estimate may be just over 1, and a steady link's variance would then be negative.
    chance = std::min(chance, 1.0);
    return {one_try.mean / chance,
            one_try.variance / chance + one_try.mean * one_try.mean * (1 - chance) / (chance * chance)};
}

/// One-sided Chebyshev (Cantelli), for 0 < q < 1. It holds for any shape of distribution, given the true moments.
/// The price is width: at q = 0.99 it adds 9.9 deviations, where a normal quantile adds 2.3.
inline Duration chebyshev_bound(Moments delay, double q) {
    return from_ms(delay.mean + std::sqrt(delay.variance * q / (1 - q)));
}

}  // namespace punctual::mesh::old
