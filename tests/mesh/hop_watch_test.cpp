#include "punctual/mesh/link/hop_watch.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "mesh/fakes.hpp"
#include "punctual/core/random.hpp"
#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

using enum HopWatch::Outcome;
constexpr FlowId valve{3};

class Watching : public testing::Test {
protected:
    /// Lets it probe as it likes, and returns how often it did.
    int probe_for(Duration time, const std::function<void(HopWatch::Hop)>& answer) {
        int probes = 0;
        const Instant end = now + time;
        for (; watch.probe_due(now) < end; ++probes) {
            now = watch.probe_due(now);
            answer(watch.take_probe(now));
        }
        now = end;
        return probes;
    }

    int probe_for(Duration time, HopWatch::Outcome outcome) {
        return probe_for(time, [&](HopWatch::Hop hop) { watch.on_probe(now, hop, outcome); });
    }

    void lose_message(HopWatch::Hop hop = {}) {
        for (int i = 0; i < 8; ++i) watch.on_try(now += 4ms, hop, unanswered);
        watch.on_loss({.kind = hop ? Kind::command : Kind::reading, .flow = hop.value_or(FlowId{})});
    }

    [[nodiscard]] std::optional<Address> warning(FlowId flow = {}) const {
        Message message{.flow = flow};
        watch.stamp(now, message);
        return message.weak_hop;
    }

    /// Of many nodes that each get one damaged frame, the share that warn in time.
    double warn_of_damage(double share) {
        constexpr int nodes = 1000;
        int warned = 0;
        for (int node = 0; node < nodes; ++node) {
            watch = HopWatch(now, device_address);
            watch.on_tag(now, false);
            probe_for(timing::time_to_warn, [&](HopWatch::Hop) { watch.on_tag(now, !random.chance(share)); });
            warned += warning() ? 1 : 0;
        }
        return 1.0 * warned / nodes;
    }

    Instant now = start;
    Random random{1};
    HopWatch watch{now, device_address};
};

TEST_F(Watching, AHopThatWorksAgainAfterALossIsClearedByAFewProbes) {
    lose_message();
    EXPECT_LE(probe_for(1min, arrived), 10);
    EXPECT_FALSE(warning());
}

TEST_F(Watching, OneThatFailsOrStaysFaintWarnsInTimeAndUntilItIsGoodAgain) {
    for (const HopWatch::Outcome outcome : {unanswered, barely_arrived}) {
        lose_message();
        probe_for(outcome == unanswered ? timing::time_to_warn : 1200ms, outcome);
        EXPECT_EQ(warning(), device_address);
        EXPECT_LT(probe_for(1min, outcome), 6 * 60);
        EXPECT_EQ(warning(), device_address);
        probe_for(30s, arrived);
        EXPECT_FALSE(warning());
    }
}

TEST_F(Watching, DamageToAQuarterOfItsFramesIsToldFromDamageToAFiftieth) {
    EXPECT_GE(warn_of_damage(0.25), 0.97);
    EXPECT_LE(warn_of_damage(0.02), 0.05);
}

TEST_F(Watching, ACrowdGetsNoProbes) {
    for (int i = 0; i < 100; ++i) watch.on_try(now += 4ms, {}, i % 2 == 0 ? channel_busy : arrived);
    lose_message();
    EXPECT_EQ(probe_for(1s, unanswered), 0);
}

TEST_F(Watching, ABadWayDownConcernsOnlyItsOwnValve) {
    lose_message(valve);
    probe_for(timing::time_to_warn, [&](HopWatch::Hop hop) {
        EXPECT_EQ(hop, valve);
        watch.on_probe(now, hop, unanswered);
    });
    EXPECT_EQ(warning(valve), device_address);
    EXPECT_FALSE(warning(FlowId{4}));
    now += 2s;
    EXPECT_FALSE(warning(valve));
}

TEST_F(Watching, AValveSendsItsCommandsWarningBackUpForAWhile) {
    watch.on_delivery(now, {.kind = Kind::command, .weak_hop = Address{77}, .flow = valve});
    EXPECT_EQ(warning(valve), Address{77});
    EXPECT_FALSE(warning());
    now += 2s;
    EXPECT_FALSE(warning(valve));
}

}  // namespace
}  // namespace punctual::mesh
