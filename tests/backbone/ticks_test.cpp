#include "punctual/mesh/old/access/ticks.hpp"

#include <gtest/gtest.h>

#include "punctual/core/random.hpp"

namespace punctual::mesh::old {
namespace {

bool has(Ticks ticks, int tick) { return (ticks >> wrapped(tick) & 1) != 0; }

TEST(TickSets, GoRoundTheEndOfTheCycle) {
    EXPECT_EQ(ticks_of({62, 4}), 0xc000'0000'0000'0003);
    EXPECT_EQ(ticks_of({5, 0}), 0);
    EXPECT_EQ(distance_to(ticks_of({1, 3}), 60), 5);
    EXPECT_EQ(distance_to(ticks_of({1, 3}), 2), 0);
    EXPECT_EQ(distance_to(ticks_of({1, 3}), -1), 2);
    EXPECT_EQ(distance_to(0, 17), ticks_per_cycle);
}

TEST(TickSets, HaveRunsJustWhereCountingFindsThem) {
    Random random(1);
    for (int round = 0; round < 1000; ++round) {
        const Ticks free = random.bits() | random.bits() | random.bits();
        const int length = 1 + static_cast<int>(random.below(16));
        for (int tick = 0; tick < ticks_per_cycle; ++tick) {
            int run = 0;
            while (run < length && has(free, tick + run)) ++run;
            ASSERT_EQ(has(starts_of_runs(free, length), tick), run == length);
        }
    }
}

TEST(TickCounts, AreTheFewestThatHoldAFrame) {
    for (const std::size_t ack : {bare_ack_bytes, long_ack_bytes}) {
        for (std::size_t body = 1; body <= max_body_bytes; ++body) {
            ASSERT_GE(body_bytes_in(ticks_for(body, ack), ack), body);
            ASSERT_LT(body_bytes_in(ticks_for(body, ack) - 1, ack), body);
        }
        EXPECT_EQ(body_bytes_in(0, ack), 0);
        EXPECT_EQ(body_bytes_in(ticks_per_cycle, ack), max_body_bytes);
    }
}

}  // namespace
}  // namespace punctual::mesh::old
