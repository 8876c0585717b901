#pragma once

#include <algorithm>
#include <vector>

#include "punctual/mesh/scheduler/link_model.hpp"
#include "punctual/mesh/scheduler/slot_sizes.hpp"

// The traffic that a plan is made for, and what each gateway's radios do about it. Rates are for one cycle.
namespace punctual::mesh::scheduler {

/// Upward traffic. Loads add along a way, since sensors are taken to burst independently.
struct Load {
    double messages = 0;
    double bits = 0;
    double bits_variance = 0;
    /// Weighs the flows that can't afford a few cycles, and so need few hops.
    double haste = 0;

    Load operator+(const Load& other) const {
        return {messages + other.messages, bits + other.bits, bits_variance + other.bits_variance, haste + other.haste};
    }
    Load operator-(const Load& other) const {
        return {messages - other.messages, bits - other.bits, std::max(bits_variance - other.bits_variance, 0.0),
                haste - other.haste};
    }
    /// What is left of `bits` on the hop to a gateway, where tags are merged.
    [[nodiscard]] double last_hop_share() const;
};

/// What the most demanding messages on a link ask of it.
struct Needs {
    Duration deadline = longest_life;
    int largest_bits = 0;            ///< Alone in a frame.
    double heaviest_flow = 0;        ///< The most bits in a cycle that one sensor sends in calm.
    int urgent_bits = largest_bits;  ///< The largest of those that have that deadline.

    void include(const Needs& other) {
        if (other.deadline < deadline) urgent_bits = 0;
        if (other.deadline <= deadline) urgent_bits = std::max(urgent_bits, other.urgent_bits);
        deadline = std::min(deadline, other.deadline);
        largest_bits = std::max(largest_bits, other.largest_bits);
        heaviest_flow = std::max(heaviest_flow, other.heaviest_flow);
    }
};

/// The commands of one device, which all take one route.
struct ValveDemand {
    RadioIndex device = 0;
    std::vector<FlowId> flows;
    double commands = 0;  ///< At their fastest.
    double bits = 0;
    std::uint8_t priority = UINT8_MAX;  ///< The best of its flows'.
    Needs needs;
};

/// How a gateway uses its radios. The first ones take appointments, and any others are left to windows and commands.
struct GatewayRoles {
    RadioIndex node = 0;
    std::size_t appointed_radios = 1;
    /// Its radios' time is the bottleneck. It then gives all of it to a few children, whose frames are full.
    bool full = false;
    /// The share of those radios' time that appointments may take.
    double appointed_share = 1;
    int most_gaps = 1;  ///< Into which the rest of such a radio's time may be cut, for commands.
    /// If not, it has so many commands that pre-empting would leave no way up for their own receipts.
    bool may_pre_empt = true;
    /// It polls its children, so that they and its commands share its one radio as they need it.
    bool polls = false;
    double polled_command_share = 0;  ///< Of that radio's time, what readings are likely to leave.
};

struct Demand {
    std::vector<Load> loads;       ///< Each radio's own.
    std::vector<Load> peak_loads;  ///< If every flow sends at its fastest.
    std::vector<Needs> needs;      ///< Likewise.
    std::vector<Load> calm_loads;  ///< If no flow bursts.
    std::vector<ValveDemand> valves;
    std::vector<GatewayRoles> gateways;
};

/// Nobody knows an alarm's size. Priorities 0 and 1 count at their `min_period` if the gateways can take that, and
/// the others get the largest common share of their headroom that is left.
Demand estimate_demand(const PlanningTask& task, const LinkModel& model, const SlotSizes& sizes);

/// How many chances to send a link needs in each cycle, for three tries to fit a deadline.
int turns_for(Duration deadline, const SlotSizes& sizes);

}  // namespace punctual::mesh::scheduler
