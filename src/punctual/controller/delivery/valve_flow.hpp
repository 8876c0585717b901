#pragma once

#include <deque>

#include "punctual/controller/delivery/charge.hpp"
#include "punctual/controller/delivery/downlink_lease.hpp"
#include "punctual/controller/delivery/routes_down.hpp"
#include "punctual/controller/delivery/valve_state.hpp"
#include "punctual/controller/delivery/watchdog_news.hpp"
#include "punctual/controller/flow.hpp"
#include "punctual/controller/promise/miss_window.hpp"
#include "punctual/controller/standby/accounts.hpp"
#include "punctual/core/fading_rate.hpp"

namespace punctual::control {

/// Sends a valve's commands and matches their receipts. Every command without a receipt is held against the budget,
/// so the window is kept exactly, at any rate of sending.
class ValveFlow final : public Flow {
public:
    ValveFlow(Surroundings& around, const FlowSpec& spec) : Flow(around, spec), charge_(around, spec.id) {}

    /// One that `is_unsound` is not sent, and counts as a miss.
    void send(CommandId id, const Payload& payload, Instant issued, bool is_unsound, const std::string& caller);
    void take_over() { charge_.insist(); }
    /// See `Controller::wind_up`.
    void wind_up();
    [[nodiscard]] bool is_handing_over() const { return hands_over_by_ != never; }
    /// The application is being told that it has the valve, or has just asked for it.
    void on_gain_known();
    /// The valve is held, but its commands are turned down until the application knows that.
    [[nodiscard]] bool gain_untold() const { return gain_untold_; }

    void on_arrival(Address gateway, const Arrival& receipt) override;
    void on_proof(const Proof& proof) override;
    void on_checkpoint(const wire::Checkpoint& checkpoint) override;
    void on_route(Address gateway, const wire::RouteDown& route) { routes_.on_route(around().now, gateway, route); }
    void on_fence(Serial next_serial) { charge_.on_shown(next_serial); }
    /// A gateway remembers this receipt, for a command of any controller, or this fail-safe action.
    void on_recalled(const wire::HistoryRow& row, Instant happened);
    void on_action(const wire::HistoryRow& action);
    /// Call it before a closed valve is opened.
    void on_opening() { state_.on_open(); }
    /// The row's. Zero for the default.
    void set_listed_watchdog(Duration watchdog) { listed_watchdog_ = watchdog; }
    void on_owner(const wire::Owner& owner) { charge_.on_owner(owner); }
    void on_watchdog(Instant at, Duration watchdog) { watchdog_.on_report(at, watchdog); }
    void on_replaced() override;
    void on_claim(const std::string& controller, const wire::Claim& claim);
    /// Call when it leaves the lists. If it returns, what was claimed of it is no longer so.
    void forget_claim() { rival_heard_ = long_ago; }

    /// No command that was sent earlier still awaits its outcome.
    [[nodiscard]] Instant unsettled_from() const { return sent_.empty() ? never : sent_.front().issued; }
    /// Nothing unless this controller is in charge.
    [[nodiscard]] std::optional<wire::Claim> claim() const;
    [[nodiscard]] FlowStatus status() const override;
    /// See `ValveState::describe`.
    void describe(FlowStatus& status) const;
    /// Why the controller that has admitted it can't have this <D, q>, if that is another one. Nothing if it is too
    /// soon to tell.
    [[nodiscard]] std::optional<std::string> rivals_obstacle(const FlowSpec& wanted) const;

private:
    struct Sent {
        CommandId id{};
        Serial serial = 0;
        Payload payload;
        Instant issued;
        bool promised = false;
        bool urgent = false;  ///< The valve is to answer at once, whatever its budget.
        std::optional<CommandOutcome> outcome;
        Duration delay{};                               ///< An estimate: a receipt's age is rounded at every hop.
        std::optional<std::pair<Address, LinkId>> way;  ///< The gateway that it was last given to, and by which link.
        std::string caller;
    };

    void settle(Lookout& lookout) override;
    bool follow_other(Lookout& lookout) override;
    void on_admitted() override;
    Cause first_trouble() override;
    [[nodiscard]] int at_risk() const override;
    bool may_overdraw(Lookout& lookout) const override;
    bool may_miss_over(Lookout& lookout, int misses) const override;
    [[nodiscard]] int reserve(int budget) const override;
    [[nodiscard]] bool overdue() const override;
    bool presumed_lost(Lookout& lookout, std::int64_t messages) const override;
    std::int64_t doubted(Lookout& lookout) const override;
    [[nodiscard]] bool up_to_date() const override;
    [[nodiscard]] int charged() const override { return window_.misses() + accounts_.misses(); }
    [[nodiscard]] int assumed() const override { return accounts_.assumed(); }
    [[nodiscard]] Unsaved unsaved() const override;
    [[nodiscard]] Instant may_await_escrow_until() const override;
    std::optional<Serial> complete(SavedBudget& saving) override;
    [[nodiscard]] std::string_view rival() const override;

