#include "punctual/mesh/old/backbone/demands.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/backbone/costs.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Duration cycle = 32ms;
constexpr Address child{10};
constexpr FlowSpec flow{.id = FlowId{1}, .period = 320ms, .min_period = cycle, .deadline = 250ms, .payload_bytes = 5};

class Demanded : public testing::Test {
protected:
    Demands demands{cycle, 2};
};

TEST_F(Demanded, AFlowIsPlannedAtItsPacePlusTheReservesShareOfTheRest) {
    demands.on_own_flow(start, flow, flow.period);
    EXPECT_NEAR(demands.total(0).planned, 0.1, 0.005);
    EXPECT_NEAR(demands.total(0).headroom, 0.9, 0.045);
    EXPECT_NEAR(demands.total(0.5).planned, 0.55, 0.03);
}

TEST_F(Demanded, AFlowThatBreaksItsRateGetsNoMoreThanItDeclared) {
    demands.on_own_flow(start, flow, flow.min_period);
    const Demand fastest = demands.total(0.5);
    EXPECT_EQ(fastest.headroom, 0);
    demands.on_own_flow(start, flow, 1ms);
    EXPECT_EQ(demands.total(0.5), fastest);
}

TEST_F(Demanded, AFlowThatIsNotSentAsksOnlyForItsProofsOfLife) {
    demands.on_own_flow(start, flow, std::nullopt);
    EXPECT_GT(demands.total(1).planned, 0);
    EXPECT_LT(demands.total(1).planned, 0.05);
    EXPECT_EQ(demands.total(1).headroom, 0);
}

TEST_F(Demanded, AReadingThatLeavesNoRoomForAnotherAsksForAWholeAppointment) {
    FlowSpec long_readings = flow;
    long_readings.payload_bytes = 64;
    demands.on_own_flow(start, long_readings, cycle);
    EXPECT_NEAR(slots_filled(demands.total(0).planned), 1, 0.01);
}

TEST_F(Demanded, EachChildsLatestWordIsAddedAsItIs) {
    demands.on_child(start, child, 0, {9, 9});
    demands.on_child(start, child, 0, {1, 4});
    demands.on_child(start, Address{11}, 1, {2, 8});
    EXPECT_EQ(demands.total(0.3), (Demand{3, 12}));
}

TEST_F(Demanded, AChildThatTakesLeaveMakesRoomForOneThatHadNone) {
    demands.on_child(start, child, 0, {1, 0});
    demands.on_child(start, Address{11}, 0, {1, 0});
    demands.on_child(start, Address{12}, 0, {1, 0});
    EXPECT_FALSE(demands.is_child(Address{12}));
    demands.on_child(start, child, 0, {});
    demands.on_child(start, Address{12}, 0, {1, 0});
    EXPECT_FALSE(demands.is_child(child));
    EXPECT_TRUE(demands.is_child(Address{12}));
}

TEST_F(Demanded, WhatIsNotHeardOfIsForgotten) {
    demands.on_own_flow(start, flow, flow.period);
    demands.on_child(start, child, 0, {1, 0});
    demands.tidy(start + 3s);
    EXPECT_GT(demands.total(0).planned, 1);
    demands.tidy(start + 30s);
    EXPECT_EQ(demands.total(1), Demand{});
}

TEST(LapsedChildren, AreForgottenOnlyIfTheyHaveAlsoFallenSilent) {
    const Address dead{10};
    const Address recalled{11};
    const Address leaf{12};
    Demands demands(32ms, 8);
    const Instant begun{1h};
    for (const Address some : {dead, recalled, leaf}) demands.on_child(begun, some, 0, {.planned = 2});
    demands.forget_lapsed(begun, [&](const Demands::Child& some) { return some.address != leaf; });
    demands.on_child(begun + 600ms, recalled, 0, {.planned = 2});
    demands.forget_lapsed(begun + 800ms, [](const Demands::Child&) { return false; });
    EXPECT_FALSE(demands.is_child(dead));
    EXPECT_TRUE(demands.is_child(recalled));
    EXPECT_TRUE(demands.is_child(leaf));
}

}  // namespace
}  // namespace punctual::mesh::old
