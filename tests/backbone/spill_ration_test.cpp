#include "punctual/mesh/old/forward/spill_ration.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

TEST(SpillRation, SavesUpAFewTries) {
    SpillRation ration;
    for (int i = 0; i < 3; ++i) ration.on_try(start);
    EXPECT_LE(ration.next_at(), start);
    ration.on_try(start);
    EXPECT_GT(ration.next_at(), start);
}

TEST(SpillRation, IsWholeAgainSecondsAfterAFaultHoweverManyTriesThatTook) {
    SpillRation ration;
    Instant now = start;
    for (int i = 0; i < 1000; ++i) ration.on_try(now += 3ms);
    EXPECT_LE(ration.rested_at(), now + 4s);
}

}  // namespace
}  // namespace punctual::mesh::old
