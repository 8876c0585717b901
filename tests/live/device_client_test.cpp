#include "punctual/client/device_client.hpp"

#include <gtest/gtest.h>

#include "punctual/host/setup_file.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::client {
namespace {

TEST(DeviceClient, RefusesTheSetupOfANewTransmitter) {
    const ScratchFolder folder;
    DeviceSetup setup{{"PT-1", Address{4}}};
    net::write_private_file(folder.path() / "PT-1.device", host::setup_text(setup));
    net::Loop loop;
    struct Deaf final : DeviceListener {
        void on_command(Instant /*now*/, FlowId /*flow*/, const Payload& /*payload*/) override {}
        void on_watchdog(Instant /*now*/, FlowId /*flow*/) override {}
    } listener;
    const auto no_radio = [](const net::OnConnect& /*answer*/) { return std::make_unique<net::Pending>(); };
    DeviceClient device(loop, folder.path() / "PT-1.device", no_radio, listener);
    device.set_setup(setup);
    ++setup.device.hardware;
    EXPECT_THROW(device.set_setup(setup), std::invalid_argument);
}

}  // namespace
}  // namespace punctual::client
