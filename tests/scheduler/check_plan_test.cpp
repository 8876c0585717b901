#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "scheduler/drawn_task.hpp"

namespace punctual::mesh::check_plan_test {
namespace {

using Use = Link::Use;

constexpr Address gateway{0};
constexpr Address relay{1};
constexpr Address other_relay{2};
constexpr Address valve{3};

/// A plan that is written by hand, so that each fault can be planted alone:
///
///     gateway -- relay ------- valve
///             \  other relay  /
class CheckPlan : public testing::Test {
protected:
    CheckPlan() : task(grid_task(2, 2, {0})), plan{{gateway}, {relay}, {other_relay}, {valve}} {
        const FlowId commands = add_flow(task, number(valve), Direction::down, 250ms, 60ms).id;
        appoint(relay, 0, 11);
        appoint(other_relay, 1, 12);
        connect(valve, relay, Use::parent, 100);
        connect(valve, other_relay, Use::alternate, 110);
        connect(valve, other_relay, Use::rescue, 120);
        connect(gateway, relay, Use::down, 200);
        connect(gateway, other_relay, Use::down, 210);
        connect(relay, valve, Use::down, 250);
        connect(other_relay, valve, Use::down, 260);
        part(gateway).routes = {{commands, {relay, 2}, {{other_relay, 2}}}};
        part(relay).routes = part(other_relay).routes = {{commands, {valve, 1}}};
    }

    NodePlan& part(Address node) { return plan.at(number(node)); }
    Link& link(Address from, Address to, Use use) {
        return *std::ranges::find_if(part(from).links,
                                     [&](const Link& one) { return one.neighbour == to && one.use == use; });
    }
    Appointment& appointment(Address child) { return part(child).links.front().appointments.front(); }

    void appoint(Address child, std::uint8_t radio, Channel channel, Tick start = 0) {
        if (part(child).links.empty()) part(child).links.push_back({gateway, RadioGroup{0}, Use::parent, 1});
        part(child).links.front().appointments.push_back({start, 40, radio, {{channel}}});
        part(gateway).incoming.push_back({child, start, 40, radio, {channel}});
    }
    void connect(Address from, Address to, Use use, Tick start) {
        const auto hops = static_cast<std::uint8_t>(use == Use::down ? 0 : part(to).links.front().hops + 1);
        part(from).links.push_back(
            {to, std::nullopt, use, hops, {}, {{.start = start, .clear_length = 50, .longest = 50}}});
        open(to, {start, 11, 0, use != Use::down});
    }
    void open(Address node, Window window) {
        std::vector<Window>& windows = part(node).windows;
        windows.insert(std::ranges::upper_bound(windows, window.start, {}, &Window::start), window);
    }

    void expect_fault(Address node, const std::string& fault) {
        EXPECT_THAT(check_plan(task, plan), testing::Contains("node " + std::to_string(number(node)) + " " + fault));
    }

