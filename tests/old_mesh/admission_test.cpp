#include <gtest/gtest.h>

#include <map>
#include <set>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/admission/gate.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Duration step = 50ms;

/// Sources that each send a reading every step, behind a relay that can carry only so many, and whose word takes half a
/// second to reach them.
struct Neck : testing::Test {
    struct Sender {
        FlowSpec flow;
        bool spare = false;
        Gate gate;
        bool shed = false;
        int times_shed = 0;
    };

    void add(int count, std::uint8_t priority, std::uint16_t loop = 0, bool spare = false) {
        for (int added = 0; added < count; ++added) {
            FlowSpec flow = sensor_flow;
            flow.id = static_cast<FlowId>(senders.size());
            flow.priority = priority;
            flow.loop = loop;
            senders.push_back({flow, spare});
        }
    }

    void run(Duration time, std::size_t capacity) {
        offered = late = 0;
        for (const Instant end = now + time; now < end; now += step) {
            std::size_t sent = 0;
            for (Sender& sender : senders) {
                RouterState unused{};
                sender.gate.advertise(now, &heard, unused);
                const bool shed = sender.gate.is_shed(now, sender.flow, {step, sender.spare});
                if (!std::exchange(sender.shed, shed) && shed) ++sender.times_shed;
                if (shed || sender.spare) continue;
                relay.on_message(now, {.priority = sender.flow.priority, .flow = sender.flow.id});
                ++sent;
            }
            offered += sent;
            late += sent - std::min(sent, capacity);
            relay.on_late({sent - std::min(sent, capacity)});
            gateway.heard_at = now;
            relay.advertise(now, &gateway, words[now + 500ms]);
            heard.advert.state = words[now];
            heard.heard_at = now;
        }
    }

    [[nodiscard]] std::ptrdiff_t carried(std::uint8_t priority) const {
        return std::ranges::count_if(senders,
                                     [&](const Sender& one) { return !one.shed && one.flow.priority == priority; });
    }

    Instant now = start;
    std::vector<Sender> senders;
    Gate relay;
    Neighbour gateway;
    Neighbour heard;
    std::map<Instant, RouterState> words;
    std::size_t offered = 0;
    std::size_t late = 0;
};

TEST_F(Neck, NothingIsShedWhereTheAirSuffices) {
    add(30, 3);
    add(10, 3, 0, true);
    run(60s, 30);
    for (const Sender& sender : senders) EXPECT_EQ(sender.times_shed, 0);
}

TEST_F(Neck, ItCarriesNearlyAllThatItCanOfAnyPriorityWithFewLate) {
    for (std::uint8_t priority = 0; priority <= lowest_priority; ++priority) {
        for (const std::size_t capacity : {15, 30, 45}) {
            SCOPED_TRACE(testing::Message() << "priority " << int{priority} << ", capacity " << capacity);
            senders.clear();
            add(60, priority);
            run(15s, capacity);
            run(60s, capacity);
            EXPECT_GT(offered - late, 0.8 * static_cast<double>(capacity * (60s / step)));
            EXPECT_LT(late, 0.05 * static_cast<double>(offered));
        }
    }
}

TEST_F(Neck, SpareFlowsGiveWayFirstAndThenLowerPriorities) {
    add(5, 0, 0, true);
    add(10, 1);
    add(40, 2);
    add(10, 3);
    run(30s, 30);
    EXPECT_EQ(carried(0), 0);
    EXPECT_EQ(carried(3), 0);
    EXPECT_GT(carried(2), 10);
    for (const Sender& sender : senders) EXPECT_TRUE(sender.flow.priority != 1 || sender.times_shed == 0);
}

TEST_F(Neck, PriorityZeroOutlastsAGrossOverloadOfAnyOtherPriority) {
    add(10, 0);
    for (const std::uint8_t priority : {1, 2, 3, 20, 255}) add(20, priority);
    run(2s, 12);
    for (const std::uint8_t priority : {3, 20, 255}) EXPECT_EQ(carried(priority), 0) << +priority;
    run(30s, 12);
    for (const std::uint8_t priority : {2, 3, 20, 255}) EXPECT_EQ(carried(priority), 0) << +priority;
    for (const Sender& sender : senders) EXPECT_TRUE(sender.flow.priority != 0 || sender.times_shed == 0);
}

TEST_F(Neck, FlowsReturnOneByOneWhenThereIsRoomAgain) {
    add(20, 2);
    run(10s, 2);
    std::set<std::ptrdiff_t> counts;
    for (int look = 0; look < 400; ++look) {
        run(step, 20);
        counts.insert(carried(2));
    }
    EXPECT_EQ(carried(2), 20);
    EXPECT_GT(counts.size(), 15);
}

