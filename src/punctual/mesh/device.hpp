#pragma once

#include <functional>
#include <memory>

#include "punctual/core/drops.hpp"
#include "punctual/core/flow.hpp"
#include "punctual/core/fresh_clock.hpp"
#include "punctual/core/grant.hpp"
#include "punctual/core/hot_memory.hpp"
#include "punctual/core/instrument.hpp"
#include "punctual/core/plant_keys.hpp"
#include "punctual/mesh/station_config.hpp"

namespace punctual {

/// What a device tells its application. Those named `on_` may call back into the device.
class DeviceListener {
public:
    virtual ~DeviceListener() = default;
    /// A command, in order, once, and within its deadline at `now`.
    virtual void on_command(Instant now, FlowId flow, const Payload& payload) = 0;
    /// The flow's commands have stopped, whatever the cause, and even if the flow has been closed or removed.
    /// Fires once, and again only after another command or opening.
    virtual void on_watchdog(Instant now, FlowId flow) = 0;
    /// Follows `on_watchdog` in a live valve whose row has a `fail_safe_value`. By default it is taken as a command.
    /// If it throws, it comes again after each watchdog time, until it returns or a command comes.
    virtual void on_fail_safe(Instant now, FlowId flow, const Payload& payload) { on_command(now, flow, payload); }
    /// Asked before each command. One that is refused gets no receipt and does not put off the watchdog.
    [[nodiscard]] virtual bool accepts(FlowId /*flow*/, const Payload& /*payload*/) { return true; }
    /// A `DeviceClient` answers these two itself, from the flow's row.
    [[nodiscard]] virtual Duration watchdog_time(const FlowSpec& flow) { return default_watchdog(flow); }
    [[nodiscard]] virtual std::optional<Payload> fail_safe_value(FlowId /*flow*/) { return std::nullopt; }
    /// What the controller now says of a flow of readings. It starts as `pending`, and goes back to that after 150 s
    /// without a way to a gateway.
    virtual void on_state(Instant /*now*/, FlowId /*flow*/, FlowState /*state*/) {}
};

struct DeviceConfig {
    StationConfig station;
    DeviceKeys keys;
    FreshClock clock{};
    /// Asked whenever a flow is opened. Its messages are sealed with the name, which must be the gateways' for it.
    std::function<std::string(FlowId)> flow_name = [](FlowId /*flow*/) { return std::string(); };
    /// While `keys.device` is being renewed, the one before it.
    std::optional<Key> former_key;
    /// What the flow's payloads mean by the device's file. A valve can open no command that has another meaning.
    std::function<Meaning(FlowId)> meaning = [](FlowId /*flow*/) { return Meaning::bare_float; };
    /// What the last start's `Device::bequest` gave, and how long ago. Each may be used only once.
    std::vector<std::uint8_t> bequest;
    Duration since_bequest{};
};

/// A sensor, actuator or repeater. A restart is a new Device with the same boot counter.
class Device final : public RadioHost {
public:
    Device(Instant now, const DeviceConfig& config, Radio& radio, BootCounter& boot_counter, DeviceListener& listener,
           DropSink& drops);
    ~Device() override;

    /// Opens a flow in either direction, or changes an open one. A device starts with none.
    void open(Instant now, const FlowSpec& flow);
    /// A valve's watchdog runs on.
    void close(Instant now, FlowId flow);
    /// Closes a flow that is no longer the device's. A valve's watchdog fires at once, unless it has already.
    void remove(Instant now, FlowId flow);
    /// Its own key has been renewed. Flows and their serials go on.
    void set_keys(Instant now, const KeyPair& keys);
    /// Offers a reading of an open flow, sampled at `now`. It must not be empty.
    void send(Instant now, FlowId flow, const Payload& payload);
    /// The messages that it holds for sending or forwarding.
    [[nodiscard]] std::size_t queued() const;
    /// For an orderly stop: the fail-safe actions that its valves have yet to report, which the next start then does.
    /// Empty if there is nothing to leave. Without it, history warns of their time.
    [[nodiscard]] std::vector<std::uint8_t> bequest(Instant now) const;
    /// For a host that runs very many devices.
    void list_hot_memory(HotMemory& hot) const;

    void on_frame(Instant now, std::size_t radio, const Reception& reception) override;
    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override;
    void on_energy(Instant now, std::size_t radio, Channel channel, float dbm) override;
    void on_window_failed(Instant now, std::size_t radio, const WindowFailure& failure) override;
    void on_wakeup(Instant now) override;
    [[nodiscard]] Instant next_wakeup() const override;

private:
    class Logic;
    std::unique_ptr<Logic> logic_;
};

}  // namespace punctual
