#pragma once

#include <string>

#include "punctual/core/flow.hpp"

namespace punctual::bridge {

/// When this machine received a request. The two times are the same if that is known exactly.
struct Reception {
    Instant earliest = Instant::min();
    Instant latest = Instant::min();
    std::uint64_t connection = 0;  ///< One connection's requests are handled in the order in which they were sent.
    std::string caller;            ///< Its IP address.
};

/// The writes to one valve: which may still be sent, and whether they keep it at the value that it last confirmed.
/// A write is issued at the earliest time of its reception.
class ValveWrites {
public:
    /// However long the flow's deadline is. After this, the client may have given up and told its operator so.
    static constexpr Duration longest_wait = 200ms;

    /// False for a write that has waited too long, or that may be older than the last one sent.
    /// `least_delay` is as in `FlowStatus`.
    [[nodiscard]] bool may_send(const Reception& write, const FlowSpec& flow, Instant now,
                                Duration least_delay = {}) const;
    /// The writes that have come so far wait for the gateways' votes, and get the time that those need on the wire.
    void on_taking(Instant now) { taking_at_ = now; }
    void on_sent(const Reception& write, const FlowSpec& flow);
    void on_unconfirmed(Instant issued);
    /// Whether, since the command of `confirmed`, each write has come in time and none has ended unconfirmed.
    /// The age of that command would not do: a valve may keep its receipts for longer than a period.
    [[nodiscard]] bool kept_up_since(Instant confirmed, const FlowSpec& flow, Instant now) const;

private:
    Reception last_;
    Instant taking_at_ = Instant::min();
    Instant broken_after_ = Instant::min();
};

}  // namespace punctual::bridge
