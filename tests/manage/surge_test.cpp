#include "punctual/mesh/manage/surge.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::surge_test {
namespace {

TEST(Surge, ShowsAnAlarmUntilThatHasLastedForManyMinutes) {
    Surge surge;
    Instant now;
    const auto after = [&](Duration time, std::size_t frame_bytes) {
        for (const Instant end = now + time; now < end; now += 10ms) surge.on_frame(now, frame_bytes);
        return surge.at(now);
    };
    EXPECT_EQ(after(20s, 20), 0);
    EXPECT_EQ(after(2s, 50), 1);
    EXPECT_EQ(after(2min, 50), 1);
    surge.on_new_plan(now, false);
    EXPECT_EQ(after(20s, 80), 1);
    EXPECT_EQ(after(20min, 80), 0);
    EXPECT_EQ(after(5s, 20), 0);
    surge.on_new_plan(now, true);
    EXPECT_EQ(after(20s, 200), 0);
    surge = {};
    surge.on_new_plan(now, true);
    EXPECT_GT(after(20s, 200), 0.9);
}

}  // namespace
}  // namespace punctual::mesh::surge_test
