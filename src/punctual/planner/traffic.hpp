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
    /// For each flow: its device, each usual next hop, and a gateway. It ends early where no hop is known.
    std::vector<DeviceIndexes> ways;
    /// For each field device: the share of the time that its radio sent, or took in frames meant for it.
    std::vector<double> on_air;
};

/// Sees only frames and findings, so it serves for any router.
class TrafficMeter final : public sim::Tap {
public:
    /// The plant must outlive it.
    TrafficMeter(const Plant& plant, const Scenario& scenario);

    void on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) override;
    void on_transmit_done(TrueTime now, RadioPlace place, TransmitResult& result) override;
    bool on_frame(TrueTime now, RadioPlace place, Reception& reception) override;

    [[nodiscard]] Traffic traffic(const report::Findings& findings) const;

private:
    struct Device {
        Duration on_air{};
        Duration last_frame{};
        std::map<Address, std::uint64_t> message_bytes_to;
    };

    const Plant& plant_;
    Span scored_;
    Timing timing_;
    std::vector<Device> devices_;
};

/// The place of each flow's device.
DeviceIndexes flow_devices(const Directory& directory);

}  // namespace punctual::planner
