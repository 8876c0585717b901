#pragma once

#include "punctual/controller/flow.hpp"

namespace punctual::control {

/// Puts a sensor's readings in order, hands them over, and works out from the gaps which ones missed.
class ReadingFlow final : public Flow {
public:
    ReadingFlow(Surroundings& around, const FlowSpec& spec) : Flow(around, spec), not_before_(around.now) {}

    void on_arrival(Address gateway, const Arrival& arrival) override;
    void on_proof(const Proof& proof) override;
    void on_checkpoint(const wire::Checkpoint& checkpoint) override;
    void on_replaced() override;
    /// It expired on its way to a listener.
    void on_withheld(const DueReading& due);
    [[nodiscard]] FlowStatus status() const override;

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

    /// The first `next_`, and when it became known.
    struct Watching {
        Serial from = 0;
        Instant since;
    };

    enum class Witness : std::uint8_t { reading, other };

    void settle(Lookout& lookout) override;
    Cause unseen_trouble(Lookout& lookout) override;
    [[nodiscard]] bool overdue() const override;
    [[nodiscard]] int at_risk() const override;
    [[nodiscard]] int reserve(int budget) const override;
    [[nodiscard]] std::optional<Serial> checkpoint_serial() const override { return next_; }
    [[nodiscard]] int unaccounted() const override;

    /// A controller that is still running will account for its own promises.
    void review_inheritance();
    /// When the budget could be overdrawn, if no more news came.
    [[nodiscard]] Instant budget_lasts_until() const;
    [[nodiscard]] bool wanted(Instant sent_after) const;
    /// Whether this is the first reading after an outage that the loss of the flow's gateway explains.
    [[nodiscard]] bool ends_failover(std::optional<Address> last_gateway, const Arrival& arrival) const;
    [[nodiscard]] bool is_lost(Address gateway) const;
    void wait_for_earlier(const Arrival& arrival);
    /// Whether every reading that was offered has come, or can no longer.
    bool is_settled(const Offered& offered, Lookout& lookout) const;
    /// Whether to give up on the gap before the first reading that waits.
    bool ends_waiting(Lookout& lookout) const;
    void hand_over(const Arrival& arrival);
    /// Gives up the readings below `serial`, which were sent before the `witness` of their loss.
    void skip_to(Serial serial, Between witness, Witness kind = Witness::other);
    void advance(Serial next, Instant sent_after);

    Instant not_before_;
    std::optional<Address> gateway_;  ///< Of the last arrival.
    /// Everything below this is settled.
    std::optional<Serial> next_;
    /// No reading from `next_` on was sent before this.
    Instant settled_until_ = long_ago;
    Instant last_arrived_ = long_ago;  ///< When the last settled reading that arrived was sent, at the earliest.
    /// Bit i: the reading `next_` - 1 - i was handed over. It only tells one kind of drop from another.
    std::uint64_t handed_over_ = 0;
    std::vector<Waiting> waiting_;  ///< By serial.
    std::optional<Offered> first_offered_;
    std::optional<Offered> last_offered_;
    Serial saved_at_ = 0;                   ///< Of the latest checkpoint from another controller.
    std::optional<SavedBudget> inherited_;  ///< What that held, while more may be learnt of what followed it.
    std::optional<Watching> watching_;
};

}  // namespace punctual::control
