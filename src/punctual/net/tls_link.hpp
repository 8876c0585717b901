#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/ssl.hpp>

#include "punctual/net/link.hpp"

namespace punctual::net {

using TlsStream = asio::ssl::stream<asio::ip::tcp::socket>;

/// A link over a stream whose handshake has just ended, at which this end had the credential `shown`.
///
/// Dialling again would lose what is in flight. So when the credential's file is renewed, the link shows the new
/// certificate to its other end and stays up. It ends if this end ceases to trust the other's authority.
///
/// Two gateways also tell each other the oldest authority that they trust, ahead of any message. So one that has missed
/// a retirement learns of it, and ends the links concerned, before it hears the quorum that lets it serve a client.
std::unique_ptr<Link> tls_link(const std::shared_ptr<TlsStream>& stream, const Credential& shown);

}  // namespace punctual::net
