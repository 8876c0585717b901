#include "punctual/mesh/ends/clean_record.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

constexpr double q = 0.95;
const PathReport new_path{.hops = 4, .via = Address{8}};

CleanRecord proven_record() {
    CleanRecord record;
    record.on_path(Instant{0s}, {.hops = 2, .via = Address{7}});
    for (int reading = 0; reading < 21; ++reading) record.on_unmarked_reading();
    return record;
}

TEST(CleanRecord, EndsWithAMarkOnTheSamePath) {
    CleanRecord record = proven_record();
    ASSERT_TRUE(record.is_proven(q));
    record.on_mark(Instant{60s});
    EXPECT_FALSE(record.is_proven(q));
    record.on_path(Instant{70s}, new_path);
    EXPECT_FALSE(record.is_proven(q));
}

TEST(CleanRecord, OutlastsAMarkThatARepairFollowsOrOvertakes) {
    CleanRecord record = proven_record();
    record.on_mark(Instant{60s});
    record.on_path(Instant{61s}, new_path);
    record.on_mark(Instant{62s});
    EXPECT_TRUE(record.is_proven(q));
    record.on_mark(Instant{70s});
    EXPECT_FALSE(record.is_proven(q));
}

}  // namespace
}  // namespace punctual::mesh
