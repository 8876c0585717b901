#include "punctual/controller/promise/admission.hpp"

#include <utility>

#include "punctual/controller/promise/path_news.hpp"

namespace punctual::control {
namespace {

// The first admission waits for routes to settle; a return is as quick as a mark may be.
constexpr Duration first_trial = 4s;
constexpr Duration later_trial = 1s;
// A path that loses a third of its frames is often clean for a second.
constexpr Duration trial_after_misses = 3s;
// Trust is earned at 1 - q for each message on time, and a miss costs enough that it grows only at under about twice
// that rate. A good record ends a trial although it had misses, and a convincing one even for a flow that chatters.
constexpr double trust_per_miss = 0.4;
constexpr double good_record = 1.6;
constexpr double convincing_record = 4.5;
// The longer a mark lasts, the more chances a bad path has to be lucky.
constexpr double better_per_second = 0.1;
// So a flow that goes on missing after a mark for its miss rate runs into debt, which also lengthens the lull that it
// needs.
constexpr double debt_per_second = 1;
constexpr double deepest_debt = 2;
constexpr Duration lull_per_debt = 1s;
// Three marks within this time flood an operator.
constexpr Duration chatter_span = 60s;
// A slow flow, or one with a high q, would take many minutes to earn a convincing record. A calm convinces too, once
// it is half as long again as the time between the two marks: a trouble that recurs would have shown.
constexpr Duration shortest_calm = 10s;
constexpr Duration longest_calm = 15s;
// Messages on time show less about a device that keeps dropping out.
constexpr Duration longest_calm_for_silence = 30s;
// A failing path often wavers between causes, so the longer a mark has lasted, the less often its cause changes.
constexpr Duration longest_cause_refresh = 10s;

}  // namespace

void Admission::open(Instant decide_by) {
    decide_by_ = decide_by;
    clean_since_.reset();
}

void Admission::inherit(Instant started) {
    returning_ = true;
    held_until_ = std::max(held_until_, started + shortest_mark + drift_over(shortest_mark));
}

void Admission::enter(Instant now, FlowState state, Cause cause) {
    if (state == FlowState::admitted) {
        admitted_from_ = now;
        admitted_until_ = never;
    } else if (admitted()) {
        admitted_until_ = now;
    }
    state_ = state;
    cause_ = cause;
    since_ = now;
}

void Admission::on_time(double q) {
    ++streak_;
    trust_ = std::min(trust_ + 1 - q, convincing_record);
}

void Admission::missed(Instant sent, std::int64_t count) {
    streak_ = 0;
    const Duration gone_on = after_misses_ ? std::max(sent - admitted_until_ - shortest_mark, 0us) : 0us;
    const double most_debt = std::min(deepest_debt, debt_per_second * to_seconds(gone_on));
    trust_ = std::max(-most_debt, trust_ - trust_per_miss * static_cast<double>(count));
    debt_ = std::max(0.0, -trust_);
    missed_at_ = std::max(sent, missed_at_);
}

bool Admission::judge(Lookout& lookout, Cause trouble, Excuses excuses) {
    const Instant now = lookout.now();
    const bool waiting = !admitted() && trouble == Cause::budget_spent && excuses.misses_ageing;
    if (trouble != Cause::none && trouble != Cause::on_trial && !waiting) {
        clean_since_.reset();
    } else if (!clean_since_) {
        clean_since_ = now;
    }
    if (admitted()) {
        if (trouble != Cause::none) mark(now, trouble, excuses.gateway_lost);
        return trouble != Cause::none;
    }
    if (trouble == Cause::none && clean_since_ && trial_over(lookout, *clean_since_)) {
        enter(now, FlowState::admitted, Cause::none);
        return true;
    }
    if (state_ == FlowState::pending) {
        if (!lookout.passed(decide_by_)) return false;
        const Cause otherwise = now - missed_at_ < first_trial ? Cause::missing : Cause::on_trial;
        enter(now, FlowState::refused, trouble != Cause::none ? trouble : otherwise);
        return true;
    }
    const bool news = trouble != Cause::none && trouble != Cause::on_trial && trouble != cause_;
    // A flow that is shed again sends nothing, so any other reason would send an engineer the wrong way.
    const Duration longest = trouble == Cause::shed ? shortest_mark : longest_cause_refresh;
    const Duration refresh = std::clamp(since_ - admitted_until_, shortest_mark, longest);
    if (!news || !lookout.passed(since_ + refresh)) return false;
    enter(now, state_, trouble);
    return true;
}

void Admission::mark(Instant now, Cause trouble, bool gateway_lost) {
    // These say nothing about the flow's own path.
    const bool plant_wide =
        trouble == Cause::no_gateway || trouble == Cause::no_replica || trouble == Cause::other_controller;
    returning_ = true;
    after_outage_ = trouble == Cause::device_silent || plant_wide || (gateway_lost && trouble != Cause::missing);
    after_misses_ = false;
    trust_ = 0;
    debt_ = 0;
    // Only what arrives in spite of a forecast can refute it.
    if (is_forecast(trouble)) streak_ = 0;
    if (!plant_wide) {
        mark_before_ = std::exchange(last_mark_, now);
        silences_running_ = trouble == Cause::device_silent ? silences_running_ + 1 : 0;
    }
    held_until_ = now + shortest_mark + drift_over(shortest_mark);
    enter(now, FlowState::degraded, trouble);
}

bool Admission::trial_over(Lookout& lookout, Instant clean_since) const {
    const Duration trial = returning_ ? later_trial : first_trial;
    if (!lookout.passed(std::max(held_until_, clean_since + trial))) return false;
    if (trust_ >= convincing_record) return true;
    const Instant calm_since = trust_ >= good_record ? clean_since : std::max(clean_since, missed_at_);
    const Duration calm = std::clamp(scaled(last_mark_ - mark_before_, 1.5), shortest_calm,
                                     silences_running_ >= 2 ? longest_calm_for_silence : longest_calm);
    if (!lookout.passed(std::min(mark_before_ + chatter_span, calm_since + calm))) return false;
    if (trust_ >= good_record + better_per_second * to_seconds(lookout.now() - admitted_until_)) return true;
    // An outage explains its own misses. Any others must have been followed by a message that was on time.
    const bool recovered = streak_ > 0 || missed_at_ == long_ago || after_outage_;
    const Duration lull = after_misses_ ? trial_after_misses + scaled(lull_per_debt, debt_) : 0s;
    return recovered && lookout.passed(missed_at_ + std::max(trial, lull));
}

}  // namespace punctual::control
