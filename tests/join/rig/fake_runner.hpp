#pragma once

#include <map>

#include "punctual/mesh/plan/plan_runner.hpp"

namespace punctual::mesh {

/// Holds a plan and a hop key as the data plane does, and sends nothing.
class FakeRunner final : public PlanRunner {
public:
    void set_time(Instant /*now*/, const std::optional<ClockMapping>& mapping) override {
        time = mapping;
        pauses += mapping ? 0 : 1;
    }
    void adopt(Instant /*now*/, Assignment given) override { assignment = std::move(given); }
    void abandon(Instant /*now*/) override {
        assignment.reset();
        ++abandoned;
    }
    [[nodiscard]] const NodePlan* active() const override { return assignment ? &assignment->plan : nullptr; }
    [[nodiscard]] Instant cut_off_since() const override { return never; }

    /// The first `booked` of each `period` of network time is taken.
    [[nodiscard]] Instant next_gap(std::size_t /*radio*/, Instant from, Duration length) const override {
        if (booked == 0us || !time) return from;
        if (booked + length > period) return never;
        const Duration into = time->to_network(from).time_since_epoch() % period;
        if (into >= booked && into + length <= period) return from;
        return from + (booked - into + period) % period + 2us;
    }
    bool carry(Instant /*now*/, const Parcel& parcel) override {
        if (carries) carried.push_back(parcel);
        return carries;
    }

    [[nodiscard]] ClockStatement state_clock(ByteView beacon, Instant /*first_bit*/) const override {
        if (!assignment) return {};
        const Key digest = CmacKey(assignment->hop_key).digest(beacon);
        return {digest.begin(), digest.begin() + ClockStatement::static_capacity};
    }
    bool take_clock(const Reception& reception, ByteView beacon, ByteView statement) override {
        if (!std::ranges::equal(state_clock(beacon, {}), statement)) return false;
        ++clocks_taken[reception.frame.source];
        return true;
    }

    std::optional<ClockMapping> time;
    std::optional<Assignment> assignment;
    int abandoned = 0;
    int pauses = 0;
    Duration period = 33ms;
    Duration booked{};
    bool carries = false;
    std::vector<Parcel> carried;
    std::map<Address, int> clocks_taken;
};

}  // namespace punctual::mesh
