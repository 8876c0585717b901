#include "punctual/mesh/admission/shedding.hpp"

#include <gtest/gtest.h>

#include <set>

#include "mesh/fakes.hpp"
#include "punctual/mesh/admission/home.hpp"

namespace punctual::mesh {
namespace {

FlowSpec flow_of(std::uint8_t priority, int id = 1) {
    FlowSpec flow = sensor_flow;
    flow.priority = priority;
    flow.id = static_cast<FlowId>(id);
    return flow;
}

/// Three minutes of one flow, on a path that is overloaded from the first minute on.
struct Story {
    FlowSpec flow = flow_of(2);
    Duration pace = 50ms;
    Duration bound = 100ms;
    double waste_before = 0.02;
    double overload_waste = 1.3;
    Duration overload_lasts = 20s;
    double waste_after = 0.02;
    Duration alarm_lasts = 20s;
    bool away = false;
    Duration better_path_at = 1h;
};

/// From the start of the overload.
struct Spell {
    std::optional<Duration> left;
    std::optional<Duration> last_out;
    bool operator==(const Spell&) const = default;
};

Spell play(const Story& story) {
    Congestion path;
    Shedding shedding;
    Spell spell;
    for (Duration at = -60s; at < 120s; at += 50ms) {
        const Instant now = start + 60s + at;
        if (at >= 0s && at < story.alarm_lasts) path.on_alarm(now);
        if (at == story.better_path_at) {
            path.forget();
            shedding.on_better_path(now);
        }
        const double since = at < story.overload_lasts ? story.overload_waste : story.waste_after;
        path.observe(now, at < 0s ? story.waste_before : since, false);
        if (!shedding.is_shed(now, {story.flow, story.pace, false, story.bound, path, story.away, story.away}))
            continue;
        spell = {spell.left.value_or(at), at};
    }
    return spell;
}

TEST(Shedding, NoPriorityGivesWayOnANearlyIdlePath) {
    for (const std::uint8_t priority : {0, 1, 2, 3, 20, 255})
        EXPECT_EQ(play({.flow = flow_of(priority), .overload_waste = 0.02}), Spell{}) << +priority;
}

TEST(Shedding, AllButPriorityZeroGiveWayToAGrossOverload) {
    EXPECT_EQ(play({.flow = flow_of(0), .overload_waste = 10}), Spell{});
    for (const std::uint8_t priority : {1, 2, 3, 255}) {
        const Spell spell = play({.flow = flow_of(priority), .overload_waste = 10});
        EXPECT_LT(spell.left.value(), 2s) << +priority;
        EXPECT_GT(spell.last_out.value(), 20s) << +priority;
    }
}

TEST(Shedding, ALoopsFlowsLeaveAndReturnTogetherAndLoopsOneByOne) {
    std::set<Duration> departures;
    for (std::uint16_t loop = 1; loop <= 5; ++loop) {
        Story story{.flow = flow_of(1)};
        story.flow.loop = loop;
        const Spell spell = play(story);
        departures.insert(spell.left.value());
        for (const int id : {11, 12, 500}) {
            story.flow.id = static_cast<FlowId>(id);
            story.pace *= 3;
            EXPECT_EQ(play(story), spell);
        }
    }
    EXPECT_EQ(departures.size(), 5U);
}

TEST(Shedding, EveryFlowReturnsSoonAfterAnAlarmThoughThePathStaysBusierThanBefore) {
    for (int id = 0; id < 50; ++id) {
        const Spell spell = play({.flow = flow_of(3, id), .waste_after = 0.5});
        EXPECT_GE(spell.left.value(), 0s) << id;
        EXPECT_LT(spell.last_out.value(), 20s + 31s) << id;
    }
}

TEST(Shedding, TheLowestPriorityStaysOutOfABusyPathWhileTheAlarmLasts) {
    const Story story{.flow = flow_of(3), .pace = 1s, .waste_after = 0.3, .alarm_lasts = 80s};
    EXPECT_GT(play(story).last_out.value(), 80s);
}

TEST(Shedding, LightFlowsOutlastAPeakThatShedsFastOnes) {
    int fast_shed = 0;
    for (int id = 0; id < 50; ++id) {
        Story story{.flow = flow_of(2, id), .overload_waste = 2, .overload_lasts = 350ms};
        fast_shed += play(story).left ? 1 : 0;
        story.pace = 1s;
        EXPECT_EQ(play(story), Spell{}) << id;
    }
    EXPECT_GT(fast_shed, 10);
}

TEST(Shedding, WithoutAnAlarmOnlyALastingOverloadShedsFlows) {
    for (int id = 0; id < 50; ++id) {
        Story story{.flow = flow_of(2, id), .overload_waste = 1.6, .overload_lasts = 2s, .alarm_lasts = 0s};
        EXPECT_EQ(play(story), Spell{}) << id;
        story.overload_lasts = 20s;
        EXPECT_LT(play(story).left.value(), 6s) << id;
    }
}

TEST(Shedding, OnlyALostGatewaysLightFlowsAreSpared) {
    EXPECT_EQ(play({.flow = flow_of(3), .pace = 1s, .away = true}), Spell{});
    EXPECT_TRUE(play({.flow = flow_of(3), .pace = 50ms, .away = true}).left);
    EXPECT_TRUE(play({.flow = flow_of(3), .pace = 1s, .overload_waste = 2.5, .away = true}).left);
}

TEST(Shedding, ALostGatewaysFastFlowsStayIfTheyHaveTimeToSpare) {
    const Duration deadline = sensor_flow.deadline;
    EXPECT_EQ(play({.bound = deadline / 2, .overload_waste = 1.12, .away = true}), Spell{});
    EXPECT_TRUE(play({.bound = deadline / 2, .overload_waste = 1.12}).left);
    EXPECT_TRUE(play({.bound = deadline * 5 / 4, .overload_waste = 0.45, .away = true}).left);
    EXPECT_EQ(play({.bound = deadline * 5 / 4, .overload_waste = 0.45}), Spell{});
}

TEST(Shedding, FlowsTakeABetterPathOneByOneThoughTheAlarmGoesOn) {
    std::set<Duration> returns;
    for (int id = 0; id < 20; ++id) {
        const Story story{.flow = flow_of(2, id), .waste_after = 0.4, .alarm_lasts = 2min, .better_path_at = 20s};
        returns.insert(play(story).last_out.value());
    }
    EXPECT_GT(*returns.begin(), 21s);
    EXPECT_LT(*returns.rbegin(), 28s);
    EXPECT_GT(returns.size(), 15U);
}

TEST(Home, ANodeIsEvacuatedOnlyFromADeathUntilItIsHomeAgain) {
    Home home;
    Instant now = start;
    const auto evacuated_after = [&](Duration time, std::uint8_t gateway, int hops) {
        for (const Instant until = now + time; now < until; now += 100ms) home.follow(now, gateway, hops);
        return home.is_evacuated();
    };
    EXPECT_FALSE(evacuated_after(60s, 1, 3));
    home.on_death();
    EXPECT_TRUE(evacuated_after(60s, 2, 9));
    EXPECT_FALSE(evacuated_after(20s, 1, 3));
    EXPECT_FALSE(evacuated_after(5s, 2, 9));
    EXPECT_TRUE(home.is_away());
}

TEST(Home, ANodeIsAwayOnlyOnALongerPathToAnotherGatewayAndNotForEver) {
    Home home;
    Instant now = start;
    const auto stay = [&](std::uint8_t gateway, int hops, Duration time) {
        int shorter = 0;
        for (const Instant until = now + time; now < until; now += 500ms)
            shorter += home.follow(now, gateway, hops) ? 1 : 0;
        return std::pair(home.is_away(), shorter);
    };
    EXPECT_EQ(stay(1, 3, 1min), std::pair(false, 0));
    EXPECT_EQ(stay(1, 4, 2s), std::pair(false, 0));
    EXPECT_EQ(stay(1, 7, 1s), std::pair(false, 0));
    EXPECT_EQ(stay(2, 3, 10s), std::pair(false, 0));
    EXPECT_EQ(stay(3, 3, 1s), std::pair(false, 0));
    EXPECT_EQ(stay(3, 9, 1min), std::pair(true, 0));
    EXPECT_EQ(stay(4, 3, 10s), std::pair(false, 1));
    EXPECT_EQ(stay(3, 9, 20min), std::pair(false, 0));
}

}  // namespace
}  // namespace punctual::mesh
