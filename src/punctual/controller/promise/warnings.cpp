#include "punctual/controller/promise/warnings.hpp"

#include "punctual/controller/promise/terms.hpp"
#include "punctual/core/evidence.hpp"

namespace punctual::control {
namespace {

// Longer than a device is ever silent.
constexpr Duration warning_life = 1500ms;
// A flow that has missed nothing for this long can bear the hop as it is.
constexpr Duration miss_memory = 30s;

Instant mark_due(Instant sent, Duration early) { return sent + notice - drift_over(notice) - early; }

}  // namespace

void Warnings::on_warning(Instant now, Address node) {
    if (warned_at_ < now - warning_life) warned_from_ = now;
    warned_at_ = now;
    node_ = node;
}

void Warnings::on_miss(Instant first_sent, Instant last_sent, bool promised) {
    missed_at_ = std::max(missed_at_, last_sent);
    if (promised && news_ < first_sent + time_to_warn) unexplained_.push_back(first_sent);
}

void Warnings::on_news(Instant sent) {
    news_ = std::max(news_, sent);
    while (!unexplained_.empty() && news_ >= unexplained_.front() + time_to_warn) unexplained_.pop_front();
}

bool Warnings::at_bad_hop(Lookout& lookout, Instant unsettled_from, Duration early) {
    if (warned_at_ == Instant::min()) return false;
    const bool warned = !lookout.passed(warned_at_ + warning_life);
    if (warned && lookout.passed(mark_due(unsettled_from, early))) missed_at_ = lookout.now();
    const bool together = missed_at_ >= warned_from_ - notice;
    convicted_ = warned && together && !lookout.passed(missed_at_ + miss_memory);
    return convicted_;
}

bool Warnings::unexplained(Lookout& lookout, Duration early) const {
    return !unexplained_.empty() && lookout.passed(mark_due(unexplained_.front(), early));
}

}  // namespace punctual::control
