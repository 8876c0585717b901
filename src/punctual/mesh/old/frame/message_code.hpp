#pragma once

#include "punctual/mesh/frame/message_list.hpp"

// How a packet's messages go on the air. docs/formats-radio.md has the layout.
namespace punctual::mesh::old {

/// What a message takes first in a frame, or about what it takes after `previous` in a full one. Its tag is not merged.
std::size_t message_bits(const Message& message, const Message* previous = nullptr);

/// Those that go up take least room in the order of their flows. Times left count from `base`.
void put_list(BitWriter& out, const MessageList& list, Instant base);
void put_list(BitCounter& out, const MessageList& list, Instant base);
/// Takes all that is left. False if it is malformed.
bool take_list(BitReader& in, Instant base, MessageList& list);

}  // namespace punctual::mesh::old
