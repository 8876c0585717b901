#pragma once

#include "punctual/controller/delivery/pace.hpp"
#include "punctual/controller/explain/delay_estimate.hpp"
#include "punctual/controller/explain/diagnosis.hpp"
#include "punctual/controller/promise/admission.hpp"
#include "punctual/controller/promise/lease.hpp"
#include "punctual/controller/promise/ledger.hpp"
#include "punctual/controller/promise/miss_test.hpp"
#include "punctual/controller/promise/path_news.hpp"
#include "punctual/controller/promise/silence_watch.hpp"
#include "punctual/controller/promise/stretches.hpp"
#include "punctual/controller/promise/trial.hpp"
#include "punctual/controller/promise/warnings.hpp"
#include "punctual/controller/standby/escrow.hpp"
#include "punctual/controller/standby/unknown_past.hpp"
#include "punctual/controller/surroundings.hpp"

namespace punctual::control {

/// Decides a flow's status from its lease and the budget, test, ledger and allowance (docs/promises.md).
/// The rules are the same for readings and commands. A subclass finds out which messages were on time,
/// and how many more might be missing unseen. journal/status-proofs.md defines escrow, account, relapse and stretch.
class Flow {
public:
    Flow(Surroundings& around, const FlowSpec& spec);
    virtual ~Flow() = default;
    Flow(const Flow&) = delete;
    Flow& operator=(const Flow&) = delete;

    void open();
    void close();
    /// A <D, q> that can't be admitted waits, and the old one stands.
    void change(const FlowSpec& wanted);
    /// It keeps an earlier <D, q> than that of the lists.
    [[nodiscard]] bool awaits_change() const { return wanted_.has_value(); }
    /// Why an admitted flow can't have this <D, q> now. Empty if it can.
    [[nodiscard]] std::string obstacle(const FlowSpec& wanted) const;
    /// Why the last change that this controller proposed was left out.
    void set_change_refused(std::string why) { change_refused_ = std::move(why); }
    /// Call this when a change of the plant may have mended the path. Earlier relapses no longer delay readmission.
    void pardon();
    /// The plan for a change has started, too long after it for `relapsing` to allow a `pardon`. The flow is tried
    /// anew, unless it can't afford to fail.
    void on_new_plan();
    /// As `pardon`, for a change that mends no path. It does not lower the budget that readmission needs.
    void forget_relapses();

    virtual void on_arrival(Address gateway, const Arrival& arrival) = 0;
    virtual void on_proof(const Proof& proof) = 0;
    virtual void on_checkpoint(const wire::Checkpoint& checkpoint) = 0;
    /// The device is another transmitter now, whose serials start afresh.
    virtual void on_replaced() { lease_.forget(); }
    /// Call it after every event. It acts on all that is due, and returns when to call it again.
    Instant review();
    /// Call this now and then. It announces a mark again if its blame or reason has changed.
    void review_culprit();
    /// Writes its present state into the history again, behind another controller's row with that serial.
    void restate(Serial after);
    /// Takes a row that another controller has just written. One that was paused or cut off stores its marks once it is
    /// back, with their true dates. If this controller has had the flow admitted since such a date, it writes that just
    /// behind the mark.
    void answer_late_mark(const wire::WrittenStatus& row, Instant writer_back);

    [[nodiscard]] virtual FlowStatus status() const;
    [[nodiscard]] const FlowSpec& spec() const { return spec_; }
    /// As the lists have it, even while a change waits.
    [[nodiscard]] const FlowSpec& listed() const { return wanted_ ? *wanted_ : spec_; }
    [[nodiscard]] bool is_open() const { return open_; }
    [[nodiscard]] Instant opened() const { return opened_; }
    /// Whether only its trial stands between the flow and admission. It can't pass unless its messages are carried.
    [[nodiscard]] bool on_trial() const;
    /// Asks for a checkpoint to be written, if there is anything to keep.
    void save();
    /// The checkpoint to send in this batch, or nothing if the flow has no state to save.
    std::optional<wire::Checkpoint> take_checkpoint(std::uint64_t batch);
    /// A majority of the gateways has synced this batch of checkpoints.
    void on_kept(std::uint64_t batch) { escrow_.on_kept(batch); }
    /// The gateways may have lost its checkpoints, which this controller may or may not have read before.
    void on_loss(std::uint32_t loss, bool had_read) { past_.on_loss(loss, had_read); }
    void on_return() { past_.on_return(); }
    /// Whether more may have missed than the last checkpoint covers, so that the next must be saved at once.
    [[nodiscard]] bool outran_checkpoint() const {
        return at_risk() + escrow_.missed_since_saving() > escrow_.saved().if_stopped;
    }

protected:
    /// Messages in a row that missed.
    struct MissRun {
        /// A safe lower bound, not an estimate, since a mark excuses only the misses that are certainly recent.
        Instant sent_after;
        std::int64_t at_least = 1;
        std::int64_t promised_at_most = 0;
        Instant last_sent = sent_after;
    };

