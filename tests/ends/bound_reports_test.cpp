#include "punctual/mesh/ends/bound_reports.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::bound_reports_test {
namespace {

constexpr Duration deadline = 100ms;
constexpr PathReport ample{.bound = 85ms, .hops = 3, .via = Address{7}};
constexpr PathReport only_just{.bound = 98ms, .hops = 3, .via = Address{7}};
constexpr PathReport doubtful{.bound = 130ms, .hops = 3, .via = Address{7}, .strict_verdict = Verdict::busy_relay};
constexpr PathReport detour{.bound = 160ms, .hops = 4, .via = Address{8}, .strict_verdict = Verdict::path_too_slow};

struct SlowSensorsReports : testing::Test {
    SlowSensorsReports() { reports.on_report(now, ample); }

    /// What it would tell after the router has said this for so long.
    PathReport after(Duration time, const PathReport& word) {
        PathReport path;
        for (const Instant end = now + time; now < end; now += 100ms) reports.follow(now, path = word, deadline);
        return path;
    }

    Instant now{1h};
    BoundReports reports;
};

TEST_F(SlowSensorsReports, ABoundThatOnlyJustFitsEndsADoubtOnlyAfterAWhile) {
    EXPECT_EQ(after(5s, only_just).strict_verdict, Verdict::fits);
    EXPECT_EQ(after(2s, doubtful).strict_verdict, Verdict::busy_relay);
    EXPECT_EQ(after(5s, only_just).strict_verdict, Verdict::busy_relay);
    EXPECT_EQ(after(2s, ample).strict_verdict, Verdict::fits);
    after(2s, doubtful);
    EXPECT_EQ(after(18s, only_just).strict_verdict, Verdict::fits);
}

TEST_F(SlowSensorsReports, ADoubtIsOfANewPathOnlyOnceTheDetourHasLasted) {
    reports.on_report(now, after(2s, doubtful));
    EXPECT_EQ(after(500ms, detour).via, doubtful.via);
    EXPECT_FALSE(reports.is_urgent(now));
    EXPECT_EQ(after(500ms, detour).via, detour.via);
    EXPECT_TRUE(reports.is_urgent(now));
}

TEST_F(SlowSensorsReports, ANewPathInNoDoubtIsToldAfterSomeSeconds) {
    const PathReport moved{.bound = 90ms, .hops = 2, .via = Address{8}};
    after(2s, moved);
    EXPECT_FALSE(reports.is_urgent(now) || reports.has_settled(now));
    after(4s, moved);
    EXPECT_TRUE(reports.has_settled(now));
}

}  // namespace
}  // namespace punctual::mesh::bound_reports_test
