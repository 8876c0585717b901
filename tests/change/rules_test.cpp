#include "punctual/change/rules.hpp"

#include <gtest/gtest.h>

namespace punctual::change {
namespace {

TEST(Rules, APlantOfOneGatewayTakesNoChangeWhileItRuns) {
    Directory lists;
    lists.devices.push_back({.name = "GW-1", .address = Address{0}, .role = Role::gateway});
    EXPECT_EQ(impossible_changes(lists, lists).count(), 1);
    lists.devices.push_back({.name = "GW-2", .address = Address{1}, .role = Role::gateway});
    EXPECT_EQ(impossible_changes(lists, lists).count(), 0);
}

}  // namespace
}  // namespace punctual::change
