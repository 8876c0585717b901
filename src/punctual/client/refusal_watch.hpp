#pragma once

#include <map>
#include <string>

#include "punctual/wire/wire.hpp"

namespace punctual::client {

/// Passes a client's links on to `host`, and notes why gateways turn it away. A gateway that does so sends nothing but
/// pulses, which say why, and then closes the link.
class RefusalWatch final : public WireHost {
public:
    explicit RefusalWatch(WireHost& host) : host_(host) {}

    /// Empty while any gateway serves the client, and if none has turned it away lately.
    [[nodiscard]] std::string refusal(Instant now) const;

    void on_link_up(Instant now, LinkId link, const Peer& peer) override;
    void on_link_message(Instant now, LinkId link, ByteView message) override;
    void on_link_down(Instant now, LinkId link) override;

private:
    struct Link {
        std::string gateway;
        bool served = false;
        std::string trouble;
    };

    WireHost& host_;
    std::map<LinkId, Link> links_;
    std::string refusal_;
    Instant refused_until_ = Instant::min();
};

}  // namespace punctual::client
