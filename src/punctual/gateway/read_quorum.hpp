#pragma once

#include <functional>
#include <map>

#include "punctual/gateway/ring.hpp"

namespace punctual {

/// Tells up to when this gateway knows every revocation and change of the lists that a majority has confirmed.
///
/// A gateway passes those on as soon as it has them, and links keep their order. So a peer's answer to a poll proves
/// that all which the peer had when the poll was sent has arrived. Enough whole disks to meet every majority have
/// everything between them. If too few are whole, it takes every gateway's answer: nothing more is left to hear.
class ReadQuorum {
public:
    /// A reader is served for this long after the last poll that a quorum answered. Longer would ride out longer
    /// breaks, and let a revoked one read for longer.
    static constexpr Duration lease = 2s;

    /// `whole` says whether this gateway's disk lacks nothing that it has ever confirmed.
    ReadQuorum(Ring& ring, std::function<bool()> whole) : ring_(ring), whole_(std::move(whole)) {}

    void poll(Instant now);
    void poll(Instant now, Address peer) { ring_.send(peer, wire::Poll{now}); }
    /// Polls often enough that the lease outlasts a round trip of 1.5 s.
    void renew(Instant now);
    void on_poll(Address peer, const wire::Poll& poll) {
        ring_.send(peer, wire::PollAnswer{poll.sent_at, whole(), unsure_});
    }
    void on_answer(Instant now, Address peer, const wire::PollAnswer& answer);

    /// As in `PollAnswer`. The answer of a peer that is sure ends it.
    void set_unsure(bool unsure) { unsure_ = unsure; }
    [[nodiscard]] bool is_unsure() const { return unsure_; }
    [[nodiscard]] bool whole() const { return whole_(); }
    /// Instant::min() if no quorum has answered since the start.
    [[nodiscard]] Instant current_to(Instant now) const;
    /// Whether this gateway and those that have answered a poll of then or later are a majority.
    [[nodiscard]] bool majority_answered(Instant since) const;
    /// Whether a whole peer, or every peer, has answered since the start. This gateway is then no further behind than
    /// one that has only been off.
    [[nodiscard]] bool has_answered() const { return has_answered_ || ring_.others().empty(); }

private:
    [[nodiscard]] wire::PollAnswer answer_of(Instant now, Address gateway) const;

    Ring& ring_;
    std::function<bool()> whole_;
    Instant polled_at_ = Instant::min();
    bool has_answered_ = false;
    bool unsure_ = false;
    std::map<Address, wire::PollAnswer> answers_;
};

}  // namespace punctual