    /// Counts each message whose time is up as on time or missed.
    virtual void settle(Lookout& lookout) = 0;
    /// Returns true if the state is not this controller's to decide.
    virtual bool follow_other(Lookout& /*lookout*/) { return false; }
    virtual void on_admitted() {}
    /// A cause that takes precedence over all others, except faults of the gateways.
    virtual Cause first_trouble() { return Cause::none; }
    /// The mesh's objection to a path that the flow's own messages have yet to prove. It keeps its air meanwhile.
    [[nodiscard]] virtual Cause unproven_path() const { return Cause::none; }
    /// The flow has been marked, and not for a fault of the gateways or of another controller.
    virtual void on_own_mark() {}

    /// How many promised messages may have missed, beyond those that are counted.
    [[nodiscard]] virtual int at_risk() const = 0;
    /// Whether the messages whose fate is still unknown could overdraw the budget.
    virtual bool may_overdraw(Lookout& lookout) const = 0;
    /// Whether `may_overdraw` holds only because the flow has sent faster than its `min_period`.
    [[nodiscard]] virtual bool overdraws_by_its_rate() const { return false; }
    /// Whether more than so many may have missed unseen, at the flow's present pace.
    virtual bool may_miss_over(Lookout& lookout, int misses) const = 0;
    /// The budget that an outage needs, without which the flow is not admitted.
    [[nodiscard]] virtual int reserve(int budget) const = 0;
    /// Whether the last few messages seem to be missing.
    [[nodiscard]] virtual bool overdue() const = 0;
    /// Whether so many messages in a row, not yet counted, are as good as lost.
    virtual bool presumed_lost(Lookout& lookout, std::int64_t messages) const = 0;
    /// How many promised messages are probably lost, but can't be counted yet because their deadline is long.
    virtual std::int64_t doubted(Lookout& lookout) const = 0;
    /// Whether all that was promised is counted, and no miss is waiting to be.
    [[nodiscard]] virtual bool up_to_date() const = 0;

    /// The promised misses that the next message could share a window with, of this controller and those before it.
    [[nodiscard]] virtual int charged() const = 0;
    /// How many of the `charged` misses are only assumed.
    [[nodiscard]] virtual int assumed() const = 0;
    [[nodiscard]] virtual Unsaved unsaved() const = 0;
    /// How long a flow that has used up its escrow may wait for a newer checkpoint to be synced, before it is marked.
    [[nodiscard]] virtual Instant may_await_escrow_until() const;
    /// Adds other controllers' accounts to a checkpoint. Returns the serial that the budget is counted to, if known.
    virtual std::optional<Serial> complete(SavedBudget& saving) = 0;
    [[nodiscard]] virtual std::string_view rival() const { return {}; }

    void heard(Instant at);
    void heard(const Proof& proof);
    /// The last of this many further messages was sent at about `sent`.
    void follow_pace(Instant sent, std::int64_t messages, std::optional<Serial> serial = std::nullopt);
    /// These three update every rule but the budget's window, which the subclass keeps.
    void count_on_time(Instant sent, Duration delay);
    void count_missed(const MissRun& run);
    /// A valve's openings are evidence of its path, for its trial and beside a hop's warning. They cost no budget.
    void count_opening_answered();
    void count_opening_lost(Instant sent);
    /// A message that was counted as on time has missed after all.
    void take_back(Instant sent, bool promised);
    /// This many of the misses that were counted never happened.
    void refund(std::int64_t misses) { ledger_.refund(misses); }
    /// The device froze or restarted at some time after this. For `relapsing`, that is a change.
    void on_device_stopped(Instant after);
    /// Takes on the ledger and the stretches of a controller that had the flow before.
    void inherit_ledger(const SavedBudget& saved);
    /// Call it for every checkpoint.
    void learn_past(const SavedBudget& saved) { past_.on_saved(saved.since_loss); }
    [[nodiscard]] bool past_is_unknown() const { return past_.since_loss().to_come > 0 || past_is_unread(); }
    /// As `save`, for the sake of others' accounts alone.
    void save_again();
    /// It is admitted, or will be as soon as its checkpoint is kept.
    [[nodiscard]] bool may_promise() const { return admission_.admitted() || around_.now < ready_until_; }
    /// Whether another controller's copy of this one's account is as it was last saved.
    [[nodiscard]] bool is_current(const Account& copy) const;
    void announce();

