#pragma once

#include <map>

#include "punctual/bridge/valve_writes.hpp"
#include "punctual/controller/control_port.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::bridge {

/// A flow's last reading, or the last command that its valve confirmed, as judged at one instant.
struct Sample {
    std::vector<double> numbers;  ///< Empty if there is none, or if it can't be unpacked.
    Quality quality = Quality::none;
    std::optional<Duration> age;  ///< The most that it can be, if that is known.
};

/// Each flow's last value, and the valves that are being written to. It knows nothing of registers.
class ProcessImage final : private ControlListener {
public:
    /// Opens every flow of readings on `port`, now and as they are added. The port must stop before this does.
    explicit ProcessImage(ControlPort& port);

    /// Null for a flow that the plant lacks.
    [[nodiscard]] const PayloadFormat* format(FlowId flow) const;
    [[nodiscard]] Sample sample(FlowId flow, Instant now) const;
    [[nodiscard]] bool lacks_value(FlowId flow) const;
    /// Takes a reading or receipt from history, unless the flow has had a live one. Without `sent_after`, it is stale.
    void restore(const HistoryRow& row, std::optional<Instant> sent_after);

    /// Sends one command, whose deadline counts from its reception. The first takes charge of the valve.
    /// False if the write is too old, or another controller has the valve.
    bool command(FlowId valve, const Payload& payload, const Reception& reception);
    /// Gives up the valves that are no longer written to, so that other controllers may have them.
    void release_idle_valves();

private:
    struct Restored {
        Serial serial = 0;
        Instant at;
    };

    struct Tag {
        std::optional<PayloadFormat> format;
        FlowState state = FlowState::pending;
        Payload payload;
        std::optional<Instant> sent_after;
        std::optional<Restored> restored;  ///< Set while the payload is one from history.
        CommandId confirmed{};
        ValveWrites writes;
        Instant written_until = Instant::min();  ///< How long the last write would hold the valve.
    };

    struct Hold {
        Instant until = Instant::min();
        std::optional<CommandId> lone;  ///< The one command that it rests on, if no write came shortly before.
    };

    void on_reading(const Reading& reading) override;
    void on_status(const FlowStatus& status) override;
    void on_command_result(const CommandResult& result) override;
    void on_charge(FlowId flow, bool in_charge) override;
    void on_directory(const Directory& directory) override;

    static void keep(Tag& tag, const Payload& payload, Instant sent_after);
    [[nodiscard]] Tag* find(FlowId flow);

    ControlPort& port_;
    std::vector<Tag> tags_;         ///< By flow number.
    std::map<FlowId, Hold> holds_;  ///< The valves that are open.
};

}  // namespace punctual::bridge
