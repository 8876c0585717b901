#pragma once

#include <deque>
#include <vector>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/wire/control.hpp"

namespace punctual::control {

/// Where one valve stands, by its last receipt, start and fail-safe action, and its watchdog. Whatever a client shows
/// of that comes from `describe`. See journal/valve-state.md.
class ValveState {
public:
    /// The receipt has come from the gateway that heard it, and was given no sooner than `obeyed`, by this clock.
    void on_receipt(const wire::HistoryRow& receipt, Instant obeyed);
    /// A gateway remembers this receipt. The message may have waited, so `obeyed` may be too late.
    void on_recalled_receipt(const wire::HistoryRow& receipt, Instant obeyed);
    /// The action has just been stored. One that is known already is no news: a valve repeats its reports.
    void on_action(Instant now, const wire::HistoryRow& action, Instant happened);
    /// A gateway remembers this action, which `happened` no later than that.
    void on_recalled_action(Instant now, const wire::HistoryRow& action, Instant happened);
    /// The valve had obeyed no command from that start until `at`, which may be too late.
    void on_start(Serial id, Instant at);
    /// The application is told again of an action that still holds.
    void on_open();
    /// Another device has the flow, and has not obeyed the last command.
    void on_replaced() { obeyed_.reset(); }

    /// Fills in `fail_safe`, `last_confirmed` and `watchdog_ran_out`.
    void describe(FlowStatus& status, Instant now, Duration deadline, Duration watchdog) const;
    /// The actions to tell the application of now, if it has had the flow open since `opened`: those that were stored
    /// or happened since then, and the one that holds.
    std::vector<FailSafe> take_news(Lookout& lookout, Duration deadline, std::optional<Instant> opened);

private:
    struct Known {
        Serial id = 0;
        Instant heard;
    };
    struct Untold {
        wire::HistoryRow action;
        Instant happened;
        bool is_recalled = true;
    };

    /// Returns false if the action is known already.
    bool learn(Instant now, const Untold& news);
    /// The last action, unless the valve has obeyed a command since.
    [[nodiscard]] const wire::HistoryRow* in_force(Instant now, Duration deadline) const;

    std::deque<Known> known_;                ///< The last few actions.
    Instant forgotten_to_ = Instant::min();  ///< When the last one to have left `known_` was heard.
    std::vector<Untold> untold_;
    Instant tell_at_ = Instant::min();
    std::optional<wire::HistoryRow> action_;
    Instant action_heard_;
    Instant action_happened_;
    std::optional<Serial> start_;
    Instant started_ = Instant::min();
    std::optional<wire::HistoryRow> receipt_;
    std::optional<Instant> obeyed_;  ///< When the valve gave `receipt_`.
    bool is_recalled_ = false;       ///< `receipt_` has come only from gateways' memories.
    Instant receipt_given_after_ = Instant::min();
};

}  // namespace punctual::control
