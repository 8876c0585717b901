#pragma once

#include <map>
#include <mutex>

#include "punctual/controller/control_port.hpp"
#include "punctual/live/gateway/scrape_server.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::live {

/// Serves each flow's status to Prometheus, as a client sees it. Gateways don't decide status, so they can't.
class FlowMetricsServer final : private ControlListener {
public:
    using Choice = std::function<bool(const FlowEntry&)>;

    /// The port must stop before this does. Throws std::runtime_error if it can't listen.
    FlowMetricsServer(net::Loop& loop, ControlPort& port, Choice is_chosen, const net::Endpoint& endpoint);

private:
    struct Counts {
        std::uint64_t readings = 0;
        std::uint64_t marks = 0;
        FlowState state = FlowState::pending;
    };
    struct Figures {
        FlowEntry flow;
        FlowStatus status;
        Counts counts;
    };

    void on_reading(const Reading& reading) override { ++counts_[reading.flow].readings; }
    void on_status(const FlowStatus& status) override;
    void take_figures();
    [[nodiscard]] std::string text();

    ControlPort& port_;
    Choice is_chosen_;
    std::map<FlowId, Counts> counts_;
    std::mutex mutex_;  ///< Guards the next two.
    std::vector<Figures> figures_;
    net::MachineTime taken_;
    net::Ticker taking_;
    ScrapeServer server_;
};

}  // namespace punctual::live
