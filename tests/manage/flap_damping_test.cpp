#include "punctual/mesh/manage/flap_damping.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::flap_damping_test {
namespace {

constexpr Address gateway{1};

NetworkTime at(Duration time) { return NetworkTime{time}; }

TEST(FlapDamping, OneOutageCostsNoWaitHoweverManyNoticeIt) {
    FlapDamping flaps;
    flaps.on_departure(at(60s), gateway);
    flaps.on_departure(at(61s), gateway);
    EXPECT_FALSE(flaps.holds_off(at(61s), gateway));
}

TEST(FlapDamping, AGatewayMustOutlastItsOwnPattern) {
    for (const Duration period : {4s, 10s, 45s, 100s}) {
        FlapDamping flaps;
        for (int flap = 1; flap <= 6; ++flap)
            flaps.on_departure(at(flap * period), gateway, FlapDamping::Cause::deafness);
        EXPECT_TRUE(flaps.holds_off(at(7 * period), gateway));
        EXPECT_FALSE(flaps.holds_off(at(9 * period), gateway));
        EXPECT_FALSE(flaps.holds_off(at(7 * period), Address{2}));
    }
}

TEST(FlapDamping, ALongStayClearsTheRecord) {
    FlapDamping flaps;
    for (const Duration time : {10s, 20s, 30s, 300s}) flaps.on_departure(at(time), gateway);
    EXPECT_FALSE(flaps.holds_off(at(301s), gateway));
}

TEST(FlapDamping, ABlinkAMinuteIsNoFlapping) {
    FlapDamping flaps;
    for (const Duration time : {60s, 120s, 180s}) flaps.on_departure(at(time), gateway);
    EXPECT_FALSE(flaps.holds_off(at(181s), gateway));
}

TEST(FlapDamping, APeerThatHasMissedEarlierDeparturesLearnsThemAndClearsNothing) {
    FlapDamping witness;
    FlapDamping newcomer;
    for (const Duration time : {10s, 20s}) witness.on_departure(at(time), gateway);
    newcomer.on_departure(at(20050ms), gateway);
    witness.merge(newcomer.records());
    newcomer.merge(witness.records());
    EXPECT_TRUE(witness.holds_off(at(30s), gateway));
    EXPECT_TRUE(newcomer.holds_off(at(30s), gateway));
}

}  // namespace
}  // namespace punctual::mesh::flap_damping_test
