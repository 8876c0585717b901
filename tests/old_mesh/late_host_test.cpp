#include <gtest/gtest.h>

#include "old_mesh/rig.hpp"
#include "punctual/mesh/old/access/cycle_clock.hpp"

namespace punctual::mesh::old {
namespace {

/// The parameters are in microseconds: how late a host may be woken, and how late its orders may reach the radio.
class LateHosts : public testing::TestWithParam<std::pair<int, int>>, protected Rig {};

TEST_P(LateHosts, KeepTheirAppointments) {
    wake_lateness = GetParam().first * 1us;
    order_lateness = GetParam().second * 1us;
    FlowSpec flow = sensor_flow;
    flow.period = flow.min_period = 8ms;
    open(flow);
    const auto send_for = [&](Duration time) {
        for (const Instant end = now + time; now < end; run_for(flow.period)) device->send(now, flow.id, numbered(1));
    };
    send_for(20s);
    timed_frames = timed_frames_taken = 0;
    gateway.arrivals.clear();
    constexpr Duration time = 40s;
    send_for(time);
    const auto cycles = static_cast<double>(time / CycleClock(Hardware{}).cycle());
    EXPECT_GT(timed_frames_taken / cycles, 0.97) << timed_frames << " were ordered";
    EXPECT_NEAR(static_cast<double>(gateway.arrivals.size()), time / flow.period, 10);
}

INSTANTIATE_TEST_SUITE_P(ByUpToAMillisecond, LateHosts,
                         testing::Values(std::pair(0, 0), std::pair(1000, 0), std::pair(0, 1000), std::pair(500, 500),
                                         std::pair(1000, 1000)));

}  // namespace
}  // namespace punctual::mesh::old
