#include "punctual/controller/delivery/downlink_lease.hpp"

namespace punctual::control {
namespace {

// An opening or command without an answer is followed by an opening this much later. So a lease holds three tries,
// and a valve that is commanded faster than this is never sent an opening.
constexpr Duration retry_gap = timing::prompt_proof + 50ms;
static_assert(timing::opening_gap + 3 * retry_gap <= notice);
// A hop forgets its doubts unless it is tried often. So after its warning, openings follow each other as retries do
// for this long.
constexpr Duration warning_memory = 10s;
// A valve has this long to write its fence and answer its first opening.
constexpr Duration first_answer_wait = 1500ms;

}  // namespace

void DownlinkLease::start() {
    lease_.forget();
    unanswered_.clear();
    last_sent_ = long_ago;
    first_opening_ = never;
}

bool DownlinkLease::on_answer(Instant reached) {
    lease_.renew(reached);
    if (unanswered_.empty()) return false;
    // An answer does not name its opening. It is most likely the last one's, so one that was lost stays on the list.
    unanswered_.pop_back();
    return true;
}

std::optional<DownlinkLease::Opening> DownlinkLease::take_due(Lookout& lookout) {
    const Instant now = lookout.now();
    // A valve whose lease has run out may be dead, and what is sent to it is tried until it expires.
    const bool has_lapsed = now >= lease_.end() && now - notice >= first_opening_;
    const Duration least_gap = has_lapsed ? timing::opening_gap : retry_gap;
    const Instant stale = now < warned_at_ + warning_memory ? now : lease_.heard() + timing::opening_gap;
    if (!lookout.passed(std::max(stale, last_sent_ + least_gap))) return std::nullopt;
    const bool is_retry = !has_lapsed && now >= lease_.heard() + timing::opening_gap + retry_gap;
    last_sent_ = now;
    first_opening_ = std::min(first_opening_, now);
    unanswered_.push_back(now);
    lookout.passed(now + least_gap);
    return Opening{number_++, is_retry};
}

std::optional<Instant> DownlinkLease::take_lost(Lookout& lookout, Duration patience) {
    if (unanswered_.empty() || !lookout.passed(unanswered_.front() + patience)) return std::nullopt;
    last_lost_ = unanswered_.front();
    unanswered_.pop_front();
    return last_lost_;
}

bool DownlinkLease::is_proven(Instant now) const {
    // A loss is counted only after the shortest trial would be over.
    return lease_.fresh(now) && now >= last_lost_ + notice &&
           (unanswered_.empty() || now < unanswered_.front() + retry_gap);
}

bool DownlinkLease::awaits_first_answer(Instant now) const {
    return !lease_.ever_heard() && now - first_answer_wait < first_opening_;
}

}  // namespace punctual::control
