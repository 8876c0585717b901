#include "punctual/controller/promise/warnings.hpp"

#include <gtest/gtest.h>

namespace punctual::control {
namespace {

constexpr Address relay{5};

class Warned : public testing::Test {
protected:
    bool at_bad_hop() { return at_bad_hop(now); }
    bool at_bad_hop(Instant unsettled_from) {
        Lookout lookout(now);
        return warnings.at_bad_hop(lookout, unsettled_from, 0us);
    }
    bool unexplained() {
        Lookout lookout(now);
        return warnings.unexplained(lookout, 0us);
    }
    void miss(bool promised = true) { warnings.on_misses(now, now, 1, promised); }
    void warn_for(Duration time) {
        for (const Instant end = now + time; now < end;) warnings.on_warning(now += 250ms, relay);
    }

    Instant now{100s};
    Warnings warnings;
};

TEST_F(Warned, NeitherAWarningNorAMissIsEnoughAlone) {
    miss();
    EXPECT_FALSE(at_bad_hop());
    now += 5s;
    warn_for(1min);
    EXPECT_FALSE(at_bad_hop());
    EXPECT_FALSE(warnings.culprit());
}

TEST_F(Warned, BothTogetherNameTheNodeUntilTheWarningsStop) {
    miss();
    now += 1s;
    warn_for(10s);
    EXPECT_TRUE(at_bad_hop());
    EXPECT_EQ(warnings.culprit(), relay);
    now += 2s;
    EXPECT_FALSE(at_bad_hop());
}

TEST_F(Warned, WhatWasSentBeforeTheFirstPathSaysNothingOfAHop) {
    const Instant sent = now;
    miss();
    warnings.await_path(now += 300ms);
    warnings.on_misses(sent, sent, 1, false);
    warn_for(1s);
    EXPECT_FALSE(at_bad_hop());
    miss();
    EXPECT_TRUE(at_bad_hop());
}

TEST_F(Warned, AFlowThatStopsMissingReturnsThoughTheHopStillWarns) {
    warn_for(10s);
    miss();
    EXPECT_TRUE(at_bad_hop());
    warn_for(31s);
    EXPECT_FALSE(at_bad_hop());
}

TEST_F(Warned, AFastFlowNeedsTwoMissesInTwoSecondsAndReturnsWhenTheyThinOut) {
    warnings.set_terms(120ms, 50ms);
    const auto misses_every = [&](Duration gap, int count) {
        for (int i = 0; i < count; ++i) {
            warn_for(gap);
            miss();
        }
        return at_bad_hop();
    };
    EXPECT_FALSE(misses_every(2250ms, 10));
    EXPECT_TRUE(misses_every(500ms, 1));
    EXPECT_FALSE(misses_every(2250ms, 1));
}

TEST_F(Warned, AFastFlowThatHasGoneOnMissingDoesNotReturnInALullWhileTheHopWarns) {
    warnings.set_terms(120ms, 50ms);
    for (int i = 0; i < 20; ++i) {
        warn_for(250ms);
        miss();
    }
    warn_for(9s);
    EXPECT_TRUE(at_bad_hop());
    warn_for(2s);
    EXPECT_FALSE(at_bad_hop());
}

TEST_F(Warned, AWarningIsEnoughForAFlowWithTimeForFewTries) {
    warnings.set_terms(30ms, 1s);
    warn_for(250ms);
    EXPECT_TRUE(at_bad_hop());
}

TEST_F(Warned, AMessageThatMayHaveMissedCountsWhenItsMarkWouldBeDue) {
    const Instant sent = now;
    warn_for(1750ms);
    EXPECT_FALSE(at_bad_hop(sent));
    warn_for(250ms);
    EXPECT_TRUE(at_bad_hop(sent));
}

TEST_F(Warned, OnlyNewsThatAHopCouldHaveWarnedOnExplainsAMiss) {
    miss();
    warnings.on_news(now + 500ms);
    now += 1900ms;
    EXPECT_FALSE(unexplained());
    now += 100ms;
    EXPECT_TRUE(unexplained());
    warnings.on_news(now - 1s);
    EXPECT_FALSE(unexplained());
    miss(false);
    now += 1min;
    EXPECT_FALSE(unexplained());
}

}  // namespace
}  // namespace punctual::control
