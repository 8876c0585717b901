#pragma once

#include <cmath>
#include <cstdint>

namespace punctual::control {

/// Promised messages and their misses, but for the misses that a mark leaves aside.
struct Tally {
    std::int64_t messages = 0;
    std::int64_t misses = 0;

    [[nodiscard]] Tally plus_misses(std::int64_t more) const { return {messages + more, misses + more}; }
    /// Forgets a message that was on time.
    void take_back() { messages -= messages > misses ? 1 : 0; }
    /// Each message earns `rate`, and each miss costs 1.
    [[nodiscard]] double balance(double rate) const {
        return rate * static_cast<double>(messages) - static_cast<double>(misses);
    }
    [[nodiscard]] bool within(double rate) const {
        return static_cast<double>(misses) <= rate * static_cast<double>(messages);
    }
    /// Whether chance at `rate` might give so many misses less often than the promises' once in 10^9, with a factor of
    /// two in hand. It takes the chance of exactly so many, and that of so many or more is higher.
    [[nodiscard]] bool beyond_chance(double rate) const {
        if (within(rate)) return false;
        constexpr double least_chance = 2e-9;
        const auto missed = static_cast<double>(misses);
        const auto on_time = static_cast<double>(messages - misses);
        int sign = 0;
        const auto log_factorial = [&sign](double n) { return lgamma_r(n + 1, &sign); };
        return log_factorial(missed + on_time) - log_factorial(missed) - log_factorial(on_time) +
                   missed * std::log(rate) + on_time * std::log1p(-rate) <
               std::log(least_chance);
    }
};

}  // namespace punctual::control
