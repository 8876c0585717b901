#include "punctual/controller/promise/ledger.hpp"

#include <cmath>

namespace punctual::control {
namespace {

// Three marks within this time flood an operator, so the second is a relapse even if the first cost no miss.
constexpr Duration chatter_span = 60s;
constexpr Duration first_relapse_trial = 8s;
// However bad its past, a path that has kept to q for this long is tried again.
constexpr Duration longest_trial = 3600s;
// The promise is 1e-9.
constexpr double least_chance = 2e-9;
// More runs than this between two marks are not all within 2 s + D of the second, or the test would have failed.
constexpr std::size_t max_recent_runs = 128;

/// The binomial chance of exactly these misses, which is below the chance of these or more.
double log_chance(Tally tally, double rate) {
    const auto all = static_cast<double>(tally.messages);
    const auto misses = static_cast<double>(tally.misses);
    int sign = 0;
    const auto log_factorial = [&sign](double n) { return lgamma_r(n + 1, &sign); };
    return log_factorial(all) - log_factorial(misses) - log_factorial(all - misses) + misses * std::log(rate) +
           (all - misses) * std::log1p(-rate);
}

}  // namespace

void Ledger::reset(double q) {
    allowed_ = 1 - q;
    tally_ = {};
    recent_.clear();
    overdrawn_since_.reset();
    debt_ = 0;
    pardon();
}

void Ledger::restore(Tally tally, double debt, Duration trial) {
    if (tally.messages > tally_.messages && recent_.empty()) tally_ = tally;
    debt_ = std::max(debt_, debt);
    // The flow has been running, so its routes have settled, and a change of controller says nothing of its path.
    if (marked_at_ == long_ago) trial_ = std::clamp(trial, short_trial, longest_trial);
    on_probation_ = on_probation_ || trial > 0s;
}

void Ledger::on_time(Instant now) {
    ++tally_.messages;
    if (overdrawn_since_ && covers(0)) overdrawn_since_.reset();
    debt_ = std::max(0.0, debt_ - allowed_);
    if (debt_ == 0 && now >= marked_at_ + chatter_span) on_probation_ = false;
}

void Ledger::missed(Instant sent, std::int64_t misses) {
    missed_before_mark(misses);
    tally_.messages += misses;
    tally_.misses += misses;
    if (recent_.size() == max_recent_runs) recent_.erase(recent_.begin());
    recent_.push_back({sent, misses});
    if (!overdrawn_since_ && !covers(0)) overdrawn_since_ = sent;
}

void Ledger::missed_before_mark(std::int64_t misses) { debt_ += (1 - allowed_) * static_cast<double>(misses); }

void Ledger::refund(std::int64_t misses) {
    debt_ = std::max(0.0, debt_ - (1 - allowed_) * static_cast<double>(misses));
}

bool Ledger::covers(std::int64_t misses) const {
    return static_cast<double>(tally_.misses + misses) <= allowed_ * static_cast<double>(tally_.messages + misses);
}

bool Ledger::beyond_chance(std::int64_t misses) const {
    return !covers(misses) &&
           log_chance({tally_.messages + misses, tally_.misses + misses}, allowed_) < std::log(least_chance);
}

void Ledger::marked(Instant now, Instant aside_from, Mark mark) {
    for (const Run& run : recent_) {
        if (run.sent < aside_from) continue;
        tally_.messages -= run.count;
        tally_.misses -= run.count;
    }
    recent_.clear();
    overdrawn_since_.reset();
    if (mark == Mark::nothing) {
        if (!on_probation_) trial_ = short_trial;
        return;
    }
    const Duration first = mark == Mark::failed_test ? full_trial : short_trial;
    trial_ = on_probation_ ? std::clamp(2 * trial_, first_relapse_trial, longest_trial) : first;
    on_probation_ = true;
    marked_at_ = now;
}

// A path may try as often as it likes, so luck would pass any trial of a fixed length in the end.
void Ledger::trial_failed(Duration calm) {
    if (trial_ >= first_relapse_trial) trial_ = std::clamp(2 * std::min(calm, trial_), trial_, longest_trial);
}

void Ledger::admitted(double earned) {
    debt_ = std::max(0.0, debt_ - earned);
    // No mark can leave aside what was found after a closing, so the new promise starts with the balance that is left.
    overdrawn_since_.reset();
}

void Ledger::pardon() {
    trial_ = std::min(trial_, full_trial);
    on_probation_ = false;
}

}  // namespace punctual::control
