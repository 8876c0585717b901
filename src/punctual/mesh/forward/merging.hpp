#pragma once

#include <vector>

#include "punctual/mesh/frame/message.hpp"
#include "punctual/mesh/frame/objection.hpp"

namespace punctual::mesh {

/// Decides which readings, receipts and proofs a node may send to a gateway under one merged tag. The gateway must
/// guess each one's serial, so they are those that closely follow one that it has had from this node.
class Merging {
public:
    [[nodiscard]] bool allows(Instant now, Address gateway, const Message& message) const;
    /// Whether the gateway could guess a message that `allows` merging from its serial's place in a page alone.
    [[nodiscard]] bool may_clip(Instant now, const Message& message, Instant arrived) const;
    /// The gateway has acknowledged the message.
    void on_taken(Instant now, Address gateway, const Message& message);
    void on_objection(Instant now, const Objection& objection);

private:
    struct Flow {
        FlowId id{};
        Address gateway = broadcast;   ///< The one that took its last message.
        std::uint8_t serial : 4 = 0;   ///< Its last reading's, in its page.
        bool is_sensor : 1 = false;    ///< A reading of it has passed.
        bool was_brief : 1 = false;    ///< Its last message was, so `place` is outdated.
        bool proved_life : 1 = false;  ///< Its last message did.
        std::uint8_t bars = 0;
        std::uint16_t place = serial_page;  ///< Of its last long serial, in its block.
        Instant taken_at;
        /// Proofs don't count here: their tags may be right when its readings' are not.
        Instant payload_taken_at = Instant::min();
        Instant barred_until = Instant::min();
    };

    Flow& entry(Instant now, FlowId id);

    std::vector<Flow> flows_;  ///< In order.
    Instant paused_until_ = Instant::min();
    Duration pause_{};
};

}  // namespace punctual::mesh
