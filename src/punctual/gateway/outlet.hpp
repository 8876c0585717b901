#pragma once

#include <map>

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
        release(link);
        pass(link, message);
    }

    /// Keeps the message back until `release`, or until the link is sent another. Messages that leave in one turn
    /// share a write, which costs far more than their bytes.
    template <class Message>
    void hold(LinkId link, const Message& message) {
        const ByteView bytes = encode_message<Protocol>(buffer_, message);
        Buffer& held = held_[link];
        put_uint(held, bytes.size(), length_bytes);
        held.insert(held.end(), bytes.begin(), bytes.end());
    }

    void release(LinkId link) {
        const auto held = held_.extract(link);
        for (ByteView rest = held ? view(held.mapped()) : ByteView(); !rest.empty();) {
            const std::size_t length = ByteReader(rest).take_uint(length_bytes);
            pass(link, rest.subspan(length_bytes, length));
            rest = rest.subspan(length_bytes + length);
        }
    }

private:
    static constexpr std::size_t length_bytes = 4;

    void pass(LinkId link, ByteView message) {
        ++counters_.wire_messages_sent;
        counters_.wire_bytes_sent += message.size();
        wire_.send(link, message);
    }

    Wire& wire_;
    GatewayCounters& counters_;
    Buffer buffer_;
    std::map<LinkId, Buffer> held_;  ///< Each message follows its length.
};

}  // namespace punctual