    /// It is open, and no planned exit has begun.
    [[nodiscard]] bool is_wanted() const { return is_open() && around().last_receipt == never; }
    /// Whether it would have heard another controller's claims by now.
    bool has_listened(Lookout& lookout) const;
    /// Whether another controller may have taken the valve unheard, and the valve might obey this one all the same.
    [[nodiscard]] bool may_be_fenced() const;
    /// A gateway that answers, and can store receipts, has a way to the valve.
    [[nodiscard]] bool has_way() const;
    /// Says why no controller has the valve, if it is the gateways that keep this one from taking it.
    void explain_vacancy(FlowStatus& status) const;
    void review_charge(Lookout& lookout);
    void take_charge();
    /// See `ControllerConfig::sends_openings`.
    [[nodiscard]] bool awaits_opening() const;
    /// Sends the opening that is due, and counts those that have had no answer.
    void review_openings(Lookout& lookout);
    void on_answer(const Proof& answer);
    [[nodiscard]] bool is_heard_but_not_reached() const;
    void set_unreadable(bool unreadable);
    /// Sends the commands that have waited for the gateways' votes, or turns them down if those have gone to another.
    void end_wait_for_votes(Lookout& lookout);
    void leave_unsent(const Sent& command, DropReason reason, std::string_view why);
    void dispatch(Sent command, bool in_charge);
    /// Gives the command to a gateway, or ends it as not sent. Returns false if it waits for one that restarts.
    bool hand_over(Sent& sent);
    /// The same for those that wait, and for those that a restarting gateway may have taken with it.
    void hand_over_again(Lookout& lookout);
    /// A command has ended, and was a promised miss or not.
    void add_to_window(bool missed);
    /// Other controllers have sent so many commands, and this one has turned so many of its own down.
    void age_window(std::int64_t others, std::int64_t own = 0);
    /// Another controller has passed this one's own account on.
    void on_own_account(const Account& copy);
    /// The `nth` command since the last confirmed one, of those that are not yet counted. Null if there are fewer.
    [[nodiscard]] const Sent* unanswered(std::int64_t nth) const;
    std::optional<RoutesDown::Choice> review_route();
    void end(Sent& command, CommandOutcome outcome, std::string_view why);
    void report(const Sent& command, CommandOutcome outcome, std::string_view why);
    [[nodiscard]] double commands_per_second() const { return 1000 * sent_rate_.at(around().now); }
    [[nodiscard]] bool in_doubt(const Sent& next) const;
    [[nodiscard]] Instant receipt_due(const Sent& command) const;

    Charge charge_;
    bool told_in_charge_ = false;
    bool gain_untold_ = false;
    bool unreadable_ = false;  ///< The valve says that it can't open its commands.
    /// The application has opened a vacant valve, and may command it at once. Those commands wait for the votes.
    bool expects_gain_ = false;
    std::vector<Sent> awaiting_votes_;
    Instant hands_over_by_ = never;  ///< Set while a planned exit waits for another controller to take the valve.
    RoutesDown routes_;
    DownlinkLease downlink_;
    WatchdogNews watchdog_;
    bool trips_ = false;                ///< Its watchdog is too short for its row.
    std::uint8_t hops_up_ = UINT8_MAX;  ///< That its receipts take.
    std::deque<Sent> sent_;             ///< From the oldest that has not ended, by serial.
    FadingRate sent_rate_{3s};
    Serial last_confirmed_ = 0;
    ValveState state_;
    Duration listed_watchdog_{};
    Instant readable_again_ = long_ago;  ///< When `unreadable_` ended, unless the flow has been admitted since.
    Instant last_issued_ = long_ago;
    Instant last_missed_issued_ = long_ago;
    Instant last_confirmed_issued_ = long_ago;
    std::optional<Serial> reached_;  ///< This controller's next serial, when it was last in charge.
    MissWindow window_;              ///< This controller's own misses.
    Accounts accounts_{Direction::down, around().config.role};
    std::int64_t aged_since_saving_ = 0;  ///< By the commands of other controllers.
    /// By how many those are ahead of this one's own, since it last counted one. See `Accounts`.
    std::int64_t others_ahead_ = 0;
    /// The checkpoint of the last other controller to have been in charge, until this one is.
    std::optional<std::pair<wire::Checkpoint, SavedBudget>> predecessor_;
    std::string rival_name_;
    wire::Claim rival_claim_;
    Instant rival_heard_ = long_ago;
    Instant took_charge_ = long_ago;
};

}  // namespace punctual::control
