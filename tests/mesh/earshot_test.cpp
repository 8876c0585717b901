#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "mesh/rig.hpp"

namespace punctual::mesh {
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

TEST_F(DeafenedSensor, IsToldItsStateOnceItsClockMayHaveDrifted) {
    run_for(3min);
    EXPECT_THAT(states, testing::ElementsAre(FlowState::admitted));
}

TEST_F(DeafenedSensor, KnownIssueIsNotToldItsStateWithinAMinute) {
    run_for(1min);
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(states, testing::ElementsAre(FlowState::admitted)), "states");
}

}  // namespace
}  // namespace punctual::mesh
