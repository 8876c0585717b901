#pragma once

#include <cstdint>
#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/terms.hpp"
#include "punctual/controller/status.hpp"

namespace punctual::control {

/// A flow's state. It leaves `admitted` at the first trouble, and enters it only after a trial without any.
class Admission {
public:
    /// What shows that a trouble says nothing of the flow's path as it is now.
    struct Excuses {
        bool gateway_lost = false;   ///< That explains the misses around a mark.
        bool misses_ageing = false;  ///< Old misses explain `budget_spent`, and a path can prove itself meanwhile.
    };

    void open(Instant decide_by);
    void close(Instant now) { enter(now, FlowState::closed, Cause::none); }
    /// The flow had been running under another controller, so it needs no more trial than after one mark.
    /// That controller may have marked it just before this one started.
    void inherit(Instant started);
    /// Sets the state, whatever the rules say.
    void enter(Instant now, FlowState state, Cause cause);

    /// Every message counts, promised or not.
    void on_time(double q);
    /// The last of them was `sent` then.
    void missed(Instant sent, std::int64_t count);
    /// The mark just made was for scattered misses, which a short lull does not disprove.
    void marked_for_rate() { after_misses_ = true; }
    /// Returns true if the state or its cause changed. The trouble `on_trial` only puts off the end of a trial.
    bool judge(Lookout& lookout, Cause trouble, Excuses excuses);

    [[nodiscard]] FlowState state() const { return state_; }
    [[nodiscard]] Cause cause() const { return cause_; }
    [[nodiscard]] Instant since() const { return since_; }
    [[nodiscard]] bool admitted() const { return state_ == FlowState::admitted; }
    [[nodiscard]] std::int64_t streak() const { return streak_; }
    /// The start and end of the latest time in `admitted`.
    [[nodiscard]] Instant admitted_from() const { return admitted_from_; }
    [[nodiscard]] Instant admitted_until() const { return admitted_until_; }
    [[nodiscard]] bool promised(Instant sent) const { return admitted_from_ <= sent && sent <= admitted_until_; }

private:
    void mark(Instant now, Cause trouble, bool gateway_lost);
    bool trial_over(Lookout& lookout, Instant clean_since) const;

    FlowState state_ = FlowState::pending;
    Cause cause_ = Cause::none;
    Instant since_;
    Instant decide_by_ = never;
    Instant admitted_from_ = long_ago;
    Instant admitted_until_ = long_ago;
    Instant held_until_ = long_ago;
    std::optional<Instant> clean_since_;
    Instant missed_at_ = long_ago;
    double trust_ = 0;  ///< Earned since the last mark.
    double debt_ = 0;   ///< How far that was below zero at the last miss.
    std::int64_t streak_ = 0;
    Instant last_mark_ = long_ago;
    Instant mark_before_ = long_ago;
    std::int64_t silences_running_ = 0;  ///< Of the latest marks.
    bool returning_ = false;             ///< It has been admitted before.
    bool after_outage_ = false;
    bool after_misses_ = false;
};

}  // namespace punctual::control
