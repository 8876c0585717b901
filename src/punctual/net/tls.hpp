#pragma once

#include "punctual/net/connection.hpp"
#include "punctual/net/credential.hpp"
#include "punctual/net/endpoint.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

// Links between machines: TLS 1.3 over TCP, where each end shows a certificate from the plant's authority.
//
// A drill has the real plant's certificates, and may have its addresses. So a handshake succeeds only if both ends are
// a drill's, or neither is.
namespace punctual::net {

class HostAddresses;

using OnTlsAccept = std::function<void(std::unique_ptr<Link> link)>;
/// Gets a caller's IP address, and why TLS would not have it.
using OnTlsRefusal = std::function<void(const std::string& address, const std::string& why)>;

/// When a listener does its part of a handshake, which takes a worker thread about 5 ms. After a restart all clients
/// call at once, and those that only read must not keep the controllers and the other gateways waiting.
enum class Handshake : std::uint8_t {
    at_once,
    in_turn,  ///< One at a time, beside the others.
};

/// `on_accept` decides what the peer's rights allow, and refuses it by dropping the link.
/// Throws std::runtime_error if it can't listen there.
std::unique_ptr<Pending> listen_tls(Loop& loop, const Credential& credential, const Endpoint& endpoint,
                                    OnTlsAccept on_accept, OnTlsRefusal on_refusal = {});

/// As `listen_tls`, for an owner that chooses each link's loop, and expects up to `crowd` calls at once.
std::unique_ptr<Pending> listen_tls_for_crowd(Loop& loop, const Credential& credential, const Endpoint& endpoint,
                                              std::size_t crowd, std::function<void(Connection)> on_connection,
                                              OnTlsRefusal on_refusal = {});

/// Connects only to a peer that proves to have the name and rights of `expected`. Another that answers accepts no link.
Connector tls_connector(Loop& loop, const Credential& credential, const Endpoint& endpoint, const Identity& expected,
                        Handshake handshake = Handshake::at_once);
Connector tls_connector(Loop& loop, const Credential& credential, std::shared_ptr<HostAddresses> addresses,
                        const Identity& expected, Handshake handshake = Handshake::at_once);

}  // namespace punctual::net
