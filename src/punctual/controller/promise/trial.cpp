#include "punctual/controller/promise/trial.hpp"

#include <utility>

namespace punctual::control {
namespace {

constexpr Duration slow_pace = 250ms;
// If trouble comes at random and ten lulls have been seen, one this many times the longest ever comes once in 200.
constexpr int lulls_outlasted = 4;
// A path that has had no lull yet may have one this long, and no wait is over an hour.
constexpr Duration least_lull = 2s;
constexpr Duration most_lull = 900s;
// A slow flow's warnings of a weak link come and go, with its few tries. It is to be back within 30 s of a repair.
constexpr Duration longest_wait_for_a_link = 16s;
// Likewise.
constexpr Duration longest_rest_without_answers = 20s;

}  // namespace

void Trial::stop(Instant now) {
    if (turn_.since) longest_lull_ = std::max(longest_lull_, now - *turn_.since);
    clear();
}

void Trial::on_weak_link(Instant now) {
    if (weak_at_ > now - least_lull) link_wait_ += (now - weak_at_) / 2;
    weak_at_ = now;
}

void Trial::run(Instant now) {
    if (!turn_.since) turn_.since = turn_.began = turn_.served_from = now;
}

void Trial::on_unanswered(Instant now, const Ledger& ledger) {
    const Instant served_from = running() ? turn_.served_from : now;
    stop(now);
    run(now);
    turn_.served_from = now >= served_from + timing::time_to_serve_slow ? now + rest_length(ledger) : served_from;
}

void Trial::rest_after(Duration served, Instant now, const Ledger& ledger) {
    if (now >= rests_until_ + served) rests_until_ = now + rest_length(ledger);
}

// The longer it has gone without answers, the less of the others' air it takes.
Duration Trial::rest_length(const Ledger& ledger) const {
    return std::max(ledger.trial(), std::min(lost_, longest_rest_without_answers));
}

void Trial::on_time(double q, const Ledger& ledger) {
    turn_.earned = std::min(turn_.earned + 1 - q, ledger.stake());
    last_on_time_ = true;
    excess_misses_ = std::max<std::int64_t>(excess_misses_ - 1, 0);
}

void Trial::missed(double q, Instant sent, std::int64_t misses, Duration pace, const Ledger& ledger) {
    lost_ += pace * std::min(misses, window_messages);
    excess_misses_ = std::min(excess_misses_ + misses, most_excess_misses);
    // Other trouble may have kept the trial from running, and so hidden how long the lull was.
    if (std::exchange(last_on_time_, false)) longest_lull_ = std::max(longest_lull_, least_lull);
    turn_.earned -= q * static_cast<double>(misses);
    if (turn_.earned >= 0) return;
    turn_.earned = 0;
    if (!turn_.since || sent <= *turn_.since) return;
    longest_lull_ = std::max(longest_lull_, sent - *turn_.since);
    turn_.since = turn_.failed_at = sent;
    if (sent >= turn_.served_from + (pace < slow_pace ? timing::time_to_serve : timing::time_to_serve_slow))
        turn_.served_from = sent + ledger.trial();
}

void Trial::on_first_mark(Instant now) {
    last_on_time_ = false;
    excess_misses_ = 0;
    // A promise that was short beside the trouble before it was just another lull.
    if (turn_.since && now - *turn_.since < lost_) return;
    forget();
    clear();
}

Duration Trial::least_length(Risk risk) const {
    const Duration telling = lulls_outlasted * std::clamp(longest_lull_, least_lull, most_lull);
    switch (risk) {
        case Risk::bearable:
            return 0s;
        case Risk::lucky_message:
            return std::min(lulls_outlasted * std::min(longest_lull_, least_lull), lost_ / 2);
        // A budget comes back by itself, so it is not worth a wait that is long beside the trouble.
        case Risk::spends_budget:
            return std::min(telling, lost_ / 2);
        case Risk::breaks_promise:
            break;
    }
    return telling;
}

bool Trial::passed(Lookout& lookout, const Ledger& ledger, Risk risk) const {
    if (!turn_.since) return false;
    const bool ends_early = turn_.earned >= ledger.stake() && lookout.passed(*turn_.since + ledger.trial());
    return (ends_early || lookout.passed(ledger.trial_ends(turn_.began, *turn_.since))) &&
           lookout.passed(*turn_.since + least_length(risk)) &&
           (risk == Risk::bearable || lookout.passed(weak_at_ + std::min(link_wait_, longest_wait_for_a_link)));
}

}  // namespace punctual::control
