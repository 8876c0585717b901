#pragma once

#include "punctual/mesh/frame/bits.hpp"
#include "punctual/mesh/frame/message.hpp"

// The messages of one frame. docs/formats-radio.md has the layout.
namespace punctual::mesh {

inline constexpr std::size_t most_messages = 16;
using Messages = boost::container::static_vector<Message, most_messages>;

struct Packet;

/// What a message takes first in a frame, or about what it takes after `previous` in a full one. Its tag is not merged.
std::size_t encoded_bits(const Message& message, const Message* previous = nullptr);

/// Those that go up take least room in the order of their flows. Times left count from `base`.
void put_messages(BitWriter& out, const Packet& packet, Instant base);
void put_messages(BitCounter& out, const Packet& packet, Instant base);
/// Takes all that is left. False if it is malformed.
bool take_messages(BitReader& in, Instant base, Packet& packet);

}  // namespace punctual::mesh