TEST_F(Neck, LoopsLeaveAndReturnAsWholes) {
    for (std::uint16_t loop = 1; loop <= 12; ++loop) add(4, 1, loop);
    std::set<std::ptrdiff_t> counts;
    for (int look = 0; look < 100; ++look) {
        run(300ms, 24);
        for (std::size_t one = 0; one < senders.size(); ++one) ASSERT_EQ(senders[one].shed, senders[one / 4 * 4].shed);
        counts.insert(carried(1));
    }
    EXPECT_GE(counts.size(), 4);
}

TEST_F(Neck, EveryFlowIsBackSoonAfterTheWorstOverload) {
    add(20, 0);
    add(20, 3);
    run(60s, 2);
    EXPECT_LT(carried(0), 6);
    run(17s, 40);
    EXPECT_EQ(carried(0) + carried(3), 40);
}

TEST_F(Neck, ALoneFlowIsNotShedForWhatItsLinkLoses) {
    add(1, 3);
    run(30s, 0);
    EXPECT_EQ(senders.front().times_shed, 0);
}

TEST_F(Neck, WhatExpiredWhileThereWasNoWayShedsNothing) {
    add(20, 3);
    run(5s, 20);
    now += 2s;
    relay.on_late({800});
    run(5s, 20);
    for (const Sender& sender : senders) EXPECT_EQ(sender.times_shed, 0);
}

TEST(Shedding, AHarmlessFlowIsBackInASecondHoweverOftenItIsShed) {
    Shedding shedding;
    for (Instant now{100s}; now < Instant{130s}; now += 3s) {
        EXPECT_TRUE(shedding.is_shed(now, FlowId{1}, 10, 20, true));
        EXPECT_FALSE(shedding.is_shed(now + 1s, FlowId{1}, 10, 0, true));
    }
}

TEST(Shedding, AFlowThatIsShedAgainStaysOutForLonger) {
    Shedding shedding;
    Instant now = start;
    for (const Duration out : {1s, 2s, 4s, 8s, 16s, 16s}) {
        EXPECT_TRUE(shedding.is_shed(now, sensor_flow.id, 100, 101));
        EXPECT_TRUE(shedding.is_shed(now + out - 1ms, sensor_flow.id, 100, 0));
        EXPECT_TRUE(shedding.is_shed(now += out, sensor_flow.id, 100, 99));
        EXPECT_FALSE(shedding.is_shed(now, sensor_flow.id, 100, 80));
    }
}

TEST(Gate, LateSpareReadingsShedOnlySpareFlows) {
    Gate relay;
    Neighbour parent;
    Instant now = start;
    for (; now < start + 10s; now += step) {
        for (int flow = 0; flow < 10; ++flow)
            relay.on_message(now, {.kind = Kind::spare_reading, .flow = static_cast<FlowId>(flow)});
        relay.on_late({.spare = 5});
        RouterState state{};
        relay.advertise(now, &parent, state);
    }
    FlowSpec flow = sensor_flow;
    flow.priority = lowest_priority;
    EXPECT_FALSE(relay.is_shed(now, flow, {step, false}));
    EXPECT_FALSE(relay.is_shed(now, flow, {100ms, true})) << "it is too light to matter";
    EXPECT_TRUE(relay.is_shed(now, flow, {step, true}));
}

/// A relay of ten readings of `priority` and three `others` in each step, and one of the ten is late.
Gate relay_after_lateness(std::uint8_t priority, const Message& others) {
    Gate relay;
    Neighbour parent{.link = LinkEstimate(start, 30)};
    for (int steps = 0; steps < 60; ++steps) {
        const Instant now = start + steps * step;
        for (int flow = 0; flow < 13; ++flow) {
            Message message = flow < 10 ? Message{.priority = priority} : others;
            message.flow = static_cast<FlowId>(flow);
            message.expires = now;
            relay.on_message(now, message);
        }
        relay.on_late({.promised = 1});
        RouterState state{};
        relay.advertise(now, &parent, state);
    }
    return relay;
}

/// Of a hundred flows.
int shed_by(Gate& relay, std::uint8_t priority) {
    int shed = 0;
    for (std::uint16_t id = 0; id < 100; ++id) {
        const FlowSpec flow{.id = static_cast<FlowId>(100 * priority + id), .period = step, .priority = priority};
        shed += relay.is_shed(start + 3s, flow, {step}) ? 1 : 0;
    }
    return shed;
}

TEST(Gate, ShedsNoPromiseWhileSpareReadingsStillCome) {
    Gate relay = relay_after_lateness(0, {.kind = Kind::spare_reading});
    EXPECT_TRUE(relay.is_shed(start + 3s, {.id = FlowId{999}, .period = step}, {step, true}));
    EXPECT_EQ(shed_by(relay, 0), 0);
    EXPECT_EQ(shed_by(relay, 2), 0);
}

