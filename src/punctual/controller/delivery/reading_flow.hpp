#pragma once

#include "punctual/controller/delivery/pause_watch.hpp"
#include "punctual/controller/delivery/queued_readings.hpp"
#include "punctual/controller/flow.hpp"
#include "punctual/controller/history.hpp"
#include "punctual/controller/promise/path_proof.hpp"
#include "punctual/controller/standby/succession.hpp"

namespace punctual::control {

/// Puts a sensor's readings in order, hands them over, and works out from the gaps which ones missed.
class ReadingFlow final : public Flow {
public:
    ReadingFlow(Surroundings& around, const FlowSpec& spec) : Flow(around, spec), not_before_(around.now) {
        proof_.set_terms(spec, false);
    }

    void on_arrival(Address gateway, const Arrival& arrival) override;
    void on_proof(const Proof& proof) override;
    void on_checkpoint(const wire::Checkpoint& checkpoint) override;
    void on_replaced() override;
    [[nodiscard]] FlowStatus status() const override;
    /// It expired on its way to the application.
    void on_withheld(const Reading& reading);
    void set_queued(int readings) { queued_.set(readings); }
    /// The stored readings that could show that an assumed miss did not happen. Its exposures take turns.
    std::optional<HistoryQuery> rows_wanted();
    void on_rows(const std::vector<HistoryRow>& rows);
    /// That controller had exited by then.
    void on_exit_dated(std::uint64_t controller, UtcTime latest) { succession_.on_exit_dated(controller, latest); }

private:
    struct Waiting {
        Arrival arrival;
        Instant until;
    };

    /// Every reading below `next_serial` that has not come D after this did has missed.
    struct Offered {
        Serial next_serial = 0;
        Instant sent_after;
        Instant came;
    };

    /// News that shows earlier readings to be lost.
    struct Witness {
        /// When it was sent, for certain. The budget goes by this, since a slow wire makes news seem older than it is.
        Between sent;
        /// The latest that it was probably sent. That is enough to compare the times of readings with each other.
        Instant likely_by = sent.latest;
        bool is_next_reading = false;
    };

    void watch_gap(const Arrival& arrival);
    void note_exit(const Account& account);
    void settle(Lookout& lookout) override;
    [[nodiscard]] Cause unproven_path() const override;
    void on_own_mark() override { proof_.on_mark(); }
    void on_probe(Instant sent, const PathProbe& probe);
    /// Saves the proof when a successor would need it.
    void review_proof();
    [[nodiscard]] int at_risk() const override;
    bool may_overdraw(Lookout& lookout) const override;
    [[nodiscard]] bool overdraws_by_its_rate() const override;
    bool may_miss_over(Lookout& lookout, int misses) const override;
    [[nodiscard]] int reserve(int budget) const override;
    [[nodiscard]] bool overdue() const override;
    bool presumed_lost(Lookout& lookout, std::int64_t messages) const override;
    std::int64_t doubted(Lookout& lookout) const override;
    [[nodiscard]] bool up_to_date() const override;
    [[nodiscard]] int charged() const override { return succession_.spent(); }
    [[nodiscard]] int assumed() const override { return succession_.assumed(); }
    [[nodiscard]] Unsaved unsaved() const override;
    std::optional<Serial> complete(SavedBudget& saving) override;

