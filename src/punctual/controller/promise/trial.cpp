#include "punctual/controller/promise/trial.hpp"

namespace punctual::control {
namespace {

// For a grant to reach the device, and take effect. It answers a message, which for a slow flow may be a heartbeat.
constexpr Duration time_to_serve = 1s;
constexpr Duration time_to_serve_slow = 3s;
constexpr Duration slow_pace = 250ms;
// If trouble comes at random and ten lulls have been seen, one this many times the longest ever comes once in 200.
constexpr int lulls_outlasted = 4;
// A path that has had no lull yet may have one this long, and no wait is over an hour.
constexpr Duration least_lull = 2s;
constexpr Duration most_lull = 900s;

}  // namespace

void Trial::stop(Instant now) {
    if (turn_.since) longest_lull_ = std::max(longest_lull_, now - *turn_.since);
    clear();
}

void Trial::run(Instant now) {
    if (!turn_.since) turn_.since = turn_.began = turn_.served_from = now;
}

void Trial::missed(double q, Instant sent, std::int64_t misses, Duration pace, const Ledger& ledger) {
    lost_ += pace * std::min(misses, window_messages);
    turn_.earned -= q * static_cast<double>(misses);
    if (turn_.earned >= 0) return;
    turn_.earned = 0;
    if (!turn_.since || sent <= *turn_.since) return;
    longest_lull_ = std::max(longest_lull_, sent - *turn_.since);
    turn_.since = turn_.failed_at = sent;
    if (sent >= turn_.served_from + (pace < slow_pace ? time_to_serve : time_to_serve_slow))
        turn_.served_from = sent + ledger.trial();
}

void Trial::on_first_mark(Instant now) {
    // A promise that was short beside the trouble before it was just another lull.
    if (turn_.since && now - *turn_.since < lost_) return;
    forget();
    clear();
}

bool Trial::passed(Lookout& lookout, const Ledger& ledger, Risk risk) const {
    if (!turn_.since) return false;
    const Duration telling = lulls_outlasted * std::clamp(longest_lull_, least_lull, most_lull);
    // A budget comes back by itself, so it is not worth a wait that is long beside the trouble.
    const Duration least = risk == Risk::breaks_promise  ? telling
                           : risk == Risk::spends_budget ? std::min(telling, lost_ / 2)
                                                         : 0s;
    return (turn_.earned >= ledger.stake() || lookout.passed(ledger.trial_ends(turn_.began, *turn_.since))) &&
           (least == 0s || lookout.passed(*turn_.since + least));
}

}  // namespace punctual::control
