#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "punctual/controller/promise/ledger.hpp"
#include "punctual/controller/promise/miss_test.hpp"
#include "punctual/controller/promise/miss_window.hpp"
#include "punctual/core/random.hpp"
#include "support/known_issue.hpp"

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

/// How many messages there are to each failure of the test, if they miss independently at this rate.
double messages_to_fail(double q, double loss, int messages) {
    MissTest test(q);
    Random random(1);
    int failures = 0;
    for (int i = 0; i < messages; ++i) {
        random.chance(loss) ? test.missed(Instant{}, 1) : test.on_time();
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

TEST(MissTest, OneLongRunCountsInFullOnlyIfAnotherMissSoonFollows) {
    const auto fails_with_a_miss_after = [](int on_time) {
        MissTest test(0.95);
        test.missed(Instant{}, 11);
        EXPECT_FALSE(test.failed());
        for (int i = 0; i < on_time; ++i) test.on_time();
        const std::int64_t foreseen = test.misses_to_fail();
        test.missed(Instant{}, 1);
        EXPECT_EQ(test.failed(), foreseen == 1);
        return test.failed();
    };
    EXPECT_TRUE(fails_with_a_miss_after(7));
    EXPECT_FALSE(fails_with_a_miss_after(30));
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

/// Flows that are alike, each marked as soon as its ledger is overdrawn.
struct Alike {
    Alike(int count, double q) : ledgers(count) {
        for (Ledger& ledger : ledgers) {
            ledger.reset(q);
            ledger.join(pool);
        }
    }
    void send(std::size_t flow, Instant now, bool on_time) {
        on_time ? ledgers[flow].on_time(now) : ledgers[flow].missed(now, 1);
        if (!ledgers[flow].overdrawn_since()) return;
        ledgers[flow].marked(now, now, Ledger::Mark::trouble);
        ++marks;
    }

    Pool pool;
    std::deque<Ledger> ledgers;
    int marks = 0;
};

TEST(Pool, LendsToAFewYoungFlowsThatMissOnce) {
    Alike valves(180, 0.99);
    for (std::size_t step = 0; step < 200; ++step) {
        for (std::size_t flow = 0; flow < 180; ++flow) valves.send(flow, Instant{step * 1s}, step != 30 || flow >= 5);
    }
    EXPECT_EQ(valves.marks, 0);
}

TEST(Pool, AFewBadFlowsDoNotGetAGoodOneMarkedForOneMiss) {
    Alike valves(100, 0.99);
    constexpr std::size_t bad = 3;
    for (std::size_t step = 1; step < 300; ++step) {
        for (std::size_t flow = 0; flow < 100; ++flow) {
            const int before = valves.marks;
            valves.send(flow, Instant{step * 250ms}, flow < bad ? step % 25 != 0 : step != 200 + flow);
            ASSERT_TRUE(flow < bad || valves.marks == before) << step;
        }
    }
}

// Before that, sparing them would break `overpromised` if an alarm and an outage took the unlucky ones.
TEST(Pool, FlowsWellAboveQAreLeftAloneFromTheirFortiethMessage) {
    Alike sensors(100, 0.95);
    std::vector<MissTest> tests(100, MissTest(0.95));
    Random random(1);
    for (Instant now; now < Instant{300s}; now += 1s) {
        for (std::size_t flow = 0; flow < 100; ++flow) {
            const bool lost = random.chance(0.02);
            const int before = sensors.marks;
            sensors.send(flow, now, !lost);
            lost ? tests[flow].missed(now, 1) : tests[flow].on_time();
            ASSERT_FALSE(tests[flow].failed());
            ASSERT_TRUE(now < Instant{39s} || sensors.marks == before) << to_seconds(now - Instant{});
        }
    }
    EXPECT_LE(sensors.marks, 50) << "of some 80 misses before then";
}

TEST(Pool, FlowsInAnAlarmShareOneBalanceAndKeepQTogether) {
    for (const double loss : {0.01, 0.04, 0.07}) {
        Alike sensors(100, 0.95);
        for (Ledger& ledger : sensors.ledgers) ledger.on_alarm();
        Random random(1);
        int first_marks = 0;
        for (int step = 0; step < 400; ++step) {
            if (step == 30) first_marks = sensors.marks;
            Tally all;
            for (std::size_t flow = 0; flow < 100; ++flow) {
                sensors.send(flow, Instant{step * 50ms}, !random.chance(flow < 10 ? 0.07 : loss));
                all.messages += sensors.ledgers[flow].tally().messages;
                all.misses += sensors.ledgers[flow].tally().misses;
                ASSERT_FALSE(sensors.ledgers[flow].beyond_chance(0));
            }
            ASSERT_TRUE(step < 10 || all.within(0.05)) << loss << " " << step;
        }
        if (loss == 0.01) {
            EXPECT_EQ(sensors.marks, first_marks) << "the rest pay for ten unlucky ones";
        }
    }
}

TEST(Pool, LeavesEveryPartOfItsClassAtQThoughAnOutageShouldFollow) {
    for (const double loss : {0.01, 0.04, 0.06, 0.2}) {
        Alike sensors(100, 0.95);
        Random random(1);
        for (int step = 0; step < 150; ++step) {
            for (std::size_t flow = 0; flow < 100; ++flow)
                sensors.send(flow, Instant{step * 1s}, !random.chance(flow % 3 == 0 ? loss : 0.01));
            // Every flow has had about as many messages, so the worst part is of those with the lowest balances.
            std::vector<double> balances;
            for (const Ledger& ledger : sensors.ledgers)
                balances.push_back(0.05 * static_cast<double>(ledger.tally().messages) -
                                   static_cast<double>(ledger.tally().misses));
            std::ranges::sort(balances);
            const int fewest = (2000 + step + 100) / (step + 1 + 100);
            ASSERT_GE(std::accumulate(balances.begin(), balances.begin() + fewest, 0.0), -1e-9) << loss << " " << step;
        }
    }
}

TEST(Ledger, OnlyAMinuteUnderAPromiseWipesOutARelapse) {
    Ledger ledger;
    ledger.reset(0.95);
    Instant now;
    const auto trial_after = [&](Duration out, Duration in) {
        ledger.admitted(now += out, 0);
        ledger.on_time(now += in);
        ledger.marked(now, now, Ledger::Mark::trouble);
        return ledger.trial();
    };
    EXPECT_EQ(trial_after(4s, 100s), 1s);
    EXPECT_EQ(trial_after(200s, 10s), 8s);
    EXPECT_EQ(trial_after(200s, 10s), 16s);
    EXPECT_EQ(trial_after(20s, 60s), 1s);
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

TEST(Ledger, ForgivesARelapseOnlyAfterAMinuteBackHoweverLongTheFlowWasOut) {
    Ledger ledger;
    ledger.reset(0.9);
    for (const Duration at : {10s, 20s}) ledger.marked(Instant{at}, Instant{at}, Ledger::Mark::trouble);
    ledger.admitted(Instant{200s}, 0);
    for (const Duration at : {200s, 259s}) ledger.on_time(Instant{at});
    EXPECT_GT(ledger.standing_trial(), 0s);
    ledger.on_time(Instant{260s});
    EXPECT_EQ(ledger.standing_trial(), 0s);
}

}  // namespace
}  // namespace punctual::control
