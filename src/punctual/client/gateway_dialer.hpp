#pragma once

#include <list>
#include <set>

#include "punctual/client/access.hpp"
#include "punctual/core/directory.hpp"
#include "punctual/host/link_wire.hpp"

namespace punctual::client {

/// Keeps a wire dialling the plant's gateways as they come and go: at first those of a folder, then those of the lists.
class GatewayDialer {
public:
    /// A gateway gives its `own_name`, and is paired with the others.
    GatewayDialer(net::Loop& loop, Access access, host::LinkWire& wire, std::string own_name = {})
        : loop_(loop), access_(std::move(access)), wire_(wire), own_name_(std::move(own_name)) {}

    /// Those in `at_once` are as in `LinkWire::pair`.
    void start(const std::set<std::string>& at_once = {});
    /// Cheap unless the lists have changed.
    void follow(const Directory& directory);
    [[nodiscard]] const Access& access() const { return access_; }

private:
    struct Target {
        /// The folder's address may be this machine's only way there, or be outdated. So they take turns while they
        /// fail.
        std::list<std::pair<net::Endpoint, net::Connector>> ways;
        std::optional<net::MachineTime> failing_since;  ///< Of the first way.
        bool has_left = false;
    };

    void dial(const std::string& gateway, const net::Endpoint& endpoint, bool at_once);

    net::Loop& loop_;
    Access access_;
    host::LinkWire& wire_;
    std::string own_name_;
    Membership followed_;
    std::map<std::string, std::shared_ptr<Target>> targets_;
};

}  // namespace punctual::client
