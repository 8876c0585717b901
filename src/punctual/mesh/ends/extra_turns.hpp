#pragma once

#include <algorithm>

#include "punctual/core/random.hpp"

namespace punctual::mesh {

/// Bounds the extra heartbeats of a flow that is not admitted. On a crowded way it sends them only in turns, a fifth of
/// the time. It can't be admitted without them, so each turn is twice as long as the last, until one holds any trial.
class ExtraTurns {
public:
    /// Whether the flow may send them now.
    bool follow(Instant now, bool admitted, bool crowded, Random& random) {
        if (crowded) crowded_at_ = now;
        if (admitted || now - clear_for_good >= crowded_at_) *this = {};
        if (admitted || now < rests_until_) return admitted;
        began_ = std::min(began_, now);
        met_crowd_ |= crowded;
        if (!met_crowd_ || now < began_ + turn_) return true;
        // A crowd's turns all begin together at first.
        rests_until_ = now + random.between(turn_, 7 * turn_);
        turn_ = std::min(2 * turn_, longest_turn);
        began_ = never;
        met_crowd_ = false;
        return false;
    }

private:
    /// For a first trial, and for word of the admission.
    static constexpr Duration first_turn = 8s;
    static constexpr Duration longest_turn = 64s;
    /// A lossy way seems crowded too, and a flow is to be back within a minute of a fault's end.
    static constexpr Duration clear_for_good = 25s;

    Duration turn_ = first_turn;
    Instant began_ = never;
    Instant rests_until_ = Instant::min();
    Instant crowded_at_ = never;
    bool met_crowd_ = false;  ///< In this turn.
};

}  // namespace punctual::mesh
