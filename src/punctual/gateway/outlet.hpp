#pragma once

#include "punctual/core/overloaded.hpp"
#include "punctual/gateway/counters.hpp"
#include "punctual/wire/message.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual {

/// Encodes, sends and counts the messages of one protocol.
template <class Protocol>
class Outlet {
public:
    Outlet(Wire& wire, GatewayCounters& counters) : wire_(wire), counters_(counters) {}

    template <class Message>
    void send(LinkId link, const Message& message) {
        send_encoded(link, encode_message<Protocol>(buffer_, message));
        // A large plant's directory takes megabytes, and is sent seldom.
        constexpr std::size_t most_kept_bytes = 256 << 10;
        if (buffer_.capacity() > most_kept_bytes) buffer_ = Buffer();
    }

    void send_encoded(LinkId link, ByteView message) {
        ++counters_.wire_messages_sent;
        counters_.wire_bytes_sent += message.size();
        wire_.send(link, message);
    }

private:
    Wire& wire_;
    GatewayCounters& counters_;
    Buffer buffer_;
};

}  // namespace punctual
