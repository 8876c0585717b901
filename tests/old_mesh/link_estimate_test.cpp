#include "punctual/mesh/old/link/link_estimate.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

class Estimate : public testing::Test {
protected:
    /// Tries that each fail at random, and are followed by another at once until one succeeds.
    void use(int messages, double margin_db, double success) {
        for (int i = 0; i < messages; ++i) {
            now += 250ms;
            for (; !random.chance(success); now += 4ms) link.on_failure(now);
            link.on_success(now, margin_db);
        }
    }

    Instant now = start;
    Random random{1};
    LinkEstimate link{start, 20};
};

TEST_F(Estimate, FindsTheMarginAndTheShareOfTriesThatSucceed) {
    for (const double success : {1.0, 0.8, 0.5}) {
        use(2000, 12, success);
        EXPECT_NEAR(link.margin_db(), 12, 0.5);
        EXPECT_NEAR(link.delivery(), success, 0.15);
        EXPECT_FALSE(link.broken());
    }
}

TEST_F(Estimate, FindsTheTimeOfATry) {
    for (int i = 0; i < 1000; ++i) link.on_try_time(i % 2 == 0 ? 4ms : 8ms);
    EXPECT_NEAR(link.try_ms(), 6, 0.2);
    EXPECT_NEAR(link.try_variance(), 4, 0.5);
}

TEST_F(Estimate, ABurstOfFailuresLowersTheChanceForAWhileAndBreaksNothing) {
    use(100, 20, 1);
    for (int i = 0; i < 15; ++i) link.on_failure(now += 3ms);
    EXPECT_LT(link.chance(now), 0.3);
    EXPECT_GT(link.chance(now + 30s), 0.7);
    EXPECT_FALSE(link.broken());
}

TEST_F(Estimate, SecondsOfFailureBreakTheLinkAndOneSuccessMendsIt) {
    for (int i = 0; i < 200; ++i) link.on_failure(now += 10ms);
    EXPECT_TRUE(link.broken());
    EXPECT_EQ(link.failed_for(), 1990ms);
    link.on_success(now, 20);
    EXPECT_FALSE(link.broken());
}

TEST_F(Estimate, ChancesStayAboveZeroAndAtMostOneWhateverHappens) {
    for (const double success : {0.5, 0.0, 1.0, 0.01}) {
        for (int i = 0; i < 50'000; ++i) {
            now += random.chance(0.01) ? random.exponential(1h) : random.exponential(3ms);
            random.chance(success) ? link.on_success(now, 100 * random.uniform() - 10) : link.on_failure(now);
            ASSERT_GT(link.chance(now), 0);
            ASSERT_LE(std::max({link.chance(now), link.delivery(), link.outage()}), 1);
        }
    }
}

TEST(Outage, FallsAsTheMarginOrTheEvidenceForItGrows) {
    for (int margin_db = 3; margin_db < 20; ++margin_db) {
        EXPECT_LT(outage_of(margin_db + 1, 5), outage_of(margin_db, 5));
        EXPECT_LT(outage_of(margin_db, 20), outage_of(margin_db, 1));
    }
}

TEST(LinkEstimate, IsForgivenItsFailuresOnlyOnceItIsIdle) {
    Instant now{100s};
    LinkEstimate link(now, 20);
    for (int i = 0; i < 100; ++i, now += 100ms) i % 2 == 0 ? link.on_failure(now) : link.on_success(now, 20);
    const double in_the_crowd = link.free_chance();
    link.forgive(now, 0.9);
    EXPECT_EQ(link.free_chance(), in_the_crowd);
    for (int second = 0; second < 40; ++second) link.forgive(now += 1s, 0.9);
    EXPECT_NEAR(link.free_chance(), 0.85, 0.05);
}

TEST(LinkEstimate, TakesABusyChannelForARivalThatItCanHearUnlessNothingGetsThrough) {
    const Instant now{100s};
    LinkEstimate link(now, 20);
    link.on_success(now, 20);
    const double first = link.clearness();
    link.on_channel_busy(now + 10ms);
    const double second = link.clearness();
    EXPECT_GT(second, first);
    link.on_channel_busy(now + 1s);
    EXPECT_EQ(link.clearness(), second);
    link.on_failure(now + 1s);
    EXPECT_LT(link.clearness(), second);
}

}  // namespace
}  // namespace punctual::mesh::old
