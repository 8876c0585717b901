#pragma once

#include "punctual/mesh/forwarder.hpp"
#include "punctual/mesh/frame/message_key.hpp"
#include "punctual/mesh/frame/proof_body.hpp"

namespace punctual::mesh {

/// Keeps the controller's lease on one flow alive: heartbeats when the flow's own messages are too few, and reports
/// on its path.
class Reporter {
public:
    Reporter(Instant now, const FlowSpec& flow, Forwarder& forwarder, const MessageKey& key, const Blocks& blocks,
             Random& random);

    void change(const FlowSpec& flow);
    /// Whether a reading, `gap` after the last, should serve as a proof of life. A slow flow's heartbeats are timed
    /// from each.
    [[nodiscard]] bool wants_proof(Instant now, Duration gap) const {
        return (gap > 1s && flow_.period > 1s) || now - proved_at_ >= silence_ / 2;
    }
    /// Such a message has been sent.
    void on_proof_sent(Instant now);
    /// Reports as soon as it may.
    void hurry(Instant now);

    /// A routine report waits for a message of the flow, or a heartbeat, to share a frame with.
    [[nodiscard]] bool wants_company(Instant now) const { return now >= report_at_; }
    [[nodiscard]] Instant due() const { return std::min(proved_at_ + silence_, routine_ ? never : report_at_); }
    /// Sends what is due. Without a path there is nobody to tell, and it is tried again shortly.
    void send(Instant now, Serial next_serial, const std::optional<PathReport>& path,
              std::optional<Serial> steady_from = {});
    /// Call it just before a reading is submitted, so that the two share their frames. Times reach the controller too
    /// roughly to show that this reading came too soon, and its own may be the last that gets through.
    void tell_of_gap(Instant now, Serial serial, Duration gap);
    /// Whether the flow's budget is too small for its news to be held on the way.
    [[nodiscard]] bool urgent() const { return urgent_; }

private:
    void submit(Instant now, Serial next_serial, const ProofBody& body, bool urgent);

    FlowSpec flow_;
    Forwarder& forwarder_;
    const MessageKey& key_;
    const Blocks& blocks_;
    Random& random_;
    Duration longest_silence_{};
    Duration silence_{};  ///< The most after the last proof.
    Instant proved_at_;
    Instant reported_at_;
    Instant report_at_;
    Duration report_gap_;
    Instant gap_told_at_ = Instant::min();
    bool urgent_ = false;
    bool routine_ = false;
    bool shed_reported_ = false;
    std::uint8_t beat_ = 0;
};

}  // namespace punctual::mesh
