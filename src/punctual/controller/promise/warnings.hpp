#pragma once

#include <deque>
#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/core/ids.hpp"

namespace punctual::control {

/// Combines a flow's misses with the warnings of relays whose hops lose frames. A miss counts as chance only once later
/// news of the flow has arrived without a warning. If a hop warned at about the time of the miss, the flow is marked.
///
/// Neither would do alone: a flow that sends once a second takes half a minute to show a loss of a quarter, and a
/// hop does not know what the flow can bear. A fast flow has many samples in 2 s, so it takes more than one miss.
class Warnings {
public:
    void on_warning(Instant now, Address node);
    /// The flow's deadline, and the time between its messages as it is now.
    void set_terms(Duration deadline, Duration pace) {
        deadline_ = deadline;
        pace_ = std::max(pace, 1us);
    }
    /// So many messages have missed, which were sent between these times.
    void on_misses(Instant first_sent, Instant last_sent, std::int64_t count, bool promised);
    /// The flow has yet to get its first path, so what it has sent until now says nothing of any hop.
    void await_path(Instant now);
    /// The latest news of the flow was sent then.
    void on_news(Instant sent);

    /// Whether the flow misses at a bad hop. Any message since `unsettled_from` may have missed unseen. The marks that
    /// have a deadline come `early` by this much.
    bool at_bad_hop(Lookout& lookout, Instant unsettled_from, Duration early);
    /// Whether a promised miss has had no explanation for as long as a mark may take.
    bool unexplained(Lookout& lookout, Duration early) const;
    /// The node whose hop is bad, for as long as `at_bad_hop`.
    [[nodiscard]] std::optional<Address> culprit() const { return convicted_ ? std::optional(node_) : std::nullopt; }

private:
    /// For how long after `missed_at_` the flow is taken to miss at a hop that warns.
    [[nodiscard]] Duration memory() const;

    Duration deadline_ = 1s;
    Duration pace_ = 1s;
    std::deque<Instant> recent_;  ///< The last misses, no more than would count against a hop.
    Address node_{};
    Instant warned_from_ = Instant::min();  ///< When this spell of warnings began.
    Instant warned_at_ = Instant::min();
    Instant missed_at_ = Instant::min();
    int spells_ = 0;  ///< How often it has missed like that, each time before the last was forgotten.
    Instant pathless_until_ = Instant::min();
    Instant news_ = Instant::min();
    std::deque<Instant> unexplained_;
    bool convicted_ = false;
};

}  // namespace punctual::control
