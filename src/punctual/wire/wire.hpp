#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/core/permit.hpp"
#include "punctual/core/time.hpp"

// The boundary between a gateway or controller and the wired network.
//
// A link carries whole messages both ways, in order and without loss until it goes down, as TCP does. It may hold
// them back for any time, and may stay up long after its other end has died. The driver keeps one link dialled between
// each pair of gateways, and from each client to each gateway, and dials again within about 100 ms when one goes down.
namespace punctual {

/// Names one connection at one of its ends. A connection that is dialled again gets a new one.
enum class LinkId : std::uint32_t {};

/// Holds the directory of the largest plant, with the longest names.
inline constexpr std::size_t max_wire_message_bytes = std::size_t{16} << 20;
/// The driver closes a link that has more than this waiting to be sent.
inline constexpr std::size_t max_link_backlog_bytes = std::size_t{32} << 20;

/// Who is at the other end, as the driver authenticated it.
struct Peer {
    std::optional<Address> gateway;  ///< Absent for a client.
    std::string name;
    bool may_read = false;  ///< A client's right to readings, status and history.
    Permit permit;
    bool administrator = false;  ///< It holds the plant's authority, and speaks wire/administration.hpp.
    /// It is served without a quorum's word that it has not been revoked. No certificate gives this: it lets a test
    /// bench ask a gateway that is alone.
    bool needs_no_quorum = false;
};

/// No call is answered before it returns. Calls on a link that is down do nothing.
class Wire {
public:
    virtual ~Wire() = default;
    /// Copies the message.
    virtual void send(LinkId link, ByteView message) = 0;
    /// Writes out what has been sent, which may otherwise wait for the end of the driver's turn.
    virtual void flush(LinkId /*link*/) {}
    /// Answered by `on_link_down`. What was not yet delivered may be lost.
    virtual void close(LinkId link) = 0;
};

/// What a driver calls. `now` never goes back. After each call the driver asks for the host's next wake-up again.
class WireHost {
public:
    virtual ~WireHost() = default;
    /// A second link to the same gateway replaces the first, whose `on_link_down` may come later.
    virtual void on_link_up(Instant now, LinkId link, const Peer& peer) = 0;
    virtual void on_link_message(Instant now, LinkId link, ByteView message) = 0;
    virtual void on_link_down(Instant now, LinkId link) = 0;
};

}  // namespace punctual
