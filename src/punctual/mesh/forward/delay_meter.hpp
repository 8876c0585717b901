#pragma once

#include <utility>

#include "punctual/mesh/forward/path_delay.hpp"

namespace punctual::mesh {

/// A hop that takes `first` if its first try succeeds, and `gap` more for each that fails.
struct PlannedHop {
    Duration first{};
    Duration gap{};
    float success = 1;

    [[nodiscard]] float chance_over(Duration time) const;
    [[nodiscard]] PathDelay delay(Duration step) const;
};

/// The distribution of one hop's delay, on two timescales.
///
/// Retries are much the same for minutes, so their chances come from a long record, as far as the last few seconds
/// agree with it. Drops come in outages, which say nothing of the time after, so only those seconds count for them.
class DelayMeter {
public:
    /// What the plan expects counts as a few samples, so it speaks only for a hop that is little used.
    void set_plan(const PlannedHop& plan, Duration step) {
        plan_ = plan;
        step_ = step;
        estimate_ = estimate();
    }
    /// A meter with the same plan and no samples.
    [[nodiscard]] DelayMeter unused() const {
        DelayMeter meter;
        meter.set_plan(plan_, step_);
        return meter;
    }
    /// A delay beyond the longest setback counts as a drop.
    void add(Instant now, Duration delay, float weight = 1);
    void add_drop(Instant now, float weight = 1) { add(now, Duration::max(), weight); }
    /// As of the meter's last tick, which is a few cycles ago at most.
    [[nodiscard]] const PathDelay& delay(Instant now) const {
        age(now);
        return estimate_;
    }
    [[nodiscard]] PathDelay planned() const { return plan_.delay(step_); }

private:
    /// The longest delay of each bin, in half steps. One more bin has the drops.
    static constexpr std::array edges{0, 1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 24, 32};
    using Counts = std::array<float, edges.size() + 1>;

    [[nodiscard]] Duration edge(std::size_t bin) const { return edges.at(bin) * step_ / 2; }
    /// Catches up on the ticks that are due: the counts fade, and the estimate is made anew.
    void age(Instant now) const;
    [[nodiscard]] PathDelay estimate() const;

    PlannedHop plan_;
    Duration step_ = 1ms;
    mutable Counts long_run_{};
    mutable Counts lately_{};
    mutable PathDelay estimate_;
    mutable Instant aged_at_ = never;
};

/// Tells lost acknowledgements from lost frames. A message whose acknowledgement is lost has not been held up.
class UnansweredTries {
public:
    /// A try that began at this instant. It counts once, however many of its messages tell of it.
    void on_try(Instant began, bool answered) {
        if (std::exchange(last_, began) != began) share_ += ((answered ? 0.0F : 1.0F) - share_) / remembered_tries;
    }
    /// That an unanswered frame has arrived all the same, if the receiver gets this share of its frames twice.
    [[nodiscard]] float chance_arrived(float repeats) const;

private:
    static constexpr float remembered_tries = 64;

    float share_ = 0;
    Instant last_ = never;
};

}  // namespace punctual::mesh
