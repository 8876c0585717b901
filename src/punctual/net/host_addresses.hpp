#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <future>
#include <vector>

#include "punctual/net/endpoint.hpp"

namespace punctual::net {

/// What one host's name last stood for. Each name is looked up on a thread of its own, one look-up at a time, so a
/// silent name server holds up no other host, and no host whose addresses are known.
class HostAddresses {
public:
    using List = std::vector<asio::ip::tcp::endpoint>;
    /// Blocks. Throws std::system_error.
    using LookUp = std::function<List(const Endpoint&)>;

    static List ask_name_server(const Endpoint& endpoint);
    /// Where a part listens that other machines know by this endpoint. Throws std::system_error.
    static List::value_type to_listen_on(const Endpoint& endpoint);

    explicit HostAddresses(Endpoint endpoint, LookUp look_up = ask_name_server);

    [[nodiscard]] const Endpoint& endpoint() const { return endpoint_; }
    /// Begins a look-up, unless one is under way or the host is a number.
    void refresh();
    /// Empty until a look-up has succeeded.
    const List& known();
    /// The known addresses, for one attempt to try in turn. The next attempt starts one further on, so that an address
    /// at which attempts hang or fail hides no other.
    List next_order();
    /// The next attempt starts with this one.
    void prefer(const asio::ip::tcp::endpoint& address);
    /// Why the last look-up failed, if it has ended, as of `known`.
    [[nodiscard]] std::error_code failure() const { return failure_; }

private:
    Endpoint endpoint_;
    LookUp look_up_;
    List known_;
    std::error_code failure_;
    std::future<List> answer_;
};

}  // namespace punctual::net
