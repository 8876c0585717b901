#pragma once

#include "punctual/core/few.hpp"
#include "punctual/mesh/frame/bits.hpp"
#include "punctual/mesh/frame/message.hpp"

// The messages of one frame. Each has its flow, as a step from the last; a head, which for most readings is one bit;
// its rank; and its serial, time left, payload and tag.
namespace punctual::mesh {

inline constexpr std::size_t most_messages = 16;
using Messages = Few<Message, most_messages>;

struct MessageList {
    Messages messages;
    /// They go to a gateway, which has no need of their priority and q.
    bool last_hop = false;
    /// The XOR of the tags of those that are `merged`. Only `take_messages` sets it, and it leaves their own tags zero.
    Tag merged_tag = 0;
};

/// Its payload is one byte that fits two bits, as most heartbeats' is.
bool is_bare_proof(const Message& message);

/// What a message takes first in a frame, or about what it takes after `previous` in a full one. Its tag is not merged.
std::size_t encoded_bits(const Message& message, const Message* previous = nullptr);

/// They take least room in the order of their flows. Times left count from `base`.
void put_messages(BitWriter& out, const MessageList& list, Instant base);
void put_messages(BitCounter& out, const MessageList& list, Instant base);
/// Takes all that is left. False if it is malformed.
bool take_messages(BitReader& in, Instant base, MessageList& list);

}  // namespace punctual::mesh
