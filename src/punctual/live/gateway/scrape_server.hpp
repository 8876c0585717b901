#pragma once

#include <functional>
#include <memory>
#include <string>

#include "punctual/net/endpoint.hpp"

namespace punctual::live {

/// Answers `GET /metrics` on a thread of its own. No connection has a thread, so idle ones hold up no other.
class ScrapeServer {
public:
    /// With this many, a new connection takes the place of the oldest.
    static constexpr std::size_t most_connections = 64;

    /// `text` gives Prometheus's text format, on the server's thread. Throws std::runtime_error if it can't listen.
    ScrapeServer(const net::Endpoint& endpoint, std::function<std::string()> text);
    ~ScrapeServer();

private:
    class Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace punctual::live