/// For 3 s, so many `flows` send in each step, and a message of this priority is late. The parent has this `level`.
Gate node_after_lateness(int flows, std::uint8_t late_priority, std::uint8_t level) {
    Gate node;
    Neighbour parent{.link = LinkEstimate(start, 30)};
    parent.advert.state[2] = level;
    for (Instant now = start; now < start + 3s; now += step) {
        for (int flow = 0; flow < flows; ++flow)
            node.on_message(now, {.priority = late_priority, .flow = static_cast<FlowId>(flow), .expires = now});
        node.on_late({.promised = static_cast<std::size_t>(flows), .priority = late_priority});
        parent.heard_at = now;
        RouterState state{};
        node.advertise(now, &parent, state);
    }
    return node;
}

TEST(Gate, ShedsNoFlowThatRanksAboveTheLateMessages) {
    Gate relay = node_after_lateness(10, 2, 0);
    EXPECT_GT(shed_by(relay, 2), 90);
    EXPECT_EQ(shed_by(relay, 1), 0);
    EXPECT_EQ(shed_by(relay, 0), 0);
}

/// For 3 s, a relay with room in its appointments has one message in ten late, of this priority.
Gate appointed_relay_after_lateness(std::uint8_t late_priority) {
    Gate relay;
    relay.set_outlet({.capacity = 10}, false);
    const Neighbour parent{.link = LinkEstimate(start, 30)};
    for (Instant now = start; now < start + 3s; now += step) {
        for (std::uint16_t flow = 0; flow < 20; ++flow) {
            const std::uint8_t priority = flow == 0 ? 3 : 2;
            relay.on_message(now, {.priority = priority, .flow = FlowId{flow}, .expires = now});
        }
        relay.on_late({.promised = 2, .priority = late_priority});
        RouterState state{};
        relay.advertise(now, &parent, state);
    }
    return relay;
}

TEST(Gate, WithAppointmentsShedsPriority3ForTheLatenessThatGetsAHigherOneMarked) {
    Gate relay = appointed_relay_after_lateness(2);
    EXPECT_GT(shed_by(relay, 3), 30);
    EXPECT_EQ(shed_by(relay, 2), 0);
    Gate faded = appointed_relay_after_lateness(3);
    EXPECT_EQ(shed_by(faded, 3), 0);
}

TEST(Gate, AGatewayShedsNoFlowThatRanksAboveItsLateCommands) {
    Gate gateway;
    for (Instant now = start; now < start + 3s; now += step) {
        for (std::uint16_t flow = 0; flow < 10; ++flow)
            gateway.on_message(now, {.kind = Kind::command, .priority = 2, .flow = FlowId{flow}});
        gateway.on_late({.promised = 10, .priority = 2});
        RouterState state{};
        gateway.advertise(now, nullptr, state);
    }
    EXPECT_GT(shed_by(gateway, 2), 50);
    EXPECT_EQ(shed_by(gateway, 1), 0);
}

TEST(Gate, ALoneFlowThatIsLateStaysWhileItsParentShedsOnlyLowerOnes) {
    Gate behind_lower = node_after_lateness(1, 1, 60);
    EXPECT_EQ(shed_by(behind_lower, 1), 0);
    Gate behind_equals = node_after_lateness(1, 1, 145);
    EXPECT_GT(shed_by(behind_equals, 1), 50);
}

TEST(Gate, ADeviceThatMostlyWaitsForTheAirShedsAlthoughLittleIsLateThere) {
    for (const auto& [wasted, sheds] : {std::pair(step / 10, false), std::pair(step / 2, true)}) {
        Gate device;
        device.heed_jams();
        device.on_late({1});
        Neighbour parent;
        Instant now = start;
        for (; now < start + 3s; now += step) {
            device.on_sent(now, step / 5);
            device.on_wasted(now, wasted);
            RouterState state{};
            device.advertise(now, &parent, state);
        }
        EXPECT_EQ(device.is_shed(now, sensor_flow, {step}), sheds);
    }
}

TEST(Gate, AGatewayHoldsBackSomeValvesWhenTheirCommandsDoNotFit) {
    Gate gateway;
    Instant now = start;
    std::vector<FlowSpec> valves(40, valve_flow);
    for (std::size_t one = 0; one < valves.size(); ++one) valves[one].id = static_cast<FlowId>(one);
    EXPECT_TRUE(gateway.has_room(valve_flow.id));
    std::size_t sent = 0;
    for (; now < start + 30s; now += 100ms) {
        sent = 0;
        for (const FlowSpec& valve : valves) {
            if (gateway.is_shed(now, valve, {valve.period})) continue;
            gateway.on_message(now, {.kind = Kind::command, .flow = valve.id});
            if (++sent > 20) gateway.on_late({1});
        }
        RouterState state{};
        gateway.advertise(now, nullptr, state);
    }
    EXPECT_NEAR(static_cast<double>(sent), 19, 4);
    EXPECT_FALSE(gateway.has_room(valve_flow.id));
}

}  // namespace
}  // namespace punctual::mesh::old
