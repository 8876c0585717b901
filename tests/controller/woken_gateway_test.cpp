#include <gmock/gmock.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

/// The first gateway has been frozen for 15 s, and the sensor has gone over to the second.
struct WokenGateway : testing::Test, Bench {
    void SetUp() override {
        admit(seat, pressure);
        froze = now;
        gateways[0].running = false;
        readings(15);
        ASSERT_TRUE(seat.marks(pressure).empty());
    }
    void readings(int count) {
        repeat(count, 1s, [&](int) { sample(pressure); });
    }
    /// The gateway passes this on both before and after its first pulse. It needs a moment to find its peers.
    void wake_with(const wire::Evidence& evidence) {
        gateways[0].running = true;
        gateways[0].ready = false;
        tell(evidence);
        run_for(150ms);
        tell(evidence);
        run_for(50ms);
        gateways[0].ready = true;
        heard_only_by = LinkId{1};
    }

    Seat& seat = add({pressure});
    Instant froze;
};

TEST_F(WokenGateway, GetsNoSensorMarkedWithAHeartbeatFromBeforeItFroze) {
    wake_with({.proofs = {{pressure, 0, froze}}});
    readings(5);
    EXPECT_THAT(seat.marks(pressure), testing::IsEmpty());
}

TEST_F(WokenGateway, GetsNoSensorMarkedWithAReadingFromBeforeItFroze) {
    wake_with({.arrivals = {{pressure, 0, payload_of(0), froze}}});
    readings(5);
    EXPECT_THAT(seat.marks(pressure), testing::IsEmpty());
}

TEST_F(WokenGateway, GetsNoSensorMarkedThatItOverhears) {
    wake_with({.proofs = {{pressure, next_serial[pressure], now}}});
    readings(5);
    EXPECT_THAT(seat.marks(pressure), testing::IsEmpty());
}

TEST_F(WokenGateway, GetsASensorMarkedWithAWarningBesideAMissOnlyIfTheWarningIsFresh) {
    for (const bool is_fresh : {false, true}) {
        prove(pressure);
        sample(pressure, std::nullopt);
        run_for(1s);
        sample(pressure);
        run_for(150ms);
        wake_with({.proofs = {{.flow = pressure, .sent_after = is_fresh ? now : froze, .weak_hop = level_device}}});
        run_for(650ms);
        readings(60);
        EXPECT_EQ(seat.marks(pressure).size(), is_fresh ? 1 : 0);
    }
}

}  // namespace
}  // namespace punctual::controller_test
