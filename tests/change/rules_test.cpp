#include "punctual/live/provisioning/change_rules.hpp"

#include <gtest/gtest.h>

#include "punctual/core/membership.hpp"
#include "punctual/live/provisioning/gateway_lists.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

TEST(Rules, APlantOfOneGatewayTakesNoChangeWhileItRuns) {
    Directory lists;
    lists.devices.push_back({.name = "GW-1", .address = Address{0}, .role = Role::gateway});
    EXPECT_EQ(impossible_changes(lists, lists).count(), 1);
    lists.devices.push_back({.name = "GW-2", .address = Address{1}, .role = Role::gateway});
    EXPECT_EQ(impossible_changes(lists, lists).count(), 0);
}

TEST(Rules, TellAControllersEditOfARowFromAnyOtherChange) {
    const Directory before{.devices = {{"PV-1"}}, .flows = {{"PV-1.OUT"}}};
    Directory after = before;
    after.ranges = {{FlowId{0}, {0, 40}}};
    EXPECT_EQ(edited_rows(before, after), after.flows);
    after.devices[0].hardware = 1;
    EXPECT_EQ(edited_rows(before, after), std::nullopt);
}

TEST(Rules, ARowAsksAgainWhileItKeepsAnyTermThatWasRefused) {
    const FlowSpec in_force{.period = 200ms, .deadline = 500ms, .q = 0.9};
    const FlowSpec refused{.period = 100ms, .deadline = 2ms, .q = 0.95};
    EXPECT_TRUE(asks_again({.period = 200ms, .deadline = 2ms, .q = 0.9}, refused, in_force));
    EXPECT_TRUE(asks_again({.period = 200ms, .deadline = 600ms, .q = 0.99}, refused, in_force));
    EXPECT_TRUE(asks_again({.period = 100ms, .deadline = 500ms, .q = 0.9}, refused, in_force));
    EXPECT_FALSE(asks_again({.period = 150ms, .deadline = 400ms, .q = 0.9}, refused, in_force));
}

TEST(Rules, NewChannelsMustHaveOneOfEveryListThatADeviceMayHave) {
    const auto mistakes_in = [](const ChannelList& list) {
        Mistakes mistakes;
        check_channels(list, mistakes);
        return mistakes.count();
    };
    EXPECT_EQ(with_channels({}, {11, 12}, {12, 11}), ChannelList{});
    EXPECT_EQ(mistakes_in(with_channels({}, {11, 12}, {13, 14})), 1);
    const ChannelList between = with_channels({}, {11, 12}, {12, 13});
    EXPECT_EQ(mistakes_in(between), 0);
    EXPECT_EQ(mistakes_in(with_channels(between, {}, {13, 14})), 1);
}

}  // namespace
}  // namespace punctual::live
