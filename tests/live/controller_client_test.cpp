#include "punctual/client/controller_client.hpp"

#include <gtest/gtest.h>

#include <set>

#include "punctual/client/value.hpp"

namespace punctual::client {
namespace {

TEST(ControllerClient, CallsNoListenerFromInsideSend) {
    struct Results final : ControlListener {
        void on_command_result(const CommandResult& result) override { ids.insert(result.id); }
        std::set<CommandId> ids;
    } results;
    constexpr FlowId valve{0};
    const Directory directory{.devices = {{"PV-1", Address{4}, Role::actuator}},
                              .flows = {{"PV-1.OUT", "", {valve, Address{4}, Direction::down, 1s, 1s, 60ms, 0.9}}}};
    const Access access{.credential = net::issue(net::make_authority(), {"controller", net::Rights::commander})};
    net::Loop loop;
    ControllerClient plant(loop, access, {.directory = directory});
    plant.subscribe(results);
    plant.open(valve);

    const std::set<CommandId> sent{plant.send(valve, value_payload(1, 5)), plant.send(valve, value_payload(2, 5))};

    EXPECT_TRUE(results.ids.empty());
    EXPECT_TRUE(loop.run_until([&] { return results.ids == sent; }, 30s));
}

}  // namespace
}  // namespace punctual::client
