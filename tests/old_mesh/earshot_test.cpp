#include <gmock/gmock.h>

#include "old_mesh/rig.hpp"
#include "punctual/mesh/old/graph/ear_check.hpp"

namespace punctual::mesh::old {
namespace {

/// The sensor finds its gateway on one channel, and then settles on another, on which it hears nothing.
class DeafSensor : public testing::Test, protected Rig {
protected:
    DeafSensor() {
        open(sensor_flow);
        run_for(200ms);
        const Channel found_on = device_channel();
        while (device_channel() == found_on && now < start + 5s) run_for(1ms);
        if (device_channel() != found_on) dead_channel = device_channel();
    }
};

TEST_F(DeafSensor, IsToldItsStateWithinAMinute) {
    root->set_grant({sensor_flow.id, FlowState::admitted});
    run_for(1min);
    ASSERT_NE(dead_channel, 0);
    EXPECT_NE(device_channel(), dead_channel);
    EXPECT_THAT(states, testing::ElementsAre(FlowState::admitted));
}

/// The sensor's channel goes dead after it has heard its gateway there.
class DeafenedSensor : public testing::Test, protected Rig {
protected:
    DeafenedSensor() {
        open(sensor_flow);
        run_for(1min);
        dead_channel = device_channel();
        root->set_grant({sensor_flow.id, FlowState::admitted});
    }
};

TEST_F(DeafenedSensor, MovesOnceItsClockMayHaveDrifted) {
    run_for(3min);
    EXPECT_NE(device_channel(), dead_channel);
    EXPECT_THAT(states, testing::ElementsAre(FlowState::admitted));
}

TEST_F(DeafenedSensor, IsToldItsStateByAcknowledgementsLongBeforeThat) {
    run_for(10s);
    EXPECT_EQ(device_channel(), dead_channel);
    EXPECT_THAT(states, testing::ElementsAre(FlowState::admitted));
}

/// A relay that sends readings to its parent, and now and then by a short cut. It hears neither on its own channel.
class DeafRelay : public testing::Test {
protected:
    static constexpr Address parent{10};
    static constexpr Address short_cut{11};

    DeafRelay() {
        for (const Address address : {parent, short_cut})
            neighbours.greet(start, address, {.advert = {.rank = 0}, .hello = Hello{.channels = 1}}, start, 3, {});
    }

    bool moves_for(Address address, bool is_sent_commands) {
        EarCheck check(neighbours, 40);
        for (Instant now = start; now < start + 1min; now += 1s) {
            if (is_sent_commands) neighbours.find(parent)->commanded_at = now;
            const bool asks = now >= check.due() && check.take(now) != nullptr;
            const Try ended{
                .load = asks ? Try::Load::other : Try::Load::readings, .to = neighbours.find(address), .arrived = true};
            if (check.on_try(now, ended, first_channel + 1, neighbours.find(parent))) return true;
        }
        return false;
    }

    Neighbours neighbours{4};
};

TEST_F(DeafRelay, MovesForAShortCut) { EXPECT_TRUE(moves_for(short_cut, false)); }

TEST_F(DeafRelay, ThatIsSentCommandsMovesOnlyForItsParent) {
    EXPECT_FALSE(moves_for(short_cut, true));
    EXPECT_TRUE(moves_for(parent, true));
}

class BusyDeafenedSensor : public testing::TestWithParam<std::string_view> {};

/// Its acknowledgements are mostly bare, and under the backbone they come in appointments.
TEST_P(BusyDeafenedSensor, IsToldEachStateWithinSeconds) {
    using enum FlowState;
    Rig::Settings settings;
    settings.router = GetParam();
    Rig rig(settings);
    FlowSpec flow = sensor_flow;
    flow.period = flow.min_period = 50ms;
    rig.open(flow);
    const auto send_for = [&](Duration time) {
        for (const Instant end = rig.now + time; rig.now < end; rig.run_for(flow.period))
            rig.device->send(rig.now, flow.id, numbered(1));
    };
    send_for(30s);
    rig.dead_channel = rig.device_channel();
    for (const FlowState state : {admitted, degraded, admitted}) {
        rig.root->set_grant({flow.id, state});
        send_for(3s);
    }
    EXPECT_THAT(rig.states, testing::ElementsAre(admitted, degraded, admitted));
}

INSTANTIATE_TEST_SUITE_P(Routers, BusyDeafenedSensor, testing::ValuesIn(mesh::old::names()));

}  // namespace
}  // namespace punctual::mesh::old
