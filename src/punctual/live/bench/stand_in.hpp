#pragma once

#include <list>
#include <optional>
#include <vector>

#include "punctual/net/loop.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::live {

/// Each value is a slow wave over the middle half of 0 to 100, or of what its type and limits leave of that.
Payload waves_at(net::MachineTime now, const PayloadFormat& format);

/// Stands in for the applications of a plant that plays no scenario: it offers a message on each flow at its usual
/// period, from a random phase.
class StandIn {
public:
    using Send = std::function<void(FlowId, const Payload&)>;

    StandIn(net::Loop& loop, Send send) : loop_(loop), send_(std::move(send)) {}
    /// Flows that are as they were keep their beat.
    void set(const std::vector<PayloadFormat>& flows);
    /// The flow's next messages begin at these values, and reach its wave over some seconds.
    void continue_from(FlowId flow, const Payload& payload);

private:
    struct Beat {
        PayloadFormat format;
        net::MachineTime due;
        std::optional<net::Timer> timer;
        std::vector<double> start;  ///< From `continue_from`.
        net::MachineTime started;
    };

    static Payload next_of(const Beat& beat, net::MachineTime now);
    void add(const PayloadFormat& format);

    net::Loop& loop_;
    Send send_;
    std::list<Beat> beats_;
};

}  // namespace punctual::live
