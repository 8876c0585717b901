#pragma once

#include <cstdint>
#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/terms.hpp"

namespace punctual::control {

/// Tells that a path has got worse: Page's CUSUM test (Biometrika, 1954) of the miss rate 1 - q against a quarter.
///
/// If messages miss independently at 1 - q or less, it fails at most once in `messages_per_false_alarm` on average
/// (Lorden, Annals of Mathematical Statistics, 1971).
class MissTest {
public:
    static constexpr double messages_per_false_alarm = 2000;

    MissTest() = default;
    explicit MissTest(double q);

    void on_time();
    /// This many messages in a row missed, none of them sent before `sent`.
    void missed(Instant sent, std::int64_t misses);
    void restart();

    /// How many more misses, with none on time between, would fail it. One at least.
    [[nodiscard]] std::int64_t misses_to_fail() const;
    [[nodiscard]] bool failed() const { return failed_; }
    /// Whether it has failed, and messages at this pace can no longer undo that before the mark is due.
    bool stands(Lookout& lookout, Duration pace, Duration early) const;
    /// The score holds more than one miss's worth: too little to fail on, unless something else agrees.
    [[nodiscard]] bool suspect() const { return score_ > miss_weight_; }

private:
    double miss_weight_ = 1;
    double on_time_weight_ = 0;
    /// One run alone never fails the test. That is a fade or a failover, which the lease and the budget deal with.
    std::int64_t counted_of_run_ = 1;
    /// The rest of the last run. It counts too if another miss follows before the score is back at zero.
    std::int64_t set_aside_ = 0;
    double score_ = 0;
    Instant since_;  ///< The first miss of that score.
    std::int64_t run_ = 0;
    bool failed_ = false;
};

/// A flow's `MissTest`, with an allowance for the commands that follow a gateway until it is known to be lost.
///
/// Those misses count in full for as long as they could bring a mark in time, so a heavy loss that begins with them is
/// marked like any other. After that they are left out, since they say nothing of the way that is left.
class PathTest {
public:
    PathTest() = default;
    explicit PathTest(double q) : lasting_(q) {}

    void on_time();
    void missed(Instant sent, std::int64_t misses, bool with_a_gateway);
    void restart();

    [[nodiscard]] std::int64_t misses_to_fail() const { return whole().misses_to_fail(); }
    [[nodiscard]] bool failed() const { return whole().failed(); }
    bool stands(Lookout& lookout, Duration pace, Duration early);
    [[nodiscard]] bool suspect() const { return lasting_.suspect(); }

private:
    struct Failover {
        MissTest test;
        Instant first_miss;
    };

    [[nodiscard]] const MissTest& whole() const { return failover_ ? failover_->test : lasting_; }

    MissTest lasting_;
    std::optional<Failover> failover_;
};

}  // namespace punctual::control
