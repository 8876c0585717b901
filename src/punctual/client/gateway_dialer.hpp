#pragma once

#include <list>
#include <set>

#include "punctual/client/access.hpp"
#include "punctual/client/background_write.hpp"
#include "punctual/core/directory.hpp"
#include "punctual/host/link_wire.hpp"

namespace punctual::client {

/// Keeps a link to each gateway: at first those in the access folder, and then those that the directory adds.
/// A client keeps the addresses of those in its folder, for its next start.
class GatewayDialer {
public:
    /// A gateway passes its `own_name`, so that it and each peer keep only one link between them.
    GatewayDialer(net::Loop& loop, Access access, host::LinkWire& wire, std::string own_name = {},
                  net::Handshake handshake = net::Handshake::at_once)
        : loop_(loop), access_(std::move(access)), wire_(wire), own_name_(std::move(own_name)), handshake_(handshake) {}
    ~GatewayDialer() { added_write_.is_done(BackgroundWrite::exit_patience); }

    /// A gateway usually waits for peers with earlier names to call it. It dials those in `at_once` without waiting.
    void start(const std::set<std::string>& at_once = {});
    /// Dials gateways that were added, and stops dialling those that have left. Cheap if there are none.
    void follow(const Directory& directory);
    [[nodiscard]] const Access& access() const { return access_; }

private:
    struct Target {
        /// The gateway's known addresses, which are tried in turn. The one in the access folder may be outdated, or it
        /// may be the only one that works from this machine.
        std::list<std::pair<net::Endpoint, net::Connector>> ways;
        std::optional<net::MachineTime> failing_since;  ///< Since when the first of `ways` has been failing.
        bool has_left = false;
    };

    /// None for a gateway, whose store has the lists, nor for a credential that has no folder.
    [[nodiscard]] std::optional<std::filesystem::path> added_file() const;
    void keep_added();
    void dial(const std::string& gateway, const net::Endpoint& endpoint, bool at_once);

    net::Loop& loop_;
    Access access_;
    host::LinkWire& wire_;
    std::string own_name_;
    net::Handshake handshake_;
    Membership followed_;
    BackgroundWrite added_write_;
    std::map<std::string, std::shared_ptr<Target>> targets_;
};

}  // namespace punctual::client
