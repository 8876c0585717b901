#pragma once

#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/terms.hpp"
#include "punctual/controller/status.hpp"

namespace punctual::control {

/// A flow's state. It is `admitted` exactly while nothing is wrong, except that a mark lasts at least 2 s.
class Admission {
public:
    /// A flow that is still pending then is refused.
    void decide_by(Instant latest) { decide_by_ = latest; }
    void close(Instant now) { enter(now, FlowState::closed, Cause::none); }
    /// The flow may have been marked as late as this, here or by another controller.
    void hold_mark(Instant marked);
    /// Whether its last mark has lasted long enough.
    bool may_return(Lookout& lookout) const { return lookout.passed(held_until_); }
    /// Sets the state, whatever the rules say. A mark that is entered again gets its cause brought up to date.
    void enter(Instant at, FlowState state, Cause cause);
    /// Returns true if the state or its cause changed. A mark takes effect at `lapsed`, if that is before now.
    bool judge(Lookout& lookout, Cause trouble, Instant lapsed);

    [[nodiscard]] FlowState state() const { return state_; }
    [[nodiscard]] Cause cause() const { return cause_; }
    [[nodiscard]] Instant since() const { return since_; }
    [[nodiscard]] bool admitted() const { return state_ == FlowState::admitted; }
    [[nodiscard]] bool has_promised() const { return admitted_from_ != long_ago; }
    /// The start and end of the latest time in `admitted`.
    [[nodiscard]] Instant admitted_from() const { return admitted_from_; }
    [[nodiscard]] Instant admitted_until() const { return admitted_until_; }
    [[nodiscard]] bool promised(Instant sent) const { return admitted_from_ <= sent && sent <= admitted_until_; }

private:
    /// Whether a flow that stays marked should give this as its cause.
    [[nodiscard]] bool is_outdated_by(Cause trouble) const;
    /// The earliest time at which the mark may change to this cause.
    [[nodiscard]] Instant refresh_due(Cause trouble) const;

    FlowState state_ = FlowState::pending;
    Cause cause_ = Cause::none;
    std::optional<Cause> next_cause_;  ///< The present cause, while it is too early to announce it.
    Instant path_troubled_since_ = never;
    Instant routeless_since_ = never;
    Instant since_;
    Instant decide_by_ = never;
    Instant admitted_from_ = long_ago;
    Instant admitted_until_ = long_ago;
    Instant held_until_ = long_ago;
};

}  // namespace punctual::control
