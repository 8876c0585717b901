#pragma once

#include <limits>
#include <vector>

#include "punctual/controller/promise/tally.hpp"
#include "punctual/controller/promise/terms.hpp"
#include "punctual/controller/standby/saved_budget.hpp"

namespace punctual::control {

/// Keeps `relapsing`. That promise is judged from the last change, and the controller sees few changes. So this runs
/// the promise's own test from every moment at which a stretch could have begun and be the worst: each miss and each
/// mark. What the worst of them can still bear is the flow's *allowance*.
class Stretches {
public:
    static constexpr int unlimited = std::numeric_limits<int>::max();

    explicit Stretches(double q = 0) : allowed_(1 - q), most_(miss_budget(q)) {}

    /// A promised message was on time.
    void on_time(Instant sent);
    /// Undoes that, before the message is entered as a miss.
    void take_back(Instant sent);
    /// This many promised messages missed, none of them sent before `sent`.
    void missed(Instant sent, std::int64_t misses);
    /// The same for misses that come to light after their mark.
    void missed_before_mark(std::int64_t misses);
    /// A stretch's first three marks leave aside the misses sent since `aside_from`.
    void marked(Instant now, Instant aside_from);
    /// Takes the flow's path to have changed, but only so far as to raise the allowance to this.
    void forgive(int allowance);
    /// Something has changed, which ends every stretch.
    void clear();
    /// Goes on with those of another controller.
    void restore(const std::vector<SavedStretch>& saved);
    [[nodiscard]] std::vector<SavedStretch> saved() const;

    /// How many more promised messages may miss. There is no limit while the next mark would leave them aside.
    [[nodiscard]] int allowance() const { return allowance_; }

private:
    struct Stretch {
        Instant from;
        int free_marks = 0;  ///< That it has left, or -1 once a mark has found none.
        Tally tally;
    };

    [[nodiscard]] bool bears(const Stretch& stretch, int misses) const;
    [[nodiscard]] bool all_bear(int misses) const;
    void review();
    void drop_milder();

    double allowed_;
    int most_;                        ///< The window allows no more.
    std::vector<Stretch> stretches_;  ///< Oldest first.
    int allowance_ = unlimited;
};

}  // namespace punctual::control
