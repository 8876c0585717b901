#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "scheduler/drawn_task.hpp"

namespace punctual::mesh {
namespace {

using Use = Link::Use;

Plan sound_plan(const PlanningTask& task) {
    Plan plan = make_plan(task).result;
    EXPECT_THAT(check_plan(task, plan), testing::IsEmpty());
    return plan;
}

const Link& way_up(const Plan& plan, int device) { return plan.at(device).links.front(); }

const Link& link_down(const NodePlan& node, Address to) {
    return *std::ranges::find_if(node.links,
                                 [&](const Link& link) { return link.use == Use::down && link.neighbour == to; });
}

std::size_t appointed_bytes(const Link& link) {
    std::size_t bytes = 0;
    for (const Appointment& appointment : link.appointments) bytes += Timing({}).body_bytes_in(appointment.length);
    return bytes;
}

/// Changes what both ends say of a link.
template <class Change>
void change_link(PlanningTask& task, int one, int other, Change change) {
    for (RadioSurvey& report : task.survey) {
        for (HeardLink& link : report.heard) {
            const std::set<int> ends{number(report.at.node), number(link.from)};
            if (ends == std::set{one, other}) change(link);
        }
    }
}

TEST(MakePlan, LoadedLinksGetAppointmentsAndQuietOnesWindows) {
    PlanningTask task = grid_task(4, 1, {0});
    add_flow(task, 2, Direction::up, 20ms, 120ms);
    const Plan plan = sound_plan(task);
    EXPECT_FALSE(way_up(plan, 1).appointments.empty());
    EXPECT_FALSE(way_up(plan, 2).appointments.empty());
    EXPECT_TRUE(way_up(plan, 3).appointments.empty());
}

TEST(MakePlan, AReadingCrossesFiveAppointmentsWithinACycle) {
    PlanningTask task = grid_task(6, 1, {0});
    add_flow(task, 5, Direction::up, 20ms, 120ms);
    EXPECT_LT(way_up(sound_plan(task), 5).appointments.at(0).onward, Timing({}).cycle() / 2);
}

TEST(MakePlan, ASmallRegionGivesEveryParentLinkWindowsForRetries) {
    PlanningTask task = grid_task(4, 1, {0});
    add_flow(task, 3, Direction::up, 20ms, 1s);
    const Plan plan = sound_plan(task);
    for (const int device : {1, 2, 3}) EXPECT_GE(way_up(plan, device).windows.size(), ample_windows);
}

TEST(MakePlan, ReadingsThatCannotWaitOutLossGetTwoAppointmentsUnlessCommandsNeedTheTime) {
    const auto appointments = [](Duration deadline, bool with_a_valve) {
        PlanningTask task = grid_task(4, 1, {0});
        add_flow(task, 3, Direction::up, 20ms, deadline);
        if (with_a_valve) add_flow(task, 3, Direction::down, 100ms, 60ms);
        return way_up(sound_plan(task), 2).appointments.size();
    };
    EXPECT_EQ(appointments(120ms, false), 2);
    EXPECT_EQ(appointments(500ms, false), 1);
    EXPECT_EQ(appointments(120ms, true), 1);
    EXPECT_EQ(appointments(60ms, false), 2);
}

TEST(MakePlan, AShortDeadlineGetsMoreChancesInACycle) {
    const auto chances = [](Duration period, Duration deadline) {
        PlanningTask task = grid_task(11, 11, {0});
        add_flow(task, 1, Direction::up, period, deadline);
        const Link up = way_up(sound_plan(task), 1);
        return up.appointments.size() + up.windows.size();
    };
    for (const Duration period : {20ms, 1000ms}) EXPECT_GE(chances(period, 20ms), 2 * chances(period, 200ms));
}

TEST(MakePlan, HighPrioritiesGetAllTheirHeadroomWhenOthersCannot) {
    const auto bytes_for_twenty_flows = [](std::uint8_t priority) {
        PlanningTask task = grid_task(3, 1, {1});
        task.gateways.front().radios = 3;
        for (int flow = 0; flow < 500; ++flow) {
            FlowSpec& spec = add_flow(task, flow < 20 ? 0 : 2, Direction::up, 4s, 120ms);
            spec.min_period = 33ms;
            spec.payload_bytes = 10;
            spec.priority = flow < 20 ? priority : 2;
        }
        return appointed_bytes(way_up(sound_plan(task), 0));
    };
    EXPECT_GE(bytes_for_twenty_flows(1), 20 * 13);
    EXPECT_LT(bytes_for_twenty_flows(2), 10 * 13);
}

TEST(MakePlan, AvoidsALinkThatDeliversLessThanItsSignalPromises) {
    for (const int bad : {1, 2}) {
        PlanningTask task = grid_task(2, 2, {0}, 1);
        change_link(task, bad, 3, [](HeardLink& link) { link.delivery = 0.7F; });
        EXPECT_EQ(number(way_up(sound_plan(task), 3).neighbour), 3 - bad);
    }
}

TEST(MakePlan, AvoidsChannelsThatAreNoisyAtEitherEnd) {
    PlanningTask task = grid_task(2, 1, {0});
    task.gateways.front().radios = 1;
    add_flow(task, 1, Direction::up, 20ms, 120ms);
    for (Channel channel = 11; channel <= 22; ++channel) task.survey[channel % 2].noise_dbm[channel] = -75;
    for (const NodePlan& node : sound_plan(task)) {
        for (const Window& window : node.windows) EXPECT_GT(window.channel, 22);
        for (const IncomingAppointment& incoming : node.incoming)
            EXPECT_THAT(incoming.channels, testing::Each(testing::Gt(22)));
    }
}

TEST(MakePlan, NeighboursThatHearEachOtherGetDifferentTimesOrChannels) {
    PlanningTask task = grid_task(4, 4, {5}, 5);
    task.hardware.channels = {11, 15, 20};
    for (const Address device : task.devices) add_flow(task, number(device), Direction::up, 30ms, 120ms);
    std::vector<Appointment> appointments;
    for (const NodePlan& node : sound_plan(task)) {
        for (const Link& link : node.links)
            appointments.insert(appointments.end(), link.appointments.begin(), link.appointments.end());
    }
    ASSERT_GE(appointments.size(), 10);
    for (const Appointment& one : appointments) {
        const auto collides = [&](const Appointment& other) {
            return other.channels[0].channel == one.channels[0].channel && std::abs(other.start - one.start) < 10;
        };
        EXPECT_EQ(std::ranges::count_if(appointments, collides), 1);
    }
}

TEST(MakePlan, ACommandsLinksHaveWindowsAllRoundTheCycleOnSeveralChannels) {
    PlanningTask task = grid_task(3, 1, {0});
    add_flow(task, 2, Direction::down, 250ms, 60ms);
    const Plan plan = sound_plan(task);
    for (const int node : {0, 1}) {
        const std::vector<FarWindow>& windows = link_down(plan[node], static_cast<Address>(node + 1)).windows;
        std::set<Channel> channels;
        int last = windows.back().start - cycle_ticks;
        for (const FarWindow& window : windows) {
            EXPECT_LT(window.start - std::exchange(last, window.start), cycle_ticks / 4);
            channels.insert(window.channel.channel);
        }
        EXPECT_GE(channels.size(), 4);
    }
}

TEST(MakePlan, CommandsHaveAWayRoundEachRelay) {
    PlanningTask task = grid_task(6, 3, {6});
    add_flow(task, 11, Direction::down, 250ms, 60ms);

    const Plan plan = sound_plan(task);
    for (const NodePlan* node = &plan[6]; node->routes.at(0).way.hops > 1;
         node = &plan[number(node->routes[0].way.next)])
        EXPECT_TRUE(node->routes[0].detour);
}

TEST(MakePlan, ALoadedDeviceHasARescueLinkRoundItsParent) {
    PlanningTask task = grid_task(2, 2, {0}, 1);
    add_flow(task, 3, Direction::up, 20ms, 120ms);
    EXPECT_EQ(std::ranges::count(sound_plan(task)[3].links, Use::rescue, &Link::use), 1);
}

TEST(MakePlan, SmallTablesStillReachEveryDevice) {
    for (const std::size_t neighbours : {3, 4}) {
        PlanningTask task = grid_task(7, 7, {24});
        task.hardware.neighbours = neighbours;
        EXPECT_EQ(sound_plan(task).size(), 49);
    }
}

TEST(MakePlan, LeavesOutWhatNoParcelCouldReach) { EXPECT_EQ(sound_plan(grid_task(50, 1, {0})).size(), 41); }

TEST(ExtendPlan, ANewValveHangsOnAnotherNewcomerAndGetsItsRoute) {
    PlanningTask task = grid_task(5, 1, {0});
    PlanningTask early = task;
    early.devices.resize(2);
    add_flow(task, 4, Direction::down, 250ms, 60ms).payload_bytes = 64;
    const Plan plan = mend_plan(task, sound_plan(early)).result;
    EXPECT_THAT(check_plan(task, plan), testing::IsEmpty());
    ASSERT_EQ(plan.size(), 5);
    EXPECT_EQ(plan[0].routes.at(0).way.hops, 4);
    EXPECT_GE(link_down(plan[0], Address{1}).windows.size(), 6);
}

TEST(ExtendPlan, ADeviceThatMovesKeepsALostAlternateOnlyAsARescue) {
    PlanningTask task = grid_task(5, 5, {0}, 2.3);
    const Plan running = sound_plan(task);
    const auto part = std::ranges::find_if(
        running, [](const NodePlan& node) { return std::ranges::count(node.links, Use::alternate, &Link::use) > 0; });
    ASSERT_NE(part, running.end());
    const int device = number(part->node);
    const std::vector<Link>& links = part->links;
    const auto alternate = std::ranges::find(links, Use::alternate, &Link::use);
    for (const Address lost : {links.front().neighbour, alternate->neighbour})
        change_link(task, device, number(lost), [](HeardLink& link) { link.delivery = 0.05F; });

    const Plan patched = mend_plan(task, running).result;
    EXPECT_THAT(check_plan(task, patched), testing::IsEmpty());
    std::set<Use> uses;
    for (const Link& link : patched.at(device).links) {
        if (link.neighbour == alternate->neighbour) uses.insert(link.use);
    }
    EXPECT_THAT(uses, testing::ElementsAre(Use::rescue));
}

TEST(Divide, MovesABorderToBalanceTheLoad) {
    PlanningTask task = grid_task(40, 30, {15 * 40 + 8, 15 * 40 + 31});
    for (FlowSpec& flow : task.flows) flow.period = flow.min_period = number(flow.device) % 40 < 20 ? 200ms : 250ms;
    const std::vector<PlanningTask> regions = divide(task).result;
    ASSERT_EQ(regions.size(), 2);
    EXPECT_NEAR(regions[0].devices.size(), 540, 30);
}

TEST(Divide, JoinsGatewaysThatShareTheirNeighboursAndNoOthers) {
    EXPECT_EQ(divide(grid_task(12, 12, {63, 68}, 3)).result.size(), 1);
    EXPECT_EQ(divide(grid_task(70, 2, {10, 60})).result.size(), 2);
}

}  // namespace
}  // namespace punctual::mesh
