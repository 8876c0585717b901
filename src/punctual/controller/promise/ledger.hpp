#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "punctual/controller/promise/pool.hpp"
#include "punctual/controller/promise/tally.hpp"
#include "punctual/controller/promise/terms.hpp"

namespace punctual::control {

/// The account of all that a flow was promised. Each promised message earns 1 - q, and each miss among them costs 1.
///
/// Its *balance* leaves aside the misses that a mark followed, as `overpromised` does, and a flow is marked in time to
/// keep that from going below zero. So every flow reaches q by itself, and so does any class that it is put in.
/// The one exception is the few misses for which its `Pool` may lend.
/// Its *debt* leaves nothing aside. A mark that comes before the last is paid for is a relapse, and lengthens the
/// trial.
class Ledger {
public:
    Ledger() = default;
    ~Ledger() { leave(); }
    Ledger(const Ledger&) = delete;
    Ledger& operator=(const Ledger&) = delete;

    /// Joins the pool of flows with the same terms. Until then, the flow can borrow no misses.
    void join(Pool& pool);
    /// The flow has plainly been in an alarm.
    void on_alarm();
    /// Starts again, for a new <D, q>, and leaves its pool.
    void reset(double q);
    /// Takes on what an earlier controller kept, where that says more.
    void restore(Tally tally, double debt, Duration trial);

    void on_time(Instant now);
    /// Takes back what a message earned by being counted as on time.
    void take_back();
    /// This many promised messages missed, none of them sent before `sent`.
    void missed(Instant sent, std::int64_t misses);
    /// The same for misses that come to light after their mark.
    void missed_before_mark(std::int64_t misses);
    /// This many misses were charged on an estimate, and never happened.
    void refund(std::int64_t misses);

    /// When the miss was sent that took the balance below zero, if it is there now.
    [[nodiscard]] std::optional<Instant> overdrawn_since() const { return overdrawn_since_; }
    /// Whether the balance can pay for so many more misses.
    [[nodiscard]] bool covers(std::int64_t misses) const;
    /// Whether so many more would bring the flow near the limit that `overpromised` sets for it alone.
    [[nodiscard]] bool beyond_chance(std::int64_t misses) const;

    /// What a mark says of the flow's path.
    enum class Mark : std::uint8_t { nothing, trouble, silence, failed_test };
    /// The mark leaves aside the misses sent since `aside_from`.
    void marked(Instant now, Instant aside_from, Mark mark);
    /// What the flow earned in its trial goes towards its debt.
    void admitted(Instant now, double earned);
    /// The plant has changed, so earlier marks say little of the flow's path as it is now.
    void pardon();
    /// As `pardon`, but the next mark is still a relapse.
    void shorten_trial();
    /// The last mark was for a freeze or restart of the device, which is no sign of a path that fails at intervals.
    void on_device_stopped() { wary_until_ = long_ago; }

    /// For how long the flow must keep to q before it is admitted.
    [[nodiscard]] Duration trial() const { return trial_; }
    /// When a trial is over that `began` then, and that misses last made start again at `since`.
    [[nodiscard]] Instant trial_ends(Instant began, Instant since) const;
    /// What the flow must earn to end its trial early, as a fast flow that is well above q does.
    [[nodiscard]] double stake() const { return std::max(debt_, least_stake); }
    [[nodiscard]] Tally tally() const { return tally_; }
    [[nodiscard]] double debt() const { return debt_; }
    /// Whether the flow's last mark is recent or not yet paid for, so that the next would be a relapse.
    [[nodiscard]] bool has_marks() const { return marks_ > 0; }
    [[nodiscard]] bool has_relapsed() const { return marks_ > 1; }
    /// The last trial, if the next mark would be a relapse. Otherwise zero.
    [[nodiscard]] Duration standing_trial() const { return marks_ > 0 ? trial_ : 0s; }

private:
    /// The trial after a mark that is no relapse. With the time to find a new route, it fits the 2 s of a mark.
    static constexpr Duration short_trial = 1s;
    /// The trial before the first admission, while routes settle.
    static constexpr Duration full_trial = 4s;
    /// The trial after a failed test, since a path that loses a quarter is often clean for a second.
    static constexpr Duration retest = 3s;
    /// A path that loses a quarter earns this much at q = 0.95 once in 10^10 tries.
    static constexpr double least_stake = 4;

    struct Run {
        Instant sent;
        std::int64_t count = 0;
    };

    [[nodiscard]] Holding own(std::int64_t more_misses) const;
    /// The balance that the pool judges this flow by: its own, or the shared one of all flows that were in an alarm.
    [[nodiscard]] Holding member(std::int64_t more_misses) const;
    /// By how much that is short of its share of the pool.
    [[nodiscard]] double shortfall(const Holding& holding) const;
    /// Brings its part in the pool up to date with the tally.
    void post();
    void post(const Holding& holding, Pool::Part& part);
    void leave();

    Pool* pool_ = nullptr;
    Pool::Part part_;
    bool alarmed_ = false;
    Holding shared_;  ///< What it has put into the balance of those in an alarm.
    std::int64_t left_aside_ = 0;
    double allowed_ = 0;
    Tally tally_;
    std::vector<Run> recent_;  ///< The last misses since the last mark.
    std::optional<Instant> overdrawn_since_;
    double debt_ = 0;
    Duration trial_ = full_trial;
    /// The marks since it was last clear of debt.
    std::int64_t marks_ = 0;
    Instant marked_at_ = long_ago;
    Instant admitted_at_ = long_ago;
    Mark last_mark_ = Mark::nothing;
    Duration wary_trial_{};
    Instant wary_until_ = long_ago;
};

}  // namespace punctual::control
