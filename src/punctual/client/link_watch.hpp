#pragma once

#include "punctual/client/controller_client.hpp"
#include "punctual/wire/link_sweep.hpp"

namespace punctual::client {

/// Follows the gateways' survey and plan while `loop` runs. It calls `on_node` for every node at first, and then
/// within about a second of each change. A client can have only one LinkWatch, and must outlive it.
class LinkWatch {
public:
    LinkWatch(net::Loop& loop, ControllerClient& plant, wire::LinkSweep::OnNode on_node);

    /// Whether `on_node` has been called for every node.
    [[nodiscard]] bool has_all() const { return has_all_; }

private:
    void ask();
    void take(const wire::LinkPage& page);

    ControllerClient& plant_;
    wire::LinkSweep sweep_;
    bool has_all_ = false;
    std::size_t gateways_ = 0;
    /// Identifies the request in flight. Answers to earlier requests are ignored.
    std::shared_ptr<LinkWatch*> awaiting_;
    net::Timer timer_;
};

}  // namespace punctual::client
