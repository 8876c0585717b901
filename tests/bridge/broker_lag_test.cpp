#include "punctual/bridge/broker_lag.hpp"
#include "support/known_issue.hpp"

#include <gtest/gtest.h>

namespace punctual::bridge {
namespace {

class Probes : public testing::Test {
protected:
    /// Returns whether the broker counted as stalled just before it answered.
    bool stalls_with(Duration round_trip) {
        lag.on_probe(++id, now);
        now += round_trip;
        const bool stalled = lag.stalled(now);
        lag.on_answer(id, now);
        return stalled;
    }

    BrokerLag lag;
    net::MachineTime now;
    int id = 0;
};

TEST_F(Probes, OnARouteThatHasBecomeLongerSoonCountAsPromptAgain) {
    EXPECT_FALSE(stalls_with(1ms));
    EXPECT_TRUE(stalls_with(400ms));
    for (int i = 0; i < 5; ++i) stalls_with(400ms);
    EXPECT_FALSE(stalls_with(400ms));
    EXPECT_TRUE(stalls_with(700ms));
    EXPECT_FALSE(stalls_with(1ms));
    EXPECT_TRUE(stalls_with(400ms));
}

TEST_F(Probes, OfABrokerWhoseBacklogDroppingKeepsShortNeverRaiseTheAllowance) {
    EXPECT_FALSE(stalls_with(1ms));
    for (int i = 0; i < 100; ++i) {
        EXPECT_FALSE(stalls_with(240ms));
        EXPECT_TRUE(stalls_with(270ms));
    }
}

TEST_F(Probes, KnownIssueOnARouteThatHasBecomeAQuarterSecondLongerKeepCountingAsStalled) {
    EXPECT_FALSE(stalls_with(1ms));
    bool stalled = false;
    for (int i = 0; i < 1000; ++i) {
        stalls_with(248ms);
        stalled = stalls_with(254ms);
    }
    expect_known_issue(stalled, {.right = false, .at_worst = true});
}

}  // namespace
}  // namespace punctual::bridge
