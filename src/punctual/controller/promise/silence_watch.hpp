#pragma once

#include <deque>
#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/terms.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::control {

enum class Fate : std::uint8_t {
    on_time,
    missing,  ///< It may still be confirmed.
};

/// Something happened between these instants.
struct Between {
    Instant earliest;
    Instant latest;
};

/// Keeps the promise against silent misses: from a promised miss on, if half or more miss in each of three one-second
/// slices, the flow is marked by D + 250 ms after the third begins. If all miss for 2 s, it is marked D after that.
///
/// Sending times are known only roughly, those of lost readings hardly at all, and the third slice is not over when the
/// mark is due. So the flow is marked if the mark could be due in any history that fits the news, with every message
/// that is not known to be on time as a miss. No pace is taken on trust: a lost reading may have been sent late, and
/// any flow may begin a burst that is lost whole.
class SilenceWatch {
public:
    /// These three take an admitted flow's messages in order.
    void add(Instant sent, Fate fate) { messages_.push_back({{sent, sent}, fate}); }
    void add_on_time(Between sent, const FlowSpec& spec);
    /// Readings in a row that were lost, all sent in this time.
    void add_lost(std::size_t count, Between sent) { messages_.insert(messages_.end(), count, {sent}); }

    /// Every message that was sent before this has been added.
    void account_until(Instant until) { accounted_until_ = until; }
    [[nodiscard]] Instant accounted_until() const { return accounted_until_; }
    void confirm(Instant sent);
    /// A reading that was added as on time has missed.
    void take_back(Between sent);
    void clear() { messages_.clear(); }
    bool must_mark(Lookout& lookout, Duration deadline);
    /// Whether a mark will be due even if the next reading is on time, and sent at `next`.
    [[nodiscard]] bool foresees_mark(Instant next, const FlowSpec& spec) const;

private:
    struct Message {
        Between sent;
        Fate fate = Fate::missing;
        /// It and the one before were on time at a slow flow's only pace. If they do share a slice, that is a good one.
        bool begins_slice = false;

        [[nodiscard]] bool on_time() const { return fate == Fate::on_time; }
        /// Both missed, and nothing tells their times apart. Then a slice that begins with `before` is the worse.
        [[nodiscard]] bool lost_with(const Message& before) const {
            return !on_time() && !before.on_time() && sent.earliest == before.sent.earliest &&
                   sent.latest == before.sent.latest;
        }
    };

    /// The next message that was on time, from `first` on.
    [[nodiscard]] std::size_t end_of_run(std::size_t first) const;
    [[nodiscard]] bool may_begin_total_loss(std::size_t first) const;
    /// Visits each message that can be the next after a bad slice that begins with `first`, no sooner than `start`.
    void each_bad_end(std::size_t first, Instant start, auto&& visit) const;
    /// If three slices running can be bad, from message `first` on, the earliest start of the third.
    [[nodiscard]] std::optional<Instant> third_bad_start(std::size_t first) const;
    /// Past the last one that was added, the next may be sent at any time that is not accounted for.
    [[nodiscard]] Between sent(std::size_t index) const;

    Instant accounted_until_ = long_ago;
    std::deque<Message> messages_;  ///< From the oldest miss that is not yet cleared: about three slices.
};

}  // namespace punctual::control
