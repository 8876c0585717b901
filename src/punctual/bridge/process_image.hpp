#pragma once

#include "punctual/bridge/write_dispatcher.hpp"
#include "punctual/controller/control_port.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::bridge {

/// A flow's last reading, or the last value that its valve took, as judged at one instant.
struct Sample {
    std::vector<double> numbers;  ///< Empty if there is none, or if it can't be unpacked.
    Quality quality = Quality::none;
    std::optional<Duration> age;  ///< The most that it can be, if that is known.
};

/// Each flow's last value, and the valves that are being written to. It knows nothing of registers.
class ProcessImage final : private ControlListener {
public:
    /// Whether whatever shows a flow can hold these numbers. If not, they are a fault.
    using Holds = std::function<bool(FlowId flow, std::span<const double> numbers)>;

    /// Opens every flow of readings on `port`, now and as they are added. The port must stop before this does.
    explicit ProcessImage(
        ControlPort& port, Holds holds = [](FlowId /*flow*/, std::span<const double> /*numbers*/) { return true; });

    /// Null for a flow that the plant lacks.
    [[nodiscard]] const PayloadFormat* format(FlowId flow) const;
    [[nodiscard]] Sample sample(FlowId flow, Instant now) const;
    /// The numbers of a listed flow's last message that was no fault. Empty if there is none. A valve whose watchdog
    /// has run out has its fail-safe value, if its row gives one.
    [[nodiscard]] std::vector<double> last_sound(FlowId flow) const;
    /// Whether the last message is no fault, and known to be young enough for a master that reads no quality.
    [[nodiscard]] bool is_recent(FlowId flow, Instant now) const;
    /// Whether the values are no fault, and fit the flow's registers.
    [[nodiscard]] bool is_sound(FlowId flow, const Values& values) const;
    /// Takes a reading or receipt from before the start, unless the flow has had a live one. Without `sent_after`, it
    /// is stale.
    void restore(FlowId flow, Serial serial, const Payload& payload, std::optional<Instant> sent_after);
    /// Takes history's last payload that is no fault, unless the flow has one.
    void restore_sound(FlowId flow, const Payload& payload);

    [[nodiscard]] WriteDispatcher& writes() { return writes_; }

private:
    struct Restored {
        Serial serial = 0;
        Instant at;
    };

    struct Tag {
        std::optional<PayloadFormat> format;
        FlowState state = FlowState::pending;
        Payload payload;
        Payload last_sound;  ///< The last one that was no fault.
        std::optional<Instant> sent_after;
        std::optional<Restored> restored;  ///< Set while the payload is one from before the start.
        CommandId confirmed{};
    };

    void on_reading(const Reading& reading) override;
    void on_status(const FlowStatus& status) override;
    void on_command_result(const CommandResult& result) override;
    void on_directory(const Directory& directory) override;

    void keep(Tag& tag, const Payload& payload, std::optional<Instant> sent_after) const;
    [[nodiscard]] Values values_in(const PayloadFormat& format, const Payload& payload) const;
    /// Says where a listed flow's valve stands. A sensor's says nothing.
    [[nodiscard]] FlowStatus valve_status(FlowId flow) const;
    /// Empty for a fault.
    [[nodiscard]] std::vector<double> sound_numbers(FlowId flow, const Payload& payload) const;
    [[nodiscard]] Tag* find(FlowId flow);

    ControlPort& port_;
    Holds fits_;
    std::vector<Tag> tags_;  ///< By flow number.
    WriteDispatcher writes_;
};

}  // namespace punctual::bridge
