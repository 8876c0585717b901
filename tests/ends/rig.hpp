#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "mesh/fakes.hpp"
#include "mesh/inert_radio.hpp"
#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/root_carrier.hpp"

namespace punctual::mesh {

/// The ends of the flows at a gateway and at one device, with one clock. This program links carriers of its own in the
/// place of the planned mesh: they take each message across in 2 ms, in the air's format, and lose none.
class Rig : private DeviceListener {
public:
    Rig();

    /// Lists the flow at the gateway, and opens or changes it at the device.
    void open(const FlowSpec& flow);
    /// Gives the gateway alone other lists, until it restarts or a flow is opened.
    void apply(const FlowSpec& flow) { root->set_directory(directory_of({flow})); }
    /// The device keeps its flash, and opens its flows again.
    void restart_device(const Buffer& bequest = {}, Duration since_bequest = {});
    /// It finds these `lists`, or else those of the open flows.
    void restart_gateway(const std::optional<Directory>& lists = {});
    void run_for(Duration time);
    /// Sends a command that was issued now, and whose payload is its serial.
    void command(const FlowSpec& flow, Serial serial, bool in_doubt = true, bool urgent = false);
    /// Hands the device a command directly, as a relay would that had it this late.
    void relay(const Message& message);

    Instant now = start;
    Flash device_flash;
    /// These three count from the next restart of the device.
    bool device_opens_flows = true;
    BootCounter* device_counter = &device_flash;
    std::string flow_name_at_device;
    Meaning meaning_at_device = Meaning::bare_float;
    Drops drops;
    GatewayLog gateway;
    std::optional<Device> device;
    std::optional<Root> root;

    std::vector<Payload> commands;  ///< As handed to the device's application.
    std::vector<Instant> watchdogs;
    std::vector<Instant> fail_safes;
    std::vector<FlowState> states;
    std::function<void()> after_watchdog;
    std::function<void()> after_fail_safe;
    std::function<void()> after_command;
    bool swallows = false;          ///< Messages to the gateway are lost.
    int bounded = 0;                ///< The readings and commands sent that relays would forward by a bound.
    std::size_t message_bytes = 0;  ///< Of all readings and commands sent.
    /// Without a time, nothing is dated.
    Occasions at_device;
    Occasions at_gateway;
    bool crowded = false;                        ///< Air is short.
    PathReport way_up{.bound = 2ms, .hops = 1};  ///< What the device's router says of any flow.

private:
    template <class Base>
    struct Side;
    struct DeviceSide;
    struct RootSide;
    /// It does nothing, but lead the carriers to their rig.
    struct NoRadio final : InertRadio {
        explicit NoRadio(Rig& owner) : rig(owner) {}

        Rig& rig;
    };
    friend std::unique_ptr<Carrier> make_carrier(Instant now, const CarrierPorts& ports);
    friend std::unique_ptr<RootCarrier> make_root_carrier(Instant now, const RootCarrierPorts& ports);

    void on_command(Instant at, FlowId flow, const Payload& payload) override;
    void on_state(Instant /*at*/, FlowId /*flow*/, FlowState state) override { states.push_back(state); }
    void on_watchdog(Instant at, FlowId flow) override;
    void on_fail_safe(Instant at, FlowId flow, const Payload& payload) override;
    std::optional<Payload> fail_safe_value(FlowId /*flow*/) override { return numbered(0); }
    void list_flows();
    /// The message as its receiver reads it. A hop always takes a little off its life.
    Message carried(const Message& message);
    void after_a_hop(std::function<void()> arrive);

    NoRadio radio_{*this};
    Flash root_flash_;
    std::map<FlowId, FlowSpec> flows_;
    CarrierListener* device_end_ = nullptr;
    RootCarrierHost* root_end_ = nullptr;
    std::deque<std::pair<Instant, std::function<void()>>> in_flight_;
    /// What a carrier does in its next `on_frame`.
    std::function<void()> heard_;
};

}  // namespace punctual::mesh
