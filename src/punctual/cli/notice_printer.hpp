#pragma once

#include "punctual/client/link_watch.hpp"
#include "punctual/page/live_source.hpp"
#include "punctual/page/notices.hpp"

namespace punctual::cli {

/// Prints a plant's notices while `loop` runs, a line each, for people or as JSON. It opens every flow.
class NoticePrinter {
public:
    /// `area` is empty for a plant by itself.
    NoticePrinter(net::Loop& loop, client::ControllerClient& port, bool json, std::string area);

private:
    void print(const page::Notice& notice);

    bool json_;
    std::string area_;
    page::LiveSource live_;
    client::LinkWatch links_;  ///< The plan shows which flows a silent relay accounts for.
    page::Notices notices_;
    net::Ticker reviews_;
};

}  // namespace punctual::cli
