// The gateway that is being removed keeps a longer history than those that stay.
#include <gmock/gmock.h>

#include "punctual/change/gateway_steps.hpp"
#include "punctual/gateway/directory_keeper.hpp"

namespace punctual::change {
namespace {

TEST(LongestHistory, ALeaverWaitsWhileEveryOtherGatewayDeclinesItsRows) {
    Directory lists{.version = 2, .membership = {.change = GatewayChange{"GW-3", GatewayChange::Stage::retiring}}};
    for (const char* name : {"GW-1", "GW-2", "GW-3"})
        lists.devices.push_back({name, static_cast<Address>(lists.devices.size()), Role::gateway});
    Reports reports;
    for (const DeviceEntry& gateway : lists.devices) {
        reports[gateway.name].progress = {
            .lists = stamp_of(lists), .caught_up = true, .has_copies = true, .declines_history = true};
    }
    const auto next = [&] { return next_step(lists, {"GW-1", "GW-2"}, reports); };
    EXPECT_THAT(std::get<Waiting>(next()).reason, ::testing::HasSubstr("history that only GW-3 keeps"));
    EXPECT_TRUE(std::get<Waiting>(next()).is_for_operator);
    reports["GW-2"].progress.declines_history = false;
    EXPECT_EQ(std::get<GatewayStep>(next()).stage, GatewayChange::Stage::released);
}

}  // namespace
}  // namespace punctual::change
