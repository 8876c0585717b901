#include "punctual/client/device_client.hpp"

#include <gtest/gtest.h>

#include "punctual/host/setup_file.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::client {
namespace {

struct Deaf final : DeviceListener {
    void on_command(Instant /*now*/, FlowId /*flow*/, const Payload& /*payload*/) override {}
    void on_watchdog(Instant /*now*/, FlowId /*flow*/) override {}
};

std::unique_ptr<net::Pending> no_radio(const net::OnConnect& /*answer*/) { return std::make_unique<net::Pending>(); }

TEST(DeviceClient, RefusesTheSetupOfANewTransmitter) {
    const ScratchFolder folder;
    DeviceSetup setup{{"PT-1", Address{4}}};
    net::write_private_file(folder.path() / "PT-1.device", host::setup_text(setup));
    net::Loop loop;
    Deaf listener;
    DeviceClient device(loop, folder.path() / "PT-1.device", no_radio, listener);
    device.set_setup(setup);
    ++setup.device.hardware;
    EXPECT_THROW(device.set_setup(setup), std::invalid_argument);
}

TEST(DeviceClient, HoldsValvesToTheirLimitsAndLeavesThoseOfReadingsToTheLists) {
    const ScratchFolder folder;
    const FlowSpec valve{.id = FlowId{0}, .direction = Direction::down, .payload_bytes = 4};
    const FlowSpec sensor{.id = FlowId{1}, .direction = Direction::up, .payload_bytes = 4};
    DeviceSetup setup{.device = {"PV-1", Address{4}}, .flows = {{"OUT", "", valve}, {"PV", "", sensor}}};
    setup.ranges = {{valve.id, {0, 100}}, {sensor.id, {0, 100}}};
    net::write_private_file(folder.path() / "PV-1.device", host::setup_text(setup));
    net::Loop loop;
    Deaf listener;
    DeviceClient device(loop, folder.path() / "PV-1.device", no_radio, listener);
    const auto refusal = [&](FlowId flow) { return device.format(flow).refusal(PayloadFormat(valve, {}).pack({150})); };
    EXPECT_EQ(refusal(valve.id), "150 is over its max of 100");
    EXPECT_EQ(refusal(sensor.id), "");
    setup.ranges[0].range.max = 200;
    device.set_setup(setup);
    EXPECT_EQ(refusal(valve.id), "");
    setup.ranges[0].range.max = 120;
    net::write_private_file(folder.path() / "PV-1.device", host::setup_text(setup));
    const net::Ticker look(loop, 50ms, [] {});
    EXPECT_TRUE(loop.run_until([&] { return refusal(valve.id) == "150 is over its max of 120"; }, 60s));
}

}  // namespace
}  // namespace punctual::client
