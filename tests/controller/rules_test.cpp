#include <gtest/gtest.h>

#include "punctual/controller/promise/ledger.hpp"
#include "punctual/controller/promise/miss_test.hpp"
#include "punctual/controller/promise/miss_window.hpp"
#include "punctual/core/random.hpp"

namespace punctual::control {
namespace {

TEST(MissWindow, AMissCountsUntilItCannotShareAWindowWithTheNextMessage) {
    MissWindow window;
    window.add(1, 1);
    window.add(1998, 0);
    EXPECT_EQ(window.misses(), 1);
    MissWindow restored(window.ages(), 0);
    EXPECT_EQ(restored.misses(), 1);
    restored.add(1, 0);
    EXPECT_EQ(restored.misses(), 0);
}

TEST(MissWindow, ARefundTakesOnlyTheMissesThatItNames) {
    MissWindow window;
    window.add(1, 1);
    window.add(1, 5);
    const std::int64_t estimate = window.position();
    window.add(1, 1);
    window.refund(estimate, 9);
    EXPECT_EQ(window.ages(), (std::vector<std::uint16_t>{2, 0}));
}

/// How many messages there are to each failure of the test, if they miss independently at this rate.
double messages_to_fail(double q, double loss, int messages) {
    MissTest test(q);
    Random random(1);
    int failures = 0;
    for (int i = 0; i < messages; ++i) {
        random.chance(loss) ? test.missed(1) : test.on_time();
        if (!test.failed()) continue;
        ++failures;
        test.restart();
    }
    return static_cast<double>(messages) / std::max(failures, 1);
}

TEST(MissTest, KeepsItsRateOfFalseAlarmsAtTheWorstLossThatQAllows) {
    for (const double q : {0.5, 0.9, 0.95, 0.99, 0.999})
        EXPECT_GE(messages_to_fail(q, 1 - q, 5'000'000), MissTest::messages_per_false_alarm) << q;
}

TEST(MissTest, FindsTheLossOfAQuarterSoon) {
    EXPECT_LE(messages_to_fail(0.95, 0.25, 100'000), 35);
    EXPECT_LE(messages_to_fail(0.99, 0.25, 100'000), 16);
}

TEST(Ledger, IsOverdrawnFromAMissThatEarlierMessagesCannotPayForUntilLaterOnesDo) {
    Ledger ledger;
    ledger.reset(0.9);
    for (int i = 0; i < 12; ++i) ledger.on_time(Instant{});
    ledger.missed(Instant{1s}, 1);
    EXPECT_FALSE(ledger.overdrawn_since());
    ledger.missed(Instant{2s}, 1);
    for (int i = 0; i < 7; ++i) {
        EXPECT_TRUE(i == 6 || ledger.overdrawn_since() == Instant{2s});
        ledger.on_time(Instant{});
    }
    EXPECT_FALSE(ledger.overdrawn_since());
}

TEST(Ledger, AMarkLeavesAsideTheMissesBeforeItButNotTheirDebt) {
    Ledger ledger;
    ledger.reset(0.9);
    ledger.missed(Instant{1s}, 1);
    ledger.missed(Instant{9s}, 9);
    ledger.marked(Instant{10s}, Instant{8s}, Ledger::Mark::trouble);
    EXPECT_EQ(ledger.tally().misses, 1);
    EXPECT_EQ(ledger.tally().messages, 1);
    EXPECT_NEAR(ledger.debt(), 9, 1e-9);
}

}  // namespace
}  // namespace punctual::control
