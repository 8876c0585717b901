#pragma once

#include <mutex>

#include "punctual/core/directory.hpp"
#include "punctual/links/history.hpp"
#include "punctual/wire/link_sweep.hpp"

namespace prometheus {
struct MetricFamily;
}

namespace punctual {
class Gateway;
}

namespace punctual::live {

/// A gateway's metrics of the devices that the plan leads to it, or to no gateway. The gateway's thread only copies
/// what has changed, and the thread that answers a scrape does the rest.
class LinkMetrics {
public:
    /// Reads one page, and returns when to read the next.
    Duration follow(Instant now, const Gateway& gateway);
    [[nodiscard]] std::vector<prometheus::MetricFamily> families(const std::string& gateway);

private:
    std::mutex mutex_;
    TrueTime now_;
    std::shared_ptr<const Directory> directory_ = std::make_shared<Directory>(Directory{.version = 0});
    links::History history_;
    wire::LinkSweep sweep_{[this](const wire::NodeLinks& node) { history_.add(now_, node); }};
};

}  // namespace punctual::live
