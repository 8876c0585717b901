#include "punctual/controller/promise/ledger.hpp"

#include <utility>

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
constexpr Duration longest_retest = 5s;
// Faults explain a few relapses, and a flow should be back within a minute of their end. So doubling stops here.
constexpr Duration longest_trial = 32s;
// A flow in an alarm borrows more only while all such flows together miss under this share of what they may. The rest
// is for those that pay their way.
constexpr double common_rate = 0.8;
// More would let one bad flow use up what its pool has to lend.
constexpr double most_owed = 2.5;
// More runs than this between two marks are not all within 2 s + D of the second, or the test would have failed.
constexpr std::size_t max_recent_runs = 128;

}  // namespace

void Ledger::join(Pool& pool) {
    leave();
    pool_ = &pool;
    post();
}

void Ledger::leave() {
    if (pool_ == nullptr) return;
    if (alarmed_) post(pool_->alarmed = pool_->alarmed.plus(std::exchange(shared_, {}), -1), pool_->alarmed_part);
    post({}, part_);
}

void Ledger::on_alarm() {
    if (alarmed_) return;
    leave();
    alarmed_ = true;
    post();
}

void Ledger::post() {
    if (pool_ == nullptr) return;
    if (!alarmed_) return post(own(0), part_);
    pool_->alarmed = member(0);
    shared_ = own(0);
    post(pool_->alarmed, pool_->alarmed_part);
}

void Ledger::post(const Holding& holding, Pool::Part& part) {
    const Pool::Part before = std::exchange(part, {shortfall(holding), holding.tally.within(allowed_) ? 0 : 1});
    pool_->total.shortfall += part.shortfall - before.shortfall;
    pool_->total.debtors += part.debtors - before.debtors;
}

Holding Ledger::own(std::int64_t more_misses) const {
    // Misses that are left aside earn nothing but count towards a window's worth, and a whole budget of them may come.
    const Tally tally = tally_.plus_misses(more_misses);
    return {tally, static_cast<double>(tally.messages + left_aside_) + allowed_ * window_messages};
}

Holding Ledger::member(std::int64_t more_misses) const {
    return alarmed_ ? pool_->alarmed.plus(shared_, -1).plus(own(more_misses)) : own(more_misses);
}

double Ledger::shortfall(const Holding& holding) const {
    const double share = Pool::limit * allowed_ * std::min<double>(window_messages, holding.weight);
    return std::max(0.0, share - holding.tally.balance(allowed_));
}

void Ledger::reset(double q) {
    leave();
    pool_ = nullptr;
    allowed_ = 1 - q;
    tally_ = {};
    left_aside_ = 0;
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
    if (alarmed_ || part_.shortfall > 0) post();
    if (overdrawn_since_ && covers(0)) overdrawn_since_.reset();
    debt_ = std::max(0.0, debt_ - allowed_);
    // Only time under a promise clears the record. A bad path may wait for a lull for as long as it likes.
    if (debt_ == 0 && admitted_at_ >= marked_at_ && now >= admitted_at_ + chatter_span) marks_ = 0;
}

void Ledger::take_back() {
    tally_.take_back();
    post();
}

void Ledger::missed(Instant sent, std::int64_t misses) {
    missed_before_mark(misses);
    tally_ = tally_.plus_misses(misses);
    post();
    if (recent_.size() == max_recent_runs) recent_.erase(recent_.begin());
    recent_.push_back({sent, misses});
    if (!overdrawn_since_ && !covers(0)) overdrawn_since_ = sent;
}

void Ledger::missed_before_mark(std::int64_t misses) { debt_ += (1 - allowed_) * static_cast<double>(misses); }

void Ledger::refund(std::int64_t misses) {
    debt_ = std::max(0.0, debt_ - (1 - allowed_) * static_cast<double>(misses));
}

bool Ledger::covers(std::int64_t misses) const {
    const double owes = -tally_.plus_misses(misses).balance(allowed_);
    if (pool_ == nullptr) return tally_.plus_misses(misses).within(allowed_);
    const Holding holding = member(misses);
    if (alarmed_ && owes > most_owed) {
        const bool common_is_ample = holding.tally.within(common_rate * allowed_) && shortfall(holding) == 0;
        return common_is_ample && owes <= Pool::limit * allowed_ * window_messages && !beyond_chance(misses + 1);
    }
    const Pool::Part& part = alarmed_ ? pool_->alarmed_part : part_;
    if (holding.tally.within(allowed_) && (pool_->total.debtors == part.debtors || shortfall(holding) == 0))
        return true;
    const double short_by = pool_->total.shortfall - part.shortfall + shortfall(holding);
    return -holding.tally.balance(allowed_) <= most_owed && short_by <= Pool::limit * allowed_ * window_messages;
}

bool Ledger::beyond_chance(std::int64_t misses) const { return tally_.plus_misses(misses).beyond_chance(allowed_); }

void Ledger::marked(Instant now, Instant aside_from, Mark mark) {
    for (const Run& run : recent_) {
        if (run.sent < aside_from) continue;
        tally_ = tally_.plus_misses(-run.count);
        left_aside_ += run.count;
    }
    post();
    recent_.clear();
    overdrawn_since_.reset();
    if (mark == Mark::nothing) {
        if (marks_ == 0) trial_ = short_trial;
        return;
    }
    ++marks_;
    if (marks_ == 1) {
        trial_ = mark == Mark::failed_test ? retest : short_trial;
    } else {
        trial_ = std::clamp(2 * trial_, first_relapse_trial, longest_trial);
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
    const Duration lull = last_mark_ == Mark::failed_test ? std::min(since - began, longest_retest) : 0s;
    return std::max(since + std::max(trial_, lull), std::min(since + wary_trial_, wary_until_));
}

void Ledger::admitted(Instant now, double earned) {
    admitted_at_ = now;
    debt_ = std::max(0.0, debt_ - earned);
    // No mark can leave aside what was found after a closing, so the new promise starts with the balance that is left.
    overdrawn_since_.reset();
}

void Ledger::pardon() {
    shorten_trial();
    marks_ = 0;
}

void Ledger::shorten_trial() {
    trial_ = std::min(trial_, full_trial);
    wary_until_ = long_ago;
}

}  // namespace punctual::control
