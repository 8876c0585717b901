#include "punctual/mesh/old/frame/packing.hpp"

#include <algorithm>

namespace punctual::mesh::old {

bool add_message(Packet& packet, const Message& message, std::size_t body_bits) {
    Messages& messages = packet.messages;
    if (messages.size() == most_messages) return false;
    // The tags of two copies would cancel.
    const bool is_copy = std::ranges::count(messages, message.tag, &Message::tag) > 0;
    const auto place = messages.insert(
        message.goes_down() ? messages.end() : std::ranges::upper_bound(messages, message.flow, {}, &Message::flow),
        message);
    place->merged = message.merged && !is_copy;
    if (encoded_bits(packet) <= body_bits) return true;
    messages.erase(place);
    return false;
}

void part_tags_if_room(Packet& packet, std::size_t body_bits) {
    if (std::ranges::none_of(packet.messages, &Message::merged)) return;
    const Messages merged = packet.messages;
    for (Message& message : packet.messages) message.merged = false;
    if (encoded_bits(packet) > body_bits) packet.messages = merged;
}

}  // namespace punctual::mesh::old
