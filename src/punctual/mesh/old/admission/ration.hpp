#pragma once

#include <map>

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/ends/trial_share.hpp"
#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh::old {

/// Keeps lesser messages to a share of a node's air: spare ones, and commands that rank below a promise made here.
/// A queue's order can't do that, since a frame on the air also keeps its receiver from others, and so do its retries
/// and its receipts. The share is small while such a promise is strained.
/// journal/bug-refused-commands-starve-valve.md has the measurements.
class Ration {
public:
    /// The flow is promised or on trial, and needs this node.
    void on_promise(Instant now, FlowId flow, std::uint8_t priority);
    /// Whether it is promised, and short of time at this node.
    [[nodiscard]] static bool is_strained(Instant now, const Message& message, Instant arrived);
    void on_strain(Instant now, const Message& message, Address branch);
    /// Readings that are not spare are left to `Gate`, which stops whole flows.
    [[nodiscard]] bool is_lesser(Instant now, const Message& message) const;

    /// Whether the message may be queued. If so, its first try is paid for. A gateway has a ration for each `branch`.
    bool admits(Instant now, const Message& message, Address branch);
    /// In place of `admits`, for a message that must wait whatever the answer.
    void on_offer(Instant now, const Message& message, Address branch);
    /// Like `admits`, for a command that has been offered before. It counts as of a fast flow.
    bool admits_waiting(Instant now, const Message& command, Address branch);
    /// Likewise for a further try.
    bool admits_retry(Instant now, const Message& message, Address branch);
    /// At their source, the readings of flows that have been given up always have the small share.
    bool admits_given_up(Instant now, const Message& reading);

private:
    /// For how long flows of each priority have a claim on this node. A flow does not give way to its own.
    class Claims {
    public:
        /// It lasts longer the longer such claims have kept coming, within these limits.
        void add(Instant now, FlowId flow, std::uint8_t priority, Duration shortest, Duration longest);
        [[nodiscard]] bool outrank(Instant now, const Message& message) const;

    private:
        struct OfPriority {
            FlowId latest{};
            Instant since;
            Instant until = Instant::min();
            Instant others_until = Instant::min();
        };

        std::array<OfPriority, lowest_priority + 1> claims_;
    };

    struct Account {
        Instant paid_until = Instant::min();
        FadingRate asked_ms{1s};  ///< For every try, paid or not.
    };

    Account& account_of(const Message& message, Address branch);
    double share_for(Instant now, const Message& message, Address branch);
    bool pay_first_try(Instant now, const Message& message, Address branch, bool fast);
    bool pay(Instant now, const Message& message, Address branch, Duration air, Duration credit);

    Claims promised_;
    Claims strained_;
    Claims short_of_time_;                   ///< Strained, and not merely held up.
    std::map<Address, Claims> strained_on_;  ///< Each branch.
    /// For each branch and priority. Spare messages have one ration, as if of the next priority down.
    std::map<std::pair<Address, int>, Account> accounts_;
    Instant given_up_paid_until_ = Instant::min();
    std::map<FlowId, Instant> admitted_at_;  ///< Only of the last moment.
};

}  // namespace punctual::mesh::old
