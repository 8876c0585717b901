#include "punctual/mesh/ends/clean_record.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::clean_record_test {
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

constexpr Duration deadline = 60ms;

/// Holds the flow out on this path for up to 30 s, until it counts as proven.
bool regains_proof(CleanRecord& record, Instant from, const PathReport& path) {
    for (Instant now = from; now < from + 30s && !record.is_proven(q); now += 1s) {
        record.on_path(now, path);
        record.on_verdict(now, path, deadline);
        record.on_mark(now);
    }
    return record.is_proven(q);
}

PathReport unfit(PathReport path, Duration bound, Verdict verdict = Verdict::path_too_slow) {
    path.bound = bound;
    path.verdict = verdict;
    return path;
}

TEST(CleanRecord, ComesBackOnceOnALaterPathThatIsOnlyJustTooSlow) {
    CleanRecord record = proven_record();
    record.on_mark(Instant{60s});
    ASSERT_TRUE(regains_proof(record, Instant{100s}, unfit(new_path, 64ms)));
    record.on_mark(Instant{107s});
    EXPECT_TRUE(record.is_proven(q));
    record.on_mark(Instant{140s});
    EXPECT_FALSE(regains_proof(record, Instant{200s}, unfit({.hops = 2, .via = Address{9}}, 64ms)));
}

TEST(CleanRecord, StaysLostOnThePathThatFailedAndOnABusyOrMuchSlowerOne) {
    for (const PathReport& path : {unfit({.hops = 2, .via = Address{7}}, 64ms), unfit(new_path, 90ms),
                                   unfit(new_path, 64ms, Verdict::busy_relay)}) {
        CleanRecord record = proven_record();
        record.on_mark(Instant{60s});
        EXPECT_FALSE(regains_proof(record, Instant{100s}, path));
    }
}

TEST(CleanRecord, IsNotGivenToAFlowThatNeverHadOne) {
    CleanRecord record;
    EXPECT_FALSE(regains_proof(record, Instant{100s}, unfit(new_path, 64ms)));
}

}  // namespace
}  // namespace punctual::mesh::clean_record_test
