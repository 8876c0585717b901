#include "punctual/controller/promise/admission.hpp"

#include "punctual/controller/promise/path_news.hpp"

namespace punctual::control {
namespace {

// A failing path often wavers between causes, so the longer a mark has lasted, the less often its cause changes.
constexpr Duration longest_cause_refresh = 10s;
// At a change of plans, a valve's old gateway gives up its way down just before the new one offers its own.
constexpr Duration longest_change_of_route = 1s;

bool is_of_path(Cause cause) { return is_forecast(cause) || cause == Cause::weak_link; }

}  // namespace

void Admission::hold_mark(Instant marked) {
    held_until_ = std::max(held_until_, marked + shortest_mark + drift_over(shortest_mark));
}

void Admission::enter(Instant at, FlowState state, Cause cause) {
    if (state == FlowState::admitted) {
        admitted_from_ = at;
        admitted_until_ = never;
    } else if (admitted()) {
        admitted_until_ = at;
    }
    // Each statement puts the next refresh off, so none may repeat a cause that is outdated.
    cause_ = state == state_ && cause == cause_ ? next_cause_.value_or(cause) : cause;
    next_cause_.reset();
    state_ = state;
    since_ = at;
}

bool Admission::judge(Lookout& lookout, Cause trouble, Instant lapsed) {
    const Instant now = lookout.now();
    path_troubled_since_ = is_of_path(trouble) ? std::min(path_troubled_since_, now) : never;
    routeless_since_ = trouble == Cause::no_route ? std::min(routeless_since_, now) : never;
    if (admitted()) {
        if (trouble == Cause::none) return false;
        hold_mark(now);
        enter(std::clamp(lapsed, since_, now), FlowState::degraded, trouble);
    } else if (trouble == Cause::none && may_return(lookout)) {
        enter(now, FlowState::admitted, Cause::none);
    } else if (state_ == FlowState::pending) {
        if (!lookout.passed(decide_by_)) return false;
        enter(now, FlowState::refused, trouble != Cause::none ? trouble : Cause::on_trial);
    } else {
        // A spent budget keeps the flow out whatever its path does, so a passing trouble must not hide that reason.
        const bool may_pass = cause_ == Cause::budget_spent && is_of_path(trouble) &&
                              !lookout.passed(path_troubled_since_ + longest_cause_refresh);
        const bool is_rerouted =
            trouble == Cause::no_route && !lookout.passed(routeless_since_ + longest_change_of_route);
        next_cause_ = is_outdated_by(trouble) && !may_pass && !is_rerouted ? std::optional(trouble) : std::nullopt;
        if (!next_cause_ || !lookout.passed(refresh_due(trouble))) return false;
        enter(now, state_, trouble);
    }
    return true;
}

bool Admission::is_outdated_by(Cause trouble) const {
    if (trouble == Cause::none || trouble == cause_) return false;
    // The router's word of why a flow misses tells an engineer more than that it does, and either more than a trial.
    const bool explained = is_of_path(cause_);
    if (trouble == Cause::missing && explained) return false;
    const bool of_record = cause_ == Cause::missing || cause_ == Cause::budget_spent;
    return trouble != Cause::on_trial || (!explained && !of_record);
}

Instant Admission::refresh_due(Cause trouble) const {
    if (trouble == Cause::on_trial) return since_ + longest_cause_refresh;
    // Stating a mark again does not put off its first refresh.
    if (since_ < admitted_until_ + shortest_mark) return admitted_until_ + shortest_mark;
    // A flow that is shed again sends nothing, so any other reason would send an engineer the wrong way.
    const Duration longest = trouble == Cause::shed ? shortest_mark : longest_cause_refresh;
    return since_ + std::clamp(since_ - admitted_until_, shortest_mark, longest);
}

}  // namespace punctual::control
