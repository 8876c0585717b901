#pragma once

#include <map>
#include <vector>

#include "punctual/air/span.hpp"
#include "punctual/air/timing.hpp"
#include "punctual/report/findings.hpp"
#include "punctual/sim/tap.hpp"

namespace punctual::planner {

/// Where a run's messages went in its scored seconds. Devices are places in `Directory::devices`.
struct Traffic {
    /// For each flow: its device, each relay that its readings or commands usually pass, and a gateway. It ends early
    /// where no hop is known.
    std::vector<DeviceIndexes> ways;
    /// Likewise for what its device sends. A valve's receipts may go another way than its commands.
    std::vector<DeviceIndexes> ways_up;
    /// For each field device: the share of the time that its radio sent, or took in frames meant for it.
    std::vector<double> on_air;
};

/// Sees only frames, hops and findings.
class TrafficMeter final : public sim::Tap {
public:
    /// The plant must outlive it.
    TrafficMeter(const Plant& plant, const Scenario& scenario);

    /// Replaces the scored seconds, before they begin.
    void watch(Span scored) { scored_ = scored; }

    void on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) override;
    void on_hop(TrueTime now, RadioPlace place, Address to, const mesh::Message& message) override;
    [[nodiscard]] bool wants_hops(TrueTime now) const override { return scored_.holds(now); }
    void on_transmit_done(TrueTime now, RadioPlace place, TransmitResult& result) override;
    bool on_frame(TrueTime now, RadioPlace place, Reception& reception) override;

    [[nodiscard]] Traffic traffic(const report::Findings& findings) const;

private:
    /// Messages, by the other end of a hop.
    using Hops = std::map<Address, std::uint64_t>;

    struct Device {
        Duration on_air{};
        Duration last_frame{};
        Hops up_to;
        std::map<FlowId, Hops> commands_from;
    };

    const Plant& plant_;
    Span scored_;
    Timing timing_;
    std::vector<Device> devices_;
    std::map<Address, std::size_t> places_;
};

/// The place of each flow's device.
DeviceIndexes flow_devices(const Directory& directory);

}  // namespace punctual::planner
