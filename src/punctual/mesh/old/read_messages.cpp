#include "punctual/mesh/old/carriers.hpp"
#include "punctual/mesh/old/frame/packet.hpp"

namespace punctual::mesh::old {

bool read_messages(const Frame& frame, MessageList& list) {
    Packet packet;
    if (!decode(frame, Instant{}, packet)) return false;
    list = static_cast<const MessageList&>(packet);
    return true;
}

}  // namespace punctual::mesh::old
