#include "punctual/mesh/join/hearing_check.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

bool finds_it_mended(float surveyed_share, CleanRun run, bool saw_damage = false) {
    HearingCheck check;
    if (saw_damage) check.on_damaged_frame();
    check.review(Instant{1min}, run, [&] { return surveyed_share; });
    return check.mended_at() == Instant{1min};
}

TEST(HearingCheck, NeedsARunThatTheLossWouldHardlyAllow) {
    EXPECT_FALSE(finds_it_mended(0.7F, {.tries = 20}));
    EXPECT_TRUE(finds_it_mended(0.7F, {.tries = 40}));
}

TEST(HearingCheck, HasNothingToTellAfterASoundSurvey) { EXPECT_FALSE(finds_it_mended(0.95F, {.tries = 10'000})); }

TEST(HearingCheck, NeedsUndamagedFramesTooAfterDamage) {
    EXPECT_FALSE(finds_it_mended(0.7F, {.tries = 10'000, .frames = 5}, true));
    EXPECT_TRUE(finds_it_mended(0.7F, {.tries = 40, .frames = 40}, true));
}

}  // namespace
}  // namespace punctual::mesh
