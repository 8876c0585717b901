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

/// The distribution of one hop's delay.
struct HopChances {
    /// The ends of its bins, in quarter steps. A delay beyond the last is a stall or a drop.
    static constexpr std::array edges{0, 1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 24, 32, 48, 64};

    Duration step{};
    std::array<float, edges.size()> over{};  ///< The chance of a delay beyond each edge, or of a drop.
    bool has_drops = false;                  ///< Otherwise all that are beyond the last edge are stalls.

    [[nodiscard]] Duration edge(std::size_t bin) const { return edges.at(bin) * step / 4; }
    [[nodiscard]] PathDelay as_setbacks() const;
};

/// Measures one hop's delay on two timescales.
///
/// Retries are much the same for minutes, so their chances come from a long record, as far as the last few seconds
/// agree with it. Stalls and drops come in outages, which say nothing of the time after, so only those seconds count
/// for them.
class DelayMeter {
public:
    /// Its chances change little in this time, so whatever is worked out from them may be kept as long.
    static constexpr Duration tick = 125ms;

    DelayMeter() = default;
    /// What the plan expects counts as a few samples, so it speaks only for a hop that is little used.
    DelayMeter(const PlannedHop& plan, Duration step) : plan_(plan), step_(step) {}
    /// Keeps the samples.
    void set_plan(const PlannedHop& plan, Duration step) {
        plan_ = plan;
        step_ = step;
    }
    /// A meter with the same plan and no samples.
    [[nodiscard]] DelayMeter unused() const { return {plan_, step_}; }
    void add(Instant now, Duration delay, float weight = 1);
    void add_drop(Instant now) { add(now, Duration::max()); }
    [[nodiscard]] HopChances chances(Instant now) const;
    [[nodiscard]] const PlannedHop& plan() const { return plan_; }

private:
    using Counts = std::array<float, HopChances::edges.size()>;

    /// Lets the counts fade, by whole ticks.
    void age(Instant now);

    PlannedHop plan_;
    Duration step_ = 1ms;
    Counts long_run_{};
    Counts lately_{};
    float outliers_ = 0;  ///< Stalls and drops, lately.
    float drops_ = 0;
    Instant aged_at_ = never;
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
