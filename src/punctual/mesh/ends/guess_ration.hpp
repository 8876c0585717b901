#pragma once

#include <algorithm>

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// Each key, deadline or meaning that is tried on a message gives a forger another chance. So after the likeliest,
/// others are tried only while all wrong guesses together are no more than a radio full of forgeries would bring with
/// the likeliest alone.
class GuessRation {
public:
    /// `pace` is the time for each chance in 2^32.
    explicit constexpr GuessRation(Duration pace) : pace_(pace) {}

    [[nodiscard]] bool allows_another(Instant now) const { return paid_until_ < now + advance; }
    void on_wrong(Instant now, int chances = 1) {
        paid_until_ = std::min(std::max(paid_until_, now) + chances * pace_, now + longest_debt);
    }

private:
    static constexpr Duration advance = 4s;
    static constexpr Duration longest_debt = 2 * advance;

    Duration pace_;
    Instant paid_until_ = Instant::min();
};

/// One guess in 3 days succeeds.
inline constexpr GuessRation guesses_at_a_gateway{66us};
/// One in 20 days.
inline constexpr GuessRation guesses_at_a_device{420us};

}  // namespace punctual::mesh
