#include "punctual/controller/promise/warnings.hpp"

#include <cmath>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/core/evidence.hpp"

namespace punctual::control {
namespace {

using timing::warning_life;

// Misses count against a hop once they are one in so many of the messages of 2 s. That is two at 50 ms, and any
// miss of a slow flow. Three would find a loss of a quarter too late (journal/warnings.md).
constexpr int messages_to_a_miss = 20;
// A flow that has not missed like that for so many messages, or for so long, can bear the hop as it is.
constexpr int messages_remembered = 40;
constexpr Duration longest_memory = 30s;
// One that has gone on missing has had many tries at a lucky lull, so each time adds as much again, up to this.
constexpr Duration longest_lull = 10s;

}  // namespace

void Warnings::on_warning(Instant now, Address node) {
    if (warned_at_ < now - warning_life) warned_from_ = now;
    warned_at_ = now;
    node_ = node;
}

void Warnings::on_misses(Instant first_sent, Instant last_sent, std::int64_t count, bool promised) {
    if (last_sent <= pathless_until_) return;
    const auto telling = static_cast<std::size_t>(
        std::max<std::int64_t>(1, std::lround(to_seconds(notice) / to_seconds(pace_) / messages_to_a_miss)));
    recent_.insert(recent_.end(), std::min<std::size_t>(std::max<std::int64_t>(count, 1), telling), last_sent);
    while (recent_.size() > telling) recent_.pop_front();
    if (recent_.size() == telling && recent_.front() >= last_sent - notice) {
        const bool warned = warned_at_ >= last_sent - warning_life;
        spells_ = warned && missed_at_ >= last_sent - memory() ? std::min(spells_ + 1, messages_remembered) : 1;
        missed_at_ = std::max(missed_at_, last_sent);
    }
    if (promised && news_ < first_sent + timing::time_to_warn) unexplained_.push_back(first_sent);
}

void Warnings::await_path(Instant now) {
    pathless_until_ = now;
    missed_at_ = Instant::min();
    recent_.clear();
}

void Warnings::on_news(Instant sent) {
    news_ = std::max(news_, sent);
    while (!unexplained_.empty() && news_ >= unexplained_.front() + timing::time_to_warn) unexplained_.pop_front();
}

bool Warnings::at_bad_hop(Lookout& lookout, Instant unsettled_from, Duration early) {
    if (warned_at_ == Instant::min()) return false;
    const bool warned = !lookout.passed(warned_at_ + warning_life);
    if (warned && (deadline_ <= eight_tries || lookout.passed(mark_due(unsettled_from, early))))
        missed_at_ = lookout.now();
    const bool together = missed_at_ >= warned_from_ - notice;
    convicted_ = warned && together && !lookout.passed(missed_at_ + memory());
    return convicted_;
}

Duration Warnings::memory() const {
    const Duration once = std::min(messages_remembered * pace_, longest_memory);
    return std::max(once, std::min(spells_ * once, longest_lull));
}

bool Warnings::unexplained(Lookout& lookout, Duration early) const {
    return !unexplained_.empty() && lookout.passed(mark_due(unexplained_.front(), early));
}

}  // namespace punctual::control
