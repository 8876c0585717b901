#pragma once

#include <array>
#include <map>
#include <mutex>
#include <optional>

#include "punctual/core/drops.hpp"
#include "punctual/core/time.hpp"
#include "punctual/gateway/counters.hpp"
#include "punctual/live/gateway/link_metrics.hpp"
#include "punctual/live/gateway/scrape_server.hpp"

namespace punctual::live {

struct GatewayFigures {
    GatewayCounters counters;
    std::array<std::uint64_t, number(DropReason::count)> drops{};
    bool has_radios = false;
    Duration host_delay_p99{};
    std::optional<double> carried;            ///< The load that `plan` found it to carry.
    std::map<std::string, UtcTime> expiries;  ///< Of its own certificate and those on its links, by holder.
};

/// Serves a gateway's figures to Prometheus at /metrics, from a thread of its own.
class MetricsServer {
public:
    /// Throws std::runtime_error if it can't listen there.
    MetricsServer(const net::Endpoint& endpoint, std::string gateway);

    void publish(const GatewayFigures& figures);
    [[nodiscard]] LinkMetrics& links() { return links_; }

private:
    [[nodiscard]] std::string text();

    std::string gateway_;
    std::mutex mutex_;
    GatewayFigures figures_;
    LinkMetrics links_;
    ScrapeServer server_;
};

}  // namespace punctual::live
