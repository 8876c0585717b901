#pragma once

#include "punctual/client/device_client.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/live/bench/stand_in.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// A device that sends stand-in readings, and whose valves move nothing. It logs when one would go to its fail-safe
/// value.
class PlainDevice final : private DeviceListener {
public:
    PlainDevice(net::Loop& loop, Path setup_file, net::Connector air, const client::DeviceOptions& options,
                host::BootCounterFile boot_counter);

    /// Does what an engineer would with a changed setup file: new flows are set while it runs, new keys mean a new
    /// transmitter, and without a file it is switched off for good.
    void follow_setup();
    /// Null once it is switched off.
    client::DeviceClient* device() { return device_ ? &*device_ : nullptr; }

private:
    void start();
    void open_flows(const client::DeviceSetup& before);
    void on_command(Instant /*now*/, FlowId /*flow*/, const Payload& /*payload*/) override {}
    void on_watchdog(Instant /*now*/, FlowId /*flow*/) override {}
    void on_fail_safe(Instant now, FlowId flow, const Payload& payload) override;

    net::Loop& loop_;
    Path setup_file_;
    net::Connector air_;
    client::DeviceOptions options_;
    std::optional<host::BootCounterFile> boot_counter_;
    std::optional<client::DeviceClient> device_;
    StandIn sensors_;
};

}  // namespace punctual::live
