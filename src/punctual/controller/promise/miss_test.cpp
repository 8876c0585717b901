#include "punctual/controller/promise/miss_test.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace punctual::control {
namespace {

// The loss that the promises say must be found. A flow that allows nearly as much is tested against twice its odds.
constexpr double worse_rate = 0.25;

// A score that falls back to this share of the threshold was a bad moment. A path that is worse goes on missing.
constexpr double passing_share = 0.6;

double threshold() { return std::log(MissTest::messages_per_false_alarm); }

}  // namespace

MissTest::MissTest(double q) {
    const double allowed = 1 - q;
    const double worse = std::max(worse_rate, 2 * allowed / (1 + allowed));
    miss_weight_ = std::log(worse / allowed);
    on_time_weight_ = std::log((1 - worse) / q);
    counted_of_run_ = std::max<std::int64_t>(1, misses_to_fail() - 1);
}

void MissTest::on_time() {
    run_ = 0;
    score_ = std::max(0.0, score_ + on_time_weight_);
    if (score_ == 0) set_aside_ = 0;
    failed_ = failed_ && score_ > passing_share * threshold();
}

void MissTest::missed(Instant sent, std::int64_t misses) {
    if (score_ == 0) since_ = sent;
    const std::int64_t of_last_run = run_ == 0 ? std::exchange(set_aside_, 0) : 0;
    const std::int64_t counted = std::clamp<std::int64_t>(counted_of_run_ - run_, 0, misses);
    score_ += miss_weight_ * static_cast<double>(of_last_run + counted);
    set_aside_ += misses - counted;
    run_ += misses;
    failed_ = failed_ || score_ >= threshold();
}

void MissTest::restart() {
    score_ = 0;
    run_ = set_aside_ = 0;
    failed_ = false;
}

bool MissTest::stands(Lookout& lookout, Duration pace, Duration early) const {
    if (!failed_) return false;
    const double to_pass = std::floor((score_ - passing_share * threshold()) / -on_time_weight_);
    return lookout.passed(mark_due(since_, early) - scaled(pace, to_pass));
}

std::int64_t MissTest::misses_to_fail() const {
    const auto short_by = static_cast<std::int64_t>(std::ceil((threshold() - score_) / miss_weight_));
    return failed_ ? 1 : std::max<std::int64_t>(1, short_by - (run_ == 0 ? set_aside_ : 0));
}

void PathTest::on_time() {
    lasting_.on_time();
    if (failover_) failover_->test.on_time();
}

void PathTest::missed(Instant sent, std::int64_t misses, bool with_a_gateway) {
    if (with_a_gateway && !failover_) failover_ = {lasting_, sent};
    if (!with_a_gateway) lasting_.missed(sent, misses);
    if (failover_) failover_->test.missed(sent, misses);
}

void PathTest::restart() {
    lasting_.restart();
    failover_.reset();
}

bool PathTest::stands(Lookout& lookout, Duration pace, Duration early) {
    if (whole().stands(lookout, pace, early)) return true;
    if (failover_ && lookout.passed(mark_due(failover_->first_miss, early))) failover_.reset();
    return lasting_.stands(lookout, pace, early);
}

}  // namespace punctual::control
