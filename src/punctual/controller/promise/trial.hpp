#pragma once

#include <algorithm>
#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/ledger.hpp"

namespace punctual::control {

/// What a flow that is not promised has shown. Its messages earn and cost as they do in the ledger, and the trial
/// starts again whenever they have cost more than they earned, or there is any other trouble.
///
/// The time from such a start to the next trouble, under a promise or not, was a *lull*. A flow that can't afford
/// another failure has to outlast those by far.
class Trial {
public:
    /// Of admitting the flow in a lull.
    enum class Risk : std::uint8_t {
        bearable,
        lucky_message,   ///< Bearable too, but it is so slow that a short trial proves nothing.
        spends_budget,   ///< Another outage would leave it too little to return with.
        breaks_promise,  ///< Its allowance is used up.
    };

    /// There is trouble.
    void stop(Instant now);
    /// The trouble is a link of its path, as yet.
    void on_weak_link(Instant now);
    /// It is over, or has not begun. The lulls are still held against the flow.
    void clear() { turn_ = {}; }
    /// The path is not the one that had those lulls.
    void forget() { longest_lull_ = lost_ = link_wait_ = 0s; }
    void run(Instant now);
    /// A budget's worth of a valve's commands have no answer. The trial starts again but keeps its air, without which
    /// no answer might ever come.
    void on_unanswered(Instant now, const Ledger& ledger);
    /// Once it has been `served` air for that long, leaves it only spare room for a while, however often it starts
    /// again.
    void rest_after(Duration served, Instant now, const Ledger& ledger);
    /// It has had only spare room until now.
    void on_spare(Instant now) { rests_until_ = std::max(rests_until_, now); }

    /// A calm that is long past must not pay for a path that is bad now, so it keeps no more than its stake.
    void on_time(double q, const Ledger& ledger);
    /// They came at this `pace`, and the last of them was `sent` then.
    void missed(double q, Instant sent, std::int64_t misses, Duration pace, const Ledger& ledger);
    /// The flow has been marked, and had no mark before that it has not lived down.
    void on_first_mark(Instant now);

    bool passed(Lookout& lookout, const Ledger& ledger, Risk risk) const;
    /// A trial is given air like a promise. One that fails all the same then goes on for its length in spare room, so
    /// a hopeless flow takes ever less from the others, and one that only lacked room gets its turn.
    bool resting(Lookout& lookout) const { return !lookout.passed(std::max(turn_.served_from, rests_until_)); }
    [[nodiscard]] double earned() const { return turn_.earned; }
    [[nodiscard]] bool running() const { return turn_.since.has_value(); }
    /// Whether it was misses that last made it start again.
    [[nodiscard]] bool failing() const { return turn_.since == turn_.failed_at; }
    /// Whether clearly more than half of its latest messages have missed.
    [[nodiscard]] bool loses_most() const { return excess_misses_ > most_excess_misses / 2; }

private:
    /// So that a mended path is believed after a few messages.
    static constexpr std::int64_t most_excess_misses = 8;

    struct Turn {
        std::optional<Instant> since;
        Instant began;
        Instant served_from = long_ago;
        Instant failed_at = long_ago;
        double earned = 0;
    };

    [[nodiscard]] Duration least_length(Risk risk) const;
    [[nodiscard]] Duration rest_length(const Ledger& ledger) const;

    Turn turn_;
    bool last_on_time_ = false;
    std::int64_t excess_misses_ = 0;  ///< Over its messages on time, lately.
    Duration longest_lull_{};
    Duration lost_{};       ///< The time that its misses fill.
    Duration link_wait_{};  ///< After the last word of a weak link. It grows with the time for which there was one.
    Instant weak_at_ = long_ago;
    Instant rests_until_ = long_ago;
};

}  // namespace punctual::control
