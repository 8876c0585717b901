#pragma once

#include "punctual/mesh/old/frame/packet.hpp"

// Filling a frame's body of at most `body_bits`, one message at a time.
namespace punctual::mesh::old {

/// Adds the message where it takes least room, unless it does not fit. Commands keep the order in which they come, and
/// so do the messages of one flow.
bool add_message(Packet& packet, const Message& message, std::size_t body_bits);

/// Gives each message its own tag if there is room, since one bad reading spoils all that are merged with it.
void part_tags_if_room(Packet& packet, std::size_t body_bits);

}  // namespace punctual::mesh::old
