#pragma once

#include "punctual/client/controller_client.hpp"

namespace punctual::cli {

/// Says on standard error when the gateways begin to turn a long-lived client away, and when they cease to.
class RefusalNews {
public:
    RefusalNews(net::Loop& loop, const client::ControllerClient& plant);

private:
    bool refused_ = false;
    net::Ticker looks_;
};

}  // namespace punctual::cli
