#include "punctual/controller/miss_rate.hpp"

#include <gtest/gtest.h>

#include "punctual/controller/promise/miss_window.hpp"
#include "punctual/core/random.hpp"

namespace punctual::control {
namespace {

std::vector<MissRate> hundred_flows(FlowClass& alike, double q) {
    std::vector<MissRate> flows(100);
    for (MissRate& flow : flows) {
        flow.reset(q);
        flow.join(alike);
    }
    return flows;
}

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

/// Runs 100 flows of q = 0.95 that miss at this rate. Returns their marks, and their tally.
std::pair<int, Tally> run_class(double loss) {
    FlowClass alike{.may_split = true};
    std::vector<MissRate> flows = hundred_flows(alike, 0.95);
    Random random(1);
    int marks = 0;
    for (Instant now; now < Instant{300s}; now += 1s) {
        for (MissRate& flow : flows) {
            if (random.chance(loss)) {
                flow.missed(now, 1);
            } else {
                flow.on_time();
            }
            if (!flow.too_high()) continue;
            flow.marked(now - 2s);
            ++marks;
        }
    }
    return {marks, alike.all};
}

TEST(MissRate, FlowsThatAreEachALittleUnderQAreMarkedBeforeTheirClassIs) {
    const auto [marks, tally] = run_class(0.07);
    EXPECT_GT(marks, 0);
    EXPECT_LE(tally.misses, 0.05 * tally.messages);
}

TEST(MissRate, AFewBadFlowsCannotHideInAGoodClassThatAnAlarmMaySplit) {
    FlowClass alike{.may_split = true};
    std::vector<MissRate> flows = hundred_flows(alike, 0.95);
    constexpr std::size_t bad = 10;
    for (int second = 0; second < 300; ++second) {
        const Instant now{second * 1s};
        for (std::size_t i = 0; i < flows.size(); ++i) {
            i < bad&& second % 15 == 14 ? flows[i].missed(now, 1) : flows[i].on_time();
            if (flows[i].too_high()) flows[i].marked(now - 2s);
        }
    }
    Tally part;
    for (std::size_t i = 0; i < bad; ++i) {
        part.messages += flows[i].tally().messages;
        part.misses += flows[i].tally().misses;
    }
    EXPECT_GE(part.messages, 2000);
    EXPECT_LE(part.misses, 0.05 * part.messages);
}

TEST(MissRate, AFewBadFlowsDoNotGetAGoodOneMarkedForOneMiss) {
    FlowClass alike{.may_split = true};
    std::vector<MissRate> flows = hundred_flows(alike, 0.99);
    constexpr std::size_t bad = 3;
    for (std::size_t step = 1; step < 300; ++step) {
        const Instant now{static_cast<int>(step) * 250ms};
        for (std::size_t i = 0; i < flows.size(); ++i) {
            (i < bad ? step % 25 == 0 : step == 200 + i) ? flows[i].missed(now, 1) : flows[i].on_time();
            if (!flows[i].too_high()) continue;
            EXPECT_LT(i, bad);
            flows[i].marked(now - 2s);
        }
    }
}

TEST(MissRate, FlowsWellAboveQAreLeftAlone) { EXPECT_EQ(run_class(0.02).first, 0); }

}  // namespace
}  // namespace punctual::control
