#include "punctual/mesh/old/forward/vigil.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Duration period = 250ms;
constexpr Duration deadline = 60ms;

class Vigils : public testing::Test {
protected:
    /// Command `serial` comes 3 ms after it was sent.
    void come(int serial, bool only_way = true, FlowId flow = FlowId{1}, Duration jitter = {}) {
        const Instant sent = start + serial * period + jitter;
        const Message command{.kind = Kind::command,
                              .flow = flow,
                              .serial = static_cast<Serial>(serial),
                              .expires = sent + deadline - lag};
        vigil.on_command(sent + 3ms, command, only_way, lag);
    }

    bool is_kept(int serial, Duration left) {
        vigil.follow(start + serial * period + deadline - left);
        return vigil.is_kept();
    }

    Vigil vigil;
    Duration lag{};  ///< Of the sender, behind the receiver's clock.
};

TEST_F(Vigils, OneIsKeptFromACommandsLastStretchUntilItComes) {
    for (const int serial : {0, 1, 2}) come(serial);
    EXPECT_FALSE(is_kept(3, Vigil::last_stretch + 1ms));
    EXPECT_EQ(vigil.next_change(), start + 3 * period + deadline - Vigil::last_stretch);
    EXPECT_TRUE(is_kept(3, Vigil::last_stretch));
    come(3);
    EXPECT_FALSE(is_kept(3, 30ms));
}

TEST_F(Vigils, TheReceiverListensWhereTheSenderTries) {
    for (const int serial : {0, 1, 2}) come(serial);
    int on_second = 0;
    for (Duration left = 43500us; left > 0us; left -= 1ms) {
        ASSERT_TRUE(is_kept(3, left));
        EXPECT_EQ(vigil.on_second(start + 3 * period + deadline - left), Vigil::is_second_turn(left));
        on_second += Vigil::is_second_turn(left) ? 1 : 0;
    }
    EXPECT_EQ(on_second, 24);
}

TEST_F(Vigils, ASendersLagPutsNoTurnOutOfStep) {
    lag = 4ms;
    for (const int serial : {0, 1, 2}) come(serial);
    for (Duration left = 43500us; left > 0us; left -= 1ms) {
        ASSERT_TRUE(is_kept(3, left));
        EXPECT_EQ(vigil.on_second(start + 3 * period + deadline - left), Vigil::is_second_turn(left));
    }
}

TEST_F(Vigils, ABeaconThatEndsALagIsNoChangeOfPeriod) {
    lag = 3ms;
    for (const int serial : {0, 1, 2}) come(serial);
    lag = 0ms;
    come(3);
    EXPECT_TRUE(is_kept(4, 20ms));
}

TEST_F(Vigils, AFlowThatHasStoppedIsSoonGivenUp) {
    for (const int serial : {0, 1, 2}) come(serial);
    EXPECT_TRUE(is_kept(6, 20ms));
    EXPECT_FALSE(is_kept(7, 20ms));
    EXPECT_EQ(vigil.next_change(), never);
}

TEST_F(Vigils, NoneIsKeptForACommandWithOtherWays) {
    for (const int serial : {0, 1, 2}) come(serial, false);
    EXPECT_FALSE(is_kept(3, 20ms));
}

TEST_F(Vigils, NoneIsKeptForAFlowWithNoSteadyPeriod) {
    for (const int serial : {0, 1, 2}) come(serial, true, FlowId{1}, serial * serial * 3ms);
    for (Duration left = deadline; left > -deadline; left -= 5ms) EXPECT_FALSE(is_kept(3, left));
}

TEST_F(Vigils, NoneIsKeptWhereManyFlowsPass) {
    for (const int serial : {0, 1, 2}) {
        for (const FlowId flow : {FlowId{1}, FlowId{2}, FlowId{3}, FlowId{4}, FlowId{5}}) come(serial, true, flow);
    }
    EXPECT_FALSE(is_kept(3, 20ms));
}

}  // namespace
}  // namespace punctual::mesh::old
