#include "punctual/mesh/admission/strain.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh {
namespace {

/// The weight after some seconds of 100 readings, of which so many are late.
double weight_after(Strain& strain, Instant& now, int seconds, std::size_t late, bool alarm = true) {
    double weight = 0;
    for (int second = 0; second < seconds; ++second) {
        for (int reading = 0; reading < 100; ++reading) strain.on_reading();
        strain.on_late(late);
        weight = strain.weight(now += 1s, alarm);
    }
    return weight;
}

TEST(Strain, WasteCountsForMoreOnlyWhileManyReadingsAreLate) {
    Strain strain;
    Instant now = start;
    EXPECT_EQ(weight_after(strain, now, 60, 3), 1);
    EXPECT_EQ(weight_after(strain, now, 1, 15), 1);
    EXPECT_GT(weight_after(strain, now, 10, 20), 4);
    EXPECT_EQ(weight_after(strain, now, 20, 0), 1);
}

TEST(Strain, TheWeightIsSoonForgottenOnceAnAlarmIsOver) {
    Strain strain;
    Instant now = start;
    EXPECT_EQ(weight_after(strain, now, 20, 50), 5);
    EXPECT_GT(weight_after(strain, now, 10, 4), 3);
    EXPECT_EQ(weight_after(strain, now, 8, 4, false), 1);
}

}  // namespace
}  // namespace punctual::mesh
