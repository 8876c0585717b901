#include <gmock/gmock.h>

#include "mesh/rig.hpp"
#include "punctual/mesh/admission/grant_issuer.hpp"
#include "punctual/mesh/admission/listening_reserve.hpp"

namespace punctual::mesh {
namespace {

using enum FlowState;
using testing::ElementsAre;

class Grants : public testing::Test, protected Rig {
protected:
    Grants() {
        open(sensor_flow);
        run_for(5s);
    }

    void grant(FlowState state, bool spare = false) {
        root->set_grant({sensor_flow.id, state, spare});
        run_for(2s);
    }

    bool next_reading_is_spare() {
        gateway.arrivals.clear();
        device->send(now, sensor_flow.id, numbered(1));
        run_for(1s);
        return !gateway.arrivals.at(0).fits;
    }
};

TEST_F(Grants, TheApplicationHearsEachStateOnce) {
    for (const FlowState state : {admitted, degraded, admitted}) grant(state);
    run_for(3 * grant_life);
    EXPECT_THAT(states, ElementsAre(admitted, degraded, admitted));
}

TEST_F(Grants, ARefusedFlowSendsSpareReadingsUntilItIsOnTrial) {
    grant(refused, true);
    EXPECT_TRUE(next_reading_is_spare());
    grant(refused, false);
    EXPECT_FALSE(next_reading_is_spare());
}

TEST_F(Grants, AFlowThatWouldTakeMuchOfTheAirHasItsTrialInSpareRoom) {
    FlowSpec heavy = sensor_flow;
    heavy.min_period = 2ms;
    open(heavy);
    const auto spare_when = [&](FlowState state) {
        grant(state);
        gateway.arrivals.clear();
        device->send(now, heavy.id, numbered(1));
        run_for(2ms);
        device->send(now, heavy.id, numbered(2));
        run_for(1s);
        return !gateway.arrivals.at(1).fits;
    };
    EXPECT_TRUE(spare_when(refused));
    EXPECT_FALSE(spare_when(admitted));
}

TEST_F(Grants, OneThatIsNotRenewedLapses) {
    grant(refused, true);
    restart_gateway();
    run_for(grant_life + 2s);
    EXPECT_THAT(states, ElementsAre(refused, pending));
    EXPECT_FALSE(next_reading_is_spare());
}

TEST_F(Grants, ASensorThatRestartsIsToldAgainAtOnce) {
    grant(admitted);
    run_for(10s);
    restart_device();
    run_for(5s);
    EXPECT_THAT(states, ElementsAre(admitted, admitted));
}

struct Reserve : testing::Test {
    /// A second in which the radio spends four fifths of its time on `reading`.
    void relay(const Message& reading) {
        for (const Instant end = now + 1s; now < end; now += 10ms) {
            reserve.on_message(now, reading);
            reserve.on_received(now, 4ms);
            reserve.on_sent(now, 4ms);
        }
    }

    Duration pause_for(const Message& reading) {
        const std::array queue{Queued{.message = reading}};
        reserve.on_sent(now, 4ms);
        return reserve.paused_until(now, queue) - now;
    }

    ListeningReserve reserve;
    Instant now = start;
    Message command{.kind = Kind::command, .priority = 1};
};

TEST_F(Reserve, ANodeOffEveryValvesPathMayBeBusyAllTheTime) {
    relay({.priority = 3});
    EXPECT_EQ(reserve.excess(now), 0);
    EXPECT_EQ(pause_for({.priority = 3}), 0us);
}

TEST_F(Reserve, OnlyReadingsThatRankBelowTheCommandsGiveWay) {
    reserve.on_message(now, command);
    relay({.priority = 1});
    EXPECT_EQ(reserve.excess(now), 0);
    EXPECT_EQ(pause_for({.priority = 1}), 0us);
    relay({.priority = 2});
    EXPECT_GT(reserve.excess(now), 0.2);
    EXPECT_GT(pause_for({.priority = 2}), 0us);
    EXPECT_GT(pause_for({.kind = Kind::spare_reading, .priority = 0}), pause_for({.priority = 2}));
}

TEST_F(Reserve, SpareReadingsPauseLongOnlyForCommandsThatAreShortOfTime) {
    const Message spare{.kind = Kind::spare_reading};
    command.expires = now + 250ms;
    reserve.on_message(now, command);
    EXPECT_EQ(pause_for(spare), 0us);
    command.expires = now + 60ms;
    reserve.on_message(now, command);
    EXPECT_GT(pause_for(spare), 0us);
}

}  // namespace
}  // namespace punctual::mesh
