#pragma once

#include <memory>

#include "punctual/client/device_setup.hpp"
#include "punctual/host/delays.hpp"
#include "punctual/host/host_clock.hpp"
#include "punctual/mesh/device.hpp"
#include "punctual/net/link.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::client {

struct DeviceOptions {
    const host::HostClock* clock = &host::machine_clock();
    DropSink* drops = nullptr;
    BootCounter* boot_counter = nullptr;  ///< Default: a file beside the setup file.
    /// For a test bench whose commands are random bytes. Valves ignore `values`, limits, `watchdog_ms` and
    /// `fail_safe_value`.
    bool opaque_commands = false;
};

/// A live sensor, valve or repeater. It relays for others while `loop` runs. Use it from the loop's thread only.
///
///     net::Loop loop;
///     const auto air = client::air_connector(loop, client::read_access(folder));
///     client::DeviceClient device(loop, folder / "PT-1014.device", air, listener);
///     device.open(device.flow("PT-1014.PV"));
///     const net::Ticker sample(loop, 1s, [&] { device.send(device.flow("PT-1014.PV"), measure()); });
///     loop.run();
class DeviceClient {
public:
    /// Never lose or restore the device's boot counter. The client takes renewed keys and its valves' new limits from
    /// `setup_file` within 4 s.
    DeviceClient(net::Loop& loop, const std::filesystem::path& setup_file, net::Connector radio,
                 DeviceListener& listener, const DeviceOptions& options = {});
    /// Leaves the fail-safe actions that are still unreported beside `setup_file`, for the next client to report.
    ~DeviceClient();

    [[nodiscard]] const DeviceSetup& setup() const;
    /// Throws std::invalid_argument for a flow that is not this device's, as `open`, `close` and `send` do.
    [[nodiscard]] FlowId flow(std::string_view name) const;
    /// The format that packs the flow's readings or unpacks its commands. Valid until `set_flows` or `set_setup`.
    [[nodiscard]] const PayloadFormat& format(FlowId flow) const;

    /// Takes the flows of a newer setup, and closes those that were removed or whose number names another flow now.
    /// Such a valve is first given `on_watchdog` and its fail-safe value. Call `open` to put a new or changed flow in
    /// force.
    void set_flows(std::vector<FlowEntry> flows);
    /// As `set_flows`, and also takes their values, limits, watchdog times and fail-safe values. Throws
    /// std::invalid_argument if the device has been replaced, or removed and put back: that takes a new client.
    void set_setup(const DeviceSetup& newer);
    void open(FlowId flow);
    /// A valve's watchdog runs on, so it fails safe unless it is opened and commanded again in time.
    void close(FlowId flow);
    /// Offers a reading that is sampled now. It must have the flow's `payload_bytes`.
    void send(FlowId flow, const Payload& payload);
    /// Gives `work` the device's logic and a fresh reading of its clock.
    void at_once(const std::function<void(Instant now, Device& device)>& work);

    /// Why the radio can't be used now; empty if it can.
    [[nodiscard]] std::string trouble() const;
    /// How long each radio event since the last call took to reach this host.
    host::Delays take_radio_delays();

private:
    struct Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace punctual::client
