#include <gmock/gmock.h>

#include <set>

#include "scheduler/drawn_task.hpp"

namespace punctual::mesh {
namespace {

/// A gateway with two radios, amid more sensors than it can take.
PlanningTask full_cell() {
    constexpr int side = 11;
    constexpr int middle = side * side / 2;
    PlanningTask task = grid_task(side, side, {middle});
    task.gateways.front().radios = 2;
    for (int device = 0; device < side * side; ++device) {
        if (device != middle) add_flow(task, device, Direction::up, 50ms, 120ms);
    }
    return task;
}

TEST(FirstRing, FullSlotsThatFollowEachOtherAreNotExpectedToCollide) {
    int appointments = 0;
    for (const NodePlan& node : make_plan(full_cell()).result) {
        if (node.links.empty() || !node.links.front().gateway) continue;
        for (const Appointment& appointment : node.links.front().appointments) {
            EXPECT_GT(appointment.channels.front().success, 0.9);
            ++appointments;
        }
    }
    EXPECT_GE(appointments, 4);
}

/// How many of the gateway's appointments are followed by time for a command.
std::ptrdiff_t gaps_in(const PlanningTask& task) {
    const Plan plan = make_plan(task).result;
    const std::vector<IncomingAppointment>& slots = plan.at(number(task.gateways.front().address)).incoming;
    return std::ranges::count_if(slots, [&](const IncomingAppointment& slot) {
        return std::ranges::none_of(slots, [&](const IncomingAppointment& next) {
            return next.radio == slot.radio &&
                   (2 * cycle_ticks + next.start - slot.start - slot.length) % cycle_ticks < 25;
        });
    });
}

TEST(FirstRing, EachRadioOfAFullGatewayHasTwoGapsForCommands) {
    PlanningTask task = full_cell();
    add_flow(task, 0, Direction::down, 250ms, 60ms);
    EXPECT_GE(gaps_in(task), 4);
}

TEST(FirstRing, OneValveWithLongCommandsDoesNotCostTheOthersAGap) {
    PlanningTask task = full_cell();
    for (const int device : {0, 1}) add_flow(task, device, Direction::down, 250ms, 60ms);
    add_flow(task, 2, Direction::down, 250ms, 60ms).payload_bytes = 64;
    EXPECT_GE(gaps_in(task), 4);
}

PlanningTask lone_radio(int valves) {
    PlanningTask task = full_cell();
    task.gateways.front().radios = 1;
    for (int device = 0; device < valves; ++device) add_flow(task, device, Direction::down, 100ms, 60ms);
    return task;
}

const NodePlan& gateway_in(const Plan& plan, const PlanningTask& task) {
    return plan.at(number(task.gateways.front().address));
}

TEST(FirstRing, ALoneRadioPollsOnlyIfGapsForCommandsWouldCostItASlot) {
    for (const auto& [valves, polls] : {std::pair(10, false), std::pair(30, true)}) {
        const PlanningTask task = lone_radio(valves);
        const Plan plan = make_plan(task).result;
        EXPECT_THAT(check_plan(task, plan), testing::IsEmpty());
        EXPECT_THAT(gateway_in(plan, task).incoming,
                    testing::AllOf(testing::SizeIs(testing::Ge(4)),
                                   testing::Each(testing::Property(&IncomingAppointment::is_polled, polls))));
    }
}

TEST(FirstRing, ALoneRadioThatDoesNotPollHasTwoGapsForCommands) { EXPECT_GE(gaps_in(lone_radio(10)), 2); }

TEST(FirstRing, MostWindowsForCommandsCanCarryAPoll) {
    const PlanningTask task = lone_radio(30);
    const Plan plan = make_plan(task).result;
    const NodePlan& gateway = gateway_in(plan, task);
    std::set<std::pair<Tick, Channel>> polls;
    for (const IncomingAppointment& child : gateway.incoming) {
        for (const FarWindow& window : std::ranges::find(gateway.links, child.child, &Link::neighbour)->windows) {
            if (span_of(child).holds(window.start)) polls.emplace(window.start, window.channel.channel);
        }
    }
    int windows = 0;
    int carriers = 0;
    for (const CommandRoute& route : gateway.routes) {
        for (const FarWindow& window : std::ranges::find(gateway.links, route.way.next, &Link::neighbour)->windows) {
            ++windows;
            carriers += polls.contains({window.start, window.channel.channel}) ? 1 : 0;
        }
    }
    EXPECT_GT(carriers, 0.8 * windows);
}

TEST(FirstRing, APatchKeepsALoneRadioPollingWhenAChildDies) {
    PlanningTask task = lone_radio(30);
    const Plan running = make_plan(task).result;
    const std::vector<IncomingAppointment> before = gateway_in(running, task).incoming;
    const Address dead = before.front().child;
    for (RadioSurvey& radio : task.survey) {
        for (HeardLink& link : radio.heard) link.delivery *= radio.at.node == dead || link.from == dead ? 0.05F : 1;
    }
    const Plan patched = mend_plan(task, running).result;
    EXPECT_THAT(check_plan(task, patched), testing::IsEmpty());
    EXPECT_THAT(gateway_in(patched, task).incoming, testing::IsSupersetOf(before.begin() + 1, before.end()));
}

TEST(FirstRing, TheCheckerFindsASpanWithoutWindowsForPolls) {
    const PlanningTask task = lone_radio(30);
    Plan plan = make_plan(task).result;
    NodePlan& gateway = plan.at(number(task.gateways.front().address));
    const IncomingAppointment& child = gateway.incoming.front();
    std::erase_if(std::ranges::find(gateway.links, child.child, &Link::neighbour)->windows,
                  [&](const FarWindow& window) { return span_of(child).holds(window.start); });
    std::ranges::find(gateway.links, child.child, &Link::neighbour)
        ->windows.push_back({.start = static_cast<Tick>((child.start + child.length) % cycle_ticks)});
    EXPECT_THAT(check_plan(task, plan), testing::Contains(testing::HasSubstr("has no window for polls")));
}

}  // namespace
}  // namespace punctual::mesh