    PlanningTask task;
    Plan plan;
};

TEST_F(CheckPlan, PassesASoundPlan) { EXPECT_THAT(check_plan(task, plan), testing::IsEmpty()); }

TEST_F(CheckPlan, FindsWrongNodes) {
    task.devices.pop_back();
    expect_fault(valve, "is not in the task");
    std::swap(plan[1], plan[2]);
    expect_fault(relay, "is out of order");
    plan.erase(plan.begin());
    expect_fault(gateway, "has no part");
}

TEST_F(CheckPlan, FindsWrongLinks) {
    part(relay).links.push_back({Address{9}, std::nullopt, Use::down});
    expect_fault(relay, "links to an unplanned node");
    part(relay).links.back().neighbour = other_relay;
    expect_fault(relay, "has a link without slots");
    part(relay).links.back().appointments = {appointment(relay)};
    expect_fault(relay, "has an appointment with another than its parent");
    part(relay).links.back() = link(relay, valve, Use::down);
    expect_fault(relay, "has a link twice");
    part(relay).links.front().gateway = RadioGroup{1};
    expect_fault(relay, "has a wrong group for a neighbour");
    part(gateway).links.front().use = Use::alternate;
    expect_fault(gateway, "has a link in the wrong direction");
    std::swap(part(valve).links[0], part(valve).links[1]);
    expect_fault(valve, "has not exactly one parent, as its first link");
    task.survey.clear();
    expect_fault(other_relay, "has a link that the survey lacks");
}

TEST_F(CheckPlan, FindsWhatTheHardwareCannotDo) {
    FarWindow& window = link(valve, relay, Use::parent).windows.front();
    window.start = cycle_ticks;
    expect_fault(valve, "has a slot outside the cycle");
    window.far_radio = 1;
    expect_fault(valve, "names a radio that does not exist");
    window.channel.power_dbm = 1;
    expect_fault(valve, "sends with too much power");
    window.channel.success = 1.5;
    expect_fault(valve, "has a chance that is none");
    task.hardware.channels = {11};
    expect_fault(other_relay, "uses a channel outside the band");
    appointment(relay).length = 5;
    expect_fault(relay, "has an appointment that can't be kept");
}

TEST_F(CheckPlan, FindsSlotsThatOnlyOneEndKnows) {
    part(gateway).incoming.pop_back();
    expect_fault(other_relay, "has an appointment that its parent lacks");
    part(valve).windows.front().channel = 12;
    expect_fault(relay, "sends to a window that is not opened");
    appointment(relay).channels.push_back({13});
    expect_fault(gateway, "awaits an appointment that its child lacks");
}

TEST_F(CheckPlan, FindsALoopOfParents) {
    part(gateway).incoming.erase(part(gateway).incoming.begin());
    part(relay).links.clear();
    connect(relay, valve, Use::parent, 300);
    expect_fault(valve, "counts its hops wrongly");
}

TEST_F(CheckPlan, FindsADeviceThatNoParcelCouldReach) {
    part(valve).links.front().hops = 41;
    expect_fault(valve, "is too deep for a parcel");
}

TEST_F(CheckPlan, FindsARadioThatIsAskedTooMuch) {
    open(other_relay, {39});
    expect_fault(other_relay, "has a radio that does two things at once");
    appoint(relay, 0, 11, 40);
    expect_fault(relay, "sends again within the interframe space");
    std::ranges::reverse(part(valve).windows);
    expect_fault(valve, "has its windows out of order");
    for (Tick start = 0; start < 63; ++start) open(gateway, {static_cast<Tick>(80 + start)});
    expect_fault(gateway, "has more windows than its radio holds");
}

TEST_F(CheckPlan, FindsAppointmentsOfAGatewayThatSpoilEachOther) {
    appointment(other_relay).channels.push_back({11});
    part(gateway).incoming.back().channels.push_back(11);
    expect_fault(gateway, "has two radios on one channel at once");
}

TEST_F(CheckPlan, FindsAWindowOfAGatewayThatAnAppointmentSpoils) {
    appoint(relay, 0, 11, 280);
    open(gateway, {290, 11, 1, true});
    expect_fault(gateway, "has two radios on one channel at once");
}

TEST_F(CheckPlan, FindsSlotsThatRunIntoAppointments) {
    link(gateway, relay, Use::down).windows.front().longest = 131;
    expect_fault(gateway, "has a window whose slot runs into an appointment");
    FarWindow& window = link(relay, valve, Use::down).windows.front();
    window.clear_length = window.longest = 81;
    expect_fault(relay, "has a window whose slot runs into an appointment");
}

TEST_F(CheckPlan, FindsTooLittleRoom) {
    task.flows.front().payload_bytes = 64;
    appointment(relay).length = part(gateway).incoming.front().length = 37;
    expect_fault(relay, "has no room for a message on its way up");
    FarWindow& down = link(other_relay, valve, Use::down).windows.front();
    down.clear_length = down.longest = 20;
    expect_fault(other_relay, "has no room for a command");
    link(valve, relay, Use::parent).windows.front().clear_length = 30;
    expect_fault(valve, "has no room for a parcel to its parent");
    part(gateway).links.pop_back();
    expect_fault(other_relay, "has no room for a parcel from its parent");
}

TEST_F(CheckPlan, FindsAFullTable) {
    task.hardware.neighbours = 1;
    expect_fault(valve, "has more neighbours than its table holds");
}

TEST_F(CheckPlan, FindsBadWaysUp) {
    connect(relay, valve, Use::rescue, 150);
    expect_fault(relay, "has a rescue link that does not avoid its parent");
    part(relay).links.back().use = Use::alternate;
    expect_fault(relay, "has alternates that make a loop");
}

TEST_F(CheckPlan, FindsBadRoutes) {
    connect(other_relay, relay, Use::down, 150);
    part(other_relay).routes.front().way = {relay, 2};
    expect_fault(gateway, "has a route that does not lead to its valve");
    expect_fault(gateway, "has a detour that does not go round its next node");
    part(relay).routes.front().detour = {other_relay, 3};
    expect_fault(gateway, "has a route that makes a loop");
}

TEST_F(CheckPlan, FindsTooManyAndTooFewRoutes) {
    part(gateway).routes.clear();
    expect_fault(valve, "has commands that no gateway has a route for");
    part(valve).routes = part(relay).routes;
    expect_fault(valve, "has a route too many");
}

}  // namespace
}  // namespace punctual::mesh::check_plan_test
