#pragma once

#include <deque>
#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/lease.hpp"

namespace punctual::control {

/// A valve stays promised only while there is proof that what its controller sends reaches it. A heartbeat shows only
/// the way up, and a gateway offers its planned way down whether or not that works.
///
/// The proof is a command's receipt. A valve that is seldom commanded is sent *openings* in between, which travel as
/// commands do but move nothing, and which it answers with a heartbeat. See journal/downlink-lease.md.
class DownlinkLease {
public:
    struct Opening {
        std::uint8_t number = 0;  ///< Its payload. Openings share a serial, and would else share their tags.
        bool is_retry = false;    ///< The lease is running out, so the answer is not to wait for company.
    };

    /// The controller has taken the valve. The first opening is due at once, so that the valve can write its fence.
    void start();
    /// The application has issued a command, which tries the way as well as an opening would.
    void on_command(Instant now) { last_sent_ = now; }
    /// The valve took a command at or after this instant.
    void on_receipt(Instant reached) { lease_.renew(reached); }
    /// The valve answered an opening at or after this instant. Returns false if none was waiting for an answer.
    bool on_answer(Instant reached);

    /// A hop has warned that it loses frames.
    void on_warning(Instant now) { warned_at_ = now; }

    /// The opening to send now, if one is due. Call it only while there is a way to send one.
    std::optional<Opening> take_due(Lookout& lookout);
    /// When an opening was sent that has had no answer in this `patience`. Each is returned once.
    std::optional<Instant> take_lost(Lookout& lookout, Duration patience);

    [[nodiscard]] const Lease& lease() const { return lease_; }
    /// When the last opening that was lost had been sent.
    [[nodiscard]] Instant last_lost() const { return last_lost_; }
    /// Whether a promise may begin: the proof is fresh, and no opening seems to have been lost lately.
    [[nodiscard]] bool is_proven(Instant now) const;
    /// Whether the first openings since `start` have had neither an answer nor the time for one.
    [[nodiscard]] bool awaits_first_answer(Instant now) const;

private:
    Lease lease_;
    Instant last_sent_ = long_ago;  ///< A command or an opening.
    Instant last_lost_ = long_ago;
    Instant warned_at_ = long_ago;
    Instant first_opening_ = never;
    std::deque<Instant> unanswered_;  ///< When each was sent, oldest first.
    std::uint8_t number_ = 0;
};

}  // namespace punctual::control
