#include "punctual/controller/promise/ledger.hpp"

#include <cmath>

namespace punctual::control {
namespace {

// Three marks within this time flood an operator, so the second is a relapse even if the first cost no miss.
constexpr Duration chatter_span = 60s;
constexpr Duration first_relapse_trial = 8s;
// Trouble that came twice may come again at that interval, so until the minute is up the trial outlasts the interval.
// Misses are mostly a passing load's doing, and are given less.
constexpr Duration longest_wary_of_silence = 30s;
constexpr Duration longest_wary = 15s;
// A path that has gone on failing its trial has had many tries at a lucky lull, so it needs one as long, up to this.
constexpr Duration longest_lull = 5s;
// Faults explain a few relapses, and a flow should be back within a minute of their end. So doubling stops here.
constexpr Duration longest_doubled_trial = 32s;
// But `relapsing` excuses only three marks, and two more outages would break it. A path may try as often as it likes,
// so luck would pass any trial of a fixed length in the end. From then on, a record that chance does not explain
// triples the trial, which no earnings cut short: a stake is only the last spell's debt, and does not grow.
constexpr std::int64_t free_marks = 3;
constexpr double damning_chance = 1e-4;
constexpr Duration longest_trial = 3600s;
// With few messages, one outage after the free marks breaks it. So a flow that has used them up, over longer than
// faults last, and has missed this share of its promised messages since the first, gets the longest trial at once.
constexpr Duration hopeless_span = 120s;
constexpr double hopeless_share = 0.25;
// More would let one bad flow use up what its pool has to lend.
constexpr double most_owed = 2.5;
// The promise is 1e-9.
constexpr double least_chance = 2e-9;
// More runs than this between two marks are not all within 2 s + D of the second, or the test would have failed.
constexpr std::size_t max_recent_runs = 128;

bool within(Tally tally, double rate) {
    return static_cast<double>(tally.misses) <= rate * static_cast<double>(tally.messages);
}

/// Whether the misses are over `rate`, and the binomial chance of exactly so many is under `chance`. That of so many
/// or more is higher, so this errs towards yes.
bool rarer_than(double chance, Tally tally, double rate) {
    if (within(tally, rate)) return false;
    const auto all = static_cast<double>(tally.messages);
    const auto misses = static_cast<double>(tally.misses);
    int sign = 0;
    const auto log_factorial = [&sign](double n) { return lgamma_r(n + 1, &sign); };
    return log_factorial(all) - log_factorial(misses) - log_factorial(all - misses) + misses * std::log(rate) +
               (all - misses) * std::log1p(-rate) <
           std::log(chance);
}

Tally plus_misses(Tally tally, std::int64_t misses) { return {tally.messages + misses, tally.misses + misses}; }

}  // namespace

void Ledger::join(Pool& pool) {
    leave();
    pool_ = &pool;
    post();
}

void Ledger::leave() {
    if (pool_ == nullptr) return;
    pool_->shortfall -= posted_.shortfall;
    pool_->debtors -= posted_.debtors;
    posted_ = {};
}

void Ledger::post() {
    if (pool_ == nullptr) return;
    leave();
    posted_ = {shortfall(tally_), within(tally_, allowed_) ? 0 : 1};
    pool_->shortfall += posted_.shortfall;
    pool_->debtors += posted_.debtors;
}

double Ledger::shortfall(Tally tally) const {
    // Misses that are left aside earn nothing but count towards a window's worth, and a whole budget of them may come.
    const double window = window_messages;
    const double weight = std::min(window, static_cast<double>(tally.messages + left_aside_) + allowed_ * window);
    const double balance = allowed_ * static_cast<double>(tally.messages) - static_cast<double>(tally.misses);
    return std::max(0.0, Pool::limit * allowed_ * weight - balance);
}

void Ledger::reset(double q) {
    allowed_ = 1 - q;
    tally_ = {};
    left_aside_ = 0;
    post();
    recent_.clear();
    overdrawn_since_.reset();
    debt_ = 0;
    pardon();
}

void Ledger::restore(Tally tally, double debt, Duration trial) {
    if (tally.messages > tally_.messages && recent_.empty()) tally_ = tally;
    post();
    debt_ = std::max(debt_, debt);
    // The flow has been running, so its routes have settled, and a change of controller says nothing of its path.
    if (marked_at_ == long_ago) trial_ = std::clamp(trial, short_trial, longest_trial);
    if (trial > 0s) marks_ = std::max<std::int64_t>(marks_, 1);
}

void Ledger::on_time(Instant now) {
    ++tally_.messages;
    ++since_marked_.messages;
    if (posted_.shortfall > 0) post();
    if (overdrawn_since_ && covers(0)) overdrawn_since_.reset();
    debt_ = std::max(0.0, debt_ - allowed_);
    // Only time under a promise clears the record. A bad path may wait for a lull for as long as it likes.
    if (debt_ == 0 && admitted_at_ >= marked_at_ && now >= admitted_at_ + chatter_span) marks_ = 0;
}

void Ledger::missed(Instant sent, std::int64_t misses) {
    missed_before_mark(misses);
    tally_ = plus_misses(tally_, misses);
    post();
    if (recent_.size() == max_recent_runs) recent_.erase(recent_.begin());
    recent_.push_back({sent, misses});
    if (!overdrawn_since_ && !covers(0)) overdrawn_since_ = sent;
}

void Ledger::missed_before_mark(std::int64_t misses) {
    debt_ += (1 - allowed_) * static_cast<double>(misses);
    since_marked_ = plus_misses(since_marked_, misses);
}

void Ledger::refund(std::int64_t misses) {
    debt_ = std::max(0.0, debt_ - (1 - allowed_) * static_cast<double>(misses));
    since_marked_ = plus_misses(since_marked_, -std::min(misses, since_marked_.misses));
}

bool Ledger::covers(std::int64_t misses) const {
    const Tally tally = plus_misses(tally_, misses);
    const bool pays = within(tally, allowed_);
    if (pool_ == nullptr) return pays;
    if (pays && (pool_->debtors == posted_.debtors || shortfall(tally) == 0)) return true;
    const double short_by = pool_->shortfall - posted_.shortfall + shortfall(tally);
    const double owes = static_cast<double>(tally.misses) - allowed_ * static_cast<double>(tally.messages);
    return owes <= most_owed && short_by <= Pool::limit * allowed_ * window_messages;
}

bool Ledger::beyond_chance(std::int64_t misses) const {
    return rarer_than(least_chance, plus_misses(tally_, misses), allowed_);
}

void Ledger::marked(Instant now, Instant aside_from, Mark mark) {
    for (const Run& run : recent_) {
        if (run.sent < aside_from) continue;
        tally_ = plus_misses(tally_, -run.count);
        left_aside_ += run.count;
    }
    post();
    recent_.clear();
    overdrawn_since_.reset();
    if (mark == Mark::nothing) {
        if (marks_ == 0) trial_ = short_trial;
        damned_ = damned_ && marks_ > 0;
        return;
    }
    ++marks_;
    const bool unexplained = marks_ >= free_marks && rarer_than(damning_chance, since_marked_, allowed_);
    const bool hopeless =
        unexplained && now - hopeless_span > first_marked_at_ && !within(since_marked_, hopeless_share);
    damned_ = hopeless || (unexplained && marks_ > free_marks);
    if (marks_ == 1) {
        trial_ = mark == Mark::failed_test ? retest : short_trial;
        since_marked_ = {};
        first_marked_at_ = now;
    } else if (damned_) {
        trial_ = hopeless ? longest_trial : std::min(3 * trial_, longest_trial);
    } else {
        trial_ = std::clamp(2 * trial_, first_relapse_trial, longest_doubled_trial);
    }
    wary_until_ = marks_ == 2 ? marked_at_ + chatter_span : long_ago;
    if (marks_ == 2) {
        const bool twice_silent = mark == Mark::silence && last_mark_ == Mark::silence;
        wary_trial_ = std::min(scaled(now - marked_at_, 1.5), twice_silent ? longest_wary_of_silence : longest_wary);
    }
    last_mark_ = mark;
    marked_at_ = now;
}

Instant Ledger::trial_ends(Instant began, Instant since) const {
    const Duration lull = last_mark_ == Mark::failed_test ? std::min(since - began, longest_lull) : 0s;
    return std::max(since + std::max(trial_, lull), std::min(since + wary_trial_, wary_until_));
}

void Ledger::admitted(Instant now, double earned) {
    admitted_at_ = now;
    debt_ = std::max(0.0, debt_ - earned);
    // No mark can leave aside what was found after a closing, so the new promise starts with the balance that is left.
    overdrawn_since_.reset();
}

void Ledger::pardon() {
    trial_ = std::min(trial_, full_trial);
    marks_ = 0;
    damned_ = false;
    wary_until_ = long_ago;
}

}  // namespace punctual::control