    /// While assumed misses keep it out, it asks for stored rows, at intervals that double.
    void await_rows();
    /// From when a silence may hide the start of an alarm that a checkpoint has to allow for.
    [[nodiscard]] Instant silent_too_long_at() const;
    /// When a checkpoint that is written now would have to be renewed, if it is to say that the next reading is not
    /// among its further misses.
    [[nodiscard]] std::optional<Instant> renewal() const;
    /// Whether a silence is sure to be saved in time. If not, a controller that stops leaves a whole lease to be
    /// charged.
    [[nodiscard]] bool saves_in_a_silence() const;
    /// If no news has come by then, the checkpoint must allow for a whole lease.
    [[nodiscard]] Instant escrow_for_a_stop_lasts_until() const;
    /// The reserve with no misses assumed for earlier controllers, and the least to which those can lower it.
    [[nodiscard]] int full_reserve(int budget) const;
    [[nodiscard]] int least_reserve(int budget) const;
    /// Whether this escrow alone would keep a steady sensor out after a crash. It is then lowered as soon as it can be.
    [[nodiscard]] bool bars_successor(int escrow) const;
    /// Saves when a planned exit begins, and again if it does not come.
    void follow_exit(Lookout& lookout);
    /// The most readings this far apart that a planned exit has left open.
    [[nodiscard]] std::int64_t before_exit(Duration spacing) const;
    /// As `unsaved`, if readings are this far apart.
    [[nodiscard]] Unsaved unsaved_at(Duration spacing) const;
    /// The readings that wait behind a gap, if they are enough to be worth a checkpoint.
    [[nodiscard]] std::int64_t many_waiting() const;
    [[nodiscard]] Serial owed() const { return queued_.owed(next_.value_or(0), succession_.missed()); }
    /// The time until `end` in which readings from `next_` on, no closer than this, may have been promised.
    [[nodiscard]] Exposure exposure_until(Instant end, Duration closest) const;
    /// How old a reading may be and still be expected.
    [[nodiscard]] Duration patience() const;
    [[nodiscard]] Duration fastest_pace() const { return pace().fastest(lease().heard()); }
    [[nodiscard]] bool may_speed_up() const { return pace().declared() > spec().min_period; }
    /// While an alarm lasts, its readings keep their distance like those of a steady sensor.
    [[nodiscard]] bool alarm_may_begin() const { return may_burst(spec()) && !pace().in_alarm(); }
    void told_of_gap(Instant at, Duration gap) { pace().told_of_gap(at, gap, lease().heard()); }
    /// When the budget could be overdrawn, if no more news came.
    [[nodiscard]] Instant budget_lasts_until() const;
    /// The same if readings were this far apart.
    [[nodiscard]] Instant budget_lasts_until(Duration closest) const;
    /// When more than `misses` could be missing, if no more news came and readings were this far apart.
    [[nodiscard]] Instant may_exceed_at(int misses, Duration closest) const;
    [[nodiscard]] bool wanted(Instant sent_after) const;
    /// The device had offered every reading below `next_serial`, and no other, at or after this instant.
    void on_offered(Serial next_serial, Instant sent_after);
    /// The same, from news that a closed flow has no other use for.
    void after_closing(Serial next_serial, Instant sent_after);
    /// Whether this is the first reading after an outage that the loss of the flow's gateway explains.
    [[nodiscard]] bool ends_failover(std::optional<Address> last_gateway, const Arrival& arrival) const;
    [[nodiscard]] bool is_lost(Address gateway) const;
    /// Whether its latest word, since its last reading, left none missing and came through a gateway that works.
    [[nodiscard]] bool has_left_quietly() const;
    /// Whether a fast sensor that is heard has had no reading on time for so long that its mark is due.
    bool loses_all(Lookout& lookout) const;
    /// The same for a slower one: a reading that it has offered is overdue, and by its period so is the next.
    bool loses_two(Lookout& lookout) const;
    void wait_for_earlier(const Arrival& arrival);
    /// Whether every reading that was offered has come, or can no longer.
    bool is_settled(const Offered& offered, Lookout& lookout) const;
    /// Whether to give up on the gap before the first reading that waits.
    bool ends_waiting(Lookout& lookout) const;
    void hand_over(const Arrival& arrival);
    /// Gives up the readings below `serial`, which were sent before the `witness` of their loss.
    void skip_to(Serial serial, const Witness& witness);
    void advance(Serial next, Instant sent_after);

    Instant not_before_;
    std::optional<Address> gateway_;  ///< Of the last arrival.
    /// Everything below this is settled.
    std::optional<Serial> next_;
    /// No reading from `next_` on was sent before this.
    Instant settled_until_ = long_ago;
    Instant last_arrived_ = long_ago;  ///< When the last settled reading that arrived was sent, at the earliest.
    /// The reading after the last that was on time, and the earliest that it can have been sent at the flow's pace.
    struct {
        Serial serial = 0;
        Instant sent_after = never;
        Instant due = never;  ///< When it should be sent, if the flow has been keeping its `period`.
    } first_unmet_;
    bool last_came_too_soon_ = false;
    /// Bit i: the reading `next_` - 1 - i was handed over. It only tells one kind of drop from another.
    std::uint64_t handed_over_ = 0;
    /// How often news has shown a loss, since the last reading on time. One outage shows once, however long it was.
    std::int64_t losses_running_ = 0;
    QueuedReadings queued_;
    std::vector<Waiting> waiting_;  ///< By serial.
    std::optional<Offered> first_offered_;
    std::optional<Offered> last_offered_;
    Duration slowest_{};             ///< The longest that a reading has lately taken to come.
    Instant backlog_at_ = long_ago;  ///< When the queued readings last took half of what is left of the budget.
    int saved_for_a_stop_ = 0;       ///< The `if_stopped` of its last checkpoint.
    PauseWatch pauses_;
    PathProof proof_;
    std::int64_t proof_lacked_ = 0;  ///< At the last review.
    Instant rows_due_ = long_ago;
    std::size_t queries_ = 0;  ///< Since it was last admitted.
    /// While the controller is about to exit as planned: the last of its promise, which was not settled as it ended.
    std::optional<Between> left_;
    Succession succession_{around(), spec()};
};

}  // namespace punctual::control
