#pragma once

#include "punctual/client/controller_client.hpp"
#include "punctual/wire/link_sweep.hpp"

namespace punctual::client {

/// Follows the gateways' survey and plan while `loop` runs. It is told of every node at first, and then of each change
/// within about a second. A client can have only one, and must outlive it.
class LinkWatch {
public:
    LinkWatch(net::Loop& loop, ControllerClient& plant, wire::LinkSweep::OnNode on_node);

    /// Whether it has been told of every node.
    [[nodiscard]] bool has_all() const { return has_all_; }

private:
    void ask();
    void take(const wire::LinkPage& page);

    ControllerClient& plant_;
    wire::LinkSweep sweep_;
    bool has_all_ = false;
    std::size_t gateways_ = 0;
    /// An answer counts only while this is the one that its request was made with.
    std::shared_ptr<LinkWatch*> awaiting_;
    net::Timer timer_;
};

}  // namespace punctual::client
