#pragma once

#include <algorithm>

#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// Notices noise that has begun on a device's own channel. Nothing else would, since what it loses is others' frames.
/// It looks seldom while the channel is quiet, and often once it has found it busy.
class JamWatch {
public:
    explicit JamWatch(Instant now) : due_(now + calm_gap) {}

    [[nodiscard]] Instant due() const { return due_; }
    /// Whether it has lately had half the evidence. Neighbours nearer to the noise have then probably moved.
    [[nodiscard]] bool suspects(Instant now) const { return suspected_at_ > now - longest_rest; }

    /// True if the channel is so often busy that the others are worth a survey. Those become ever rarer.
    bool on_sample(Instant now, bool busy) {
        evidence_ = std::max(0, evidence_ + (busy ? busy_weight : -quiet_weight));
        due_ = now + (evidence_ > 0 ? wary_gap : calm_gap);
        if (2 * evidence_ >= enough) suspected_at_ = now;
        if (evidence_ < enough) return false;
        evidence_ = 0;
        rest_ = now > jammed_at_ + 2 * longest_rest ? first_rest : std::min(2 * rest_, longest_rest);
        jammed_at_ = now;
        due_ = now + rest_;
        return true;
    }

private:
    /// These break even where the channel is busy 60% of the time, which the mesh's own frames seldom make it.
    static constexpr int busy_weight = 2;
    static constexpr int quiet_weight = 3;
    static constexpr int enough = 24;
    static constexpr Duration calm_gap = 2s;
    /// Longer than any frame or burst.
    static constexpr Duration wary_gap = 97ms;
    static constexpr Duration first_rest = 10s;
    static constexpr Duration longest_rest = 320s;

    Instant due_;
    Instant jammed_at_ = Instant::min();
    Instant suspected_at_ = Instant::min();
    Duration rest_{};
    int evidence_ = 0;
};

}  // namespace punctual::mesh::old