    [[nodiscard]] std::optional<Duration> bound() const;
    [[nodiscard]] int budget() const { return budget_; }
    [[nodiscard]] int budget_left() const { return budget_ - spent(); }
    /// Whether the plant has changed during the flow's present mark, or just before it.
    [[nodiscard]] bool pardoned() const { return pardoned_; }
    [[nodiscard]] std::uint64_t stamp() const { return stamp_; }

    [[nodiscard]] Surroundings& around() const { return around_; }
    [[nodiscard]] Admission& admission() { return admission_; }
    [[nodiscard]] const Admission& admission() const { return admission_; }
    [[nodiscard]] const Lease& lease() const { return lease_; }
    [[nodiscard]] Pace& pace() { return pace_; }
    [[nodiscard]] const Pace& pace() const { return pace_; }
    [[nodiscard]] PathNews& path() { return path_; }
    [[nodiscard]] const PathNews& path() const { return path_; }
    [[nodiscard]] bool is_slow_sensor() const {
        return spec_.direction == Direction::up && pace_.last() > timing::telling_pace;
    }
    [[nodiscard]] SilenceWatch& silence() { return silence_; }

private:
    void judge(Lookout& lookout);
    /// When the flow is refused if it is still pending.
    [[nodiscard]] Instant decision_due() const;
    Cause find_trouble(Lookout& lookout);
    Cause own_trouble(Lookout& lookout);
    /// Holds admission back until a majority has synced a checkpoint with this flow's escrow.
    Cause await_escrow(Lookout& lookout);
    /// Whether more could miss than a successor would charge.
    bool outruns_escrow(Lookout& lookout) const;
    /// Whether a majority answers, but too few of those gateways are sure that they have lost no checkpoint.
    [[nodiscard]] bool past_is_unread() const;
    /// Whether the flow's messages have been on time often or long enough to overrule the mesh's verdict.
    [[nodiscard]] bool refutes(Cause verdict) const;
    bool misses_too_often(Lookout& lookout);
    /// What keeps a flow that is not promised from being admitted, given its other trouble.
    Cause run_trial(Lookout& lookout, Cause trouble);
    [[nodiscard]] Trial::Risk risk() const;
    /// The allowance without which news could not come in time to keep the flow admitted.
    [[nodiscard]] int least_allowance() const;
    void on_marked();
    /// Whether a flow that is not promised, and has this trouble, should use only air that no other flow needs.
    bool is_spare(Lookout& lookout, Cause trouble) const;
    void review_grant();
    [[nodiscard]] Diagnosis diagnose() const;

    void write_row(const FlowStatus& status, Instant when);
    /// This controller's serial for a row of status in the same millisecond as that one.
    [[nodiscard]] Serial own_place_beside(Serial serial) const;
    /// Whether a sensor may not have read of its longer `min_period` yet, so that the old one still has to count.
    bool keeps_old_pace(const FlowSpec& wanted);
    void adopt(const FlowSpec& spec);
    void on_counted(std::int64_t messages, std::int64_t misses);
    [[nodiscard]] int spent() const { return std::max(charged(), past_is_unknown() ? budget_ : 0); }
    /// Whether it is marked for its budget, and would have enough of that but for the misses that were assumed.
    [[nodiscard]] bool is_out_on_assumption() const;

    Surroundings& around_;
    FlowSpec spec_;
    int budget_ = 0;
    bool open_ = false;
    Instant opened_;
    bool forced_ = false;
    bool marked_ = false;  ///< The last admission ended in a mark, which excuses misses that are found later.
    bool pardoned_ = false;
    Instant pardoned_at_ = long_ago;  ///< When the plant last changed while it was admitted.
    bool calm_only_ = false;          ///< Readmitted after `pardon`, with too little budget for an outage in an alarm.
    Admission admission_;
    Lease lease_;
    PathTest test_;
    Ledger ledger_;
    Stretches stretches_;
    Trial trial_;
    Pace pace_{spec_};
    SilenceWatch silence_;
    PathNews path_;
    Warnings warnings_;
    bool spare_ = false;
    bool out_on_assumption_ = false;  ///< As it was announced.
    Grant grant_;
    bool to_be_saved_ = false;
    bool account_changed_ = false;
    Escrow escrow_;
    UnknownPast past_;
    Instant ready_until_ = long_ago;
    std::uint64_t stamp_ = 0;
    std::optional<FlowSpec> wanted_;
    Instant slowed_at_ = never;
    std::string change_waiting_;
    std::string change_refused_;
    Serial last_note_ = 0;
    Serial answered_mark_ = 0;  ///< The last that `answer_late_mark` has answered.
    Diagnosis diagnosis_;       ///< As it was announced.
    DelayEstimate delays_;
};

}  // namespace punctual::control
