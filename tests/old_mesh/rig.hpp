#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/carriers.hpp"
#include "punctual/mesh/old/link/frame_guard.hpp"

namespace punctual::mesh::old {

/// A gateway and one device on a perfect link, with one clock. It throws std::logic_error if either breaks the radio's
/// contract, uses a nonce twice, or keeps asking to be woken without letting time move.
class Rig : private DeviceListener {
public:
    struct Settings {
        Hardware hardware;
        std::string router{mesh::old::names().front()};
        std::size_t gateway_radios = 8;
    };

    Rig();
    explicit Rig(Settings settings);

    /// Lists the flow at the gateway, and opens or changes it at the device.
    void open(const FlowSpec& flow);
    /// The device keeps its flash, and opens its flows again.
    void restart_device();
    void restart_gateway();
    void run_for(Duration time);
    /// Sends a command that was issued now, and whose payload is its serial.
    void command(const FlowSpec& flow, Serial serial, bool in_doubt = true, bool urgent = false);
    /// Has a node receive `transmission` now, sealed as a radio would.
    void receive(Address node, const Transmission& transmission);
    /// Hands the device a command directly, as a relay would that had it this late.
    void relay(const Message& message);
    [[nodiscard]] Lifetime lifetime(Address node) const { return node == device_address ? device_life_ : root_life_; }
    [[nodiscard]] Channel device_channel() const { return radios_.back().listens; }

    Instant now = start;
    Flash device_flash;
    /// These two count from the next restart of the device.
    BootCounter* device_counter = &device_flash;
    std::string flow_name_at_device;
    Drops drops;
    GatewayLog gateway;
    std::optional<Device> device;
    std::optional<Root> root;

    std::vector<Payload> commands;  ///< As handed to the device's application.
    std::vector<Instant> watchdogs;
    std::vector<FlowState> states;
    std::function<void()> after_command;
    bool swallows = false;          ///< The gateway's radios acknowledge frames that its host never gets.
    std::size_t message_bytes = 0;  ///< Of all readings and commands sent.
    /// How long the next frame of messages that contends waits before it goes on the air.
    Duration next_stall{};
    /// Each wake-up, and each timed order on its way to a radio, is late by a random time up to these.
    Duration wake_lateness{};
    Duration order_lateness{};
    /// Of the frames that were ordered for an exact time, and those of them that were acknowledged.
    int timed_frames = 0;
    int timed_frames_taken = 0;
    Channel dead_channel = 0;  ///< No frame on it reaches the device.
    /// Decides what comes of a frame for any other address.
    std::function<void(const Transmission&, TransmitResult&)> answer_for_others;

private:
    struct ToyRadio final : Radio {
        ToyRadio(Rig& owner, Address node, std::size_t place) : rig(owner), address(node), index(place) {}
        void listen(Channel channel) override { listens = channel; }
        void open_window(const ReceiveWindow& window) override;
        void load_windows(const WindowTable& /*table*/) override {}
        void set_overhearing(bool /*all_frames*/) override {}
        void join_group(std::optional<Address> /*group*/) override {}
        void load_ack(const AckBody& body, float /*power_dbm*/) override { ack = body; }
        void load_key(const Key& /*key*/) override {}
        void transmit(const Transmission& transmission) override;
        void cancel() override;
        void measure_energy(Channel channel) override;
        [[nodiscard]] Channel tuned_at(Instant at) const;

        Rig& rig;
        Address address;
        std::size_t index;
        Channel listens = 0;
        Channel measures = 0;
        AckBody ack;
        std::vector<ReceiveWindow> windows;
        int failed_windows = 0;  ///< That the host has yet to hear of.
        std::optional<Transmission> job;
        std::optional<TransmitResult::Outcome> cut_short;  ///< The job ends so, without going on the air.
        Instant done_at = never;
    };

    void on_command(Instant at, FlowId flow, const Payload& payload) override;
    void on_state(Instant /*at*/, FlowId /*flow*/, FlowState state) override { states.push_back(state); }
    void on_watchdog(Instant at, FlowId /*flow*/) override { watchdogs.push_back(at); }
    [[nodiscard]] StationConfig config(Address address) const;
    void list_flows();
    RadioHost& host(Address node);
    void hear(Address node, std::size_t radio, const Transmission& transmission, Instant started_at);
    void finish(ToyRadio& radio);

    Settings settings_;
    Random lateness_random_{1};
    Duration next_wake_late_{};
    Flash root_flash_;
    Lifetime root_life_;
    Lifetime device_life_;
    std::map<FlowId, FlowSpec> flows_;
    std::deque<ToyRadio> radios_;  ///< The device's is the last.
    std::set<Nonce> nonces_;
    CcmKey frame_key_{keys_of(device_address).frame};
    Flash relay_flash_;
    Blocks relay_blocks_{relay_flash_};
    FrameGuard relay_{start, Address{9}, keys_of(Address{9}), relay_blocks_};
};

}  // namespace punctual::mesh::old
