#pragma once

#include <array>
#include <map>
#include <span>

#include "punctual/bridge/register_map.hpp"
#include "punctual/bridge/valve_writes.hpp"
#include "punctual/controller/control_port.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::bridge {

/// Why a request is refused, by the exception codes of the Modbus application protocol.
enum class Refusal : std::uint8_t {
    none = 0,
    illegal_function = 0x01,
    illegal_address = 0x02,
    illegal_value = 0x03,  ///< For a request's structure only, never for what a register is to hold.
    device_failure = 0x04,
    path_unavailable = 0x0a,
};

struct ModbusOptions {
    bool allow_writes = false;
    bool low_word_first = false;
};

/// What a plant's registers hold, and what a write to them does. It does no I/O.
class RegisterBank final : private ControlListener {
public:
    /// Opens every flow of readings on `port`, now and as they are added. The port must stop before this does.
    RegisterBank(ControlPort& port, const ModbusOptions& options);

    /// Qualities and ages are worked out at the port's `now`. The registers must all be within one unit.
    Refusal read(RegisterPlace first, std::span<std::uint16_t> words) const;
    /// Sends one command, whose deadline counts from its reception. The first write to a valve takes charge of it.
    Refusal write(RegisterPlace first, std::span<const std::uint16_t> words, const Reception& reception);
    /// Gives up the valves that are no longer written to, so that other controllers may have them.
    void release_idle_valves();

private:
    struct Tag {
        std::optional<FlowSpec> flow;
        PayloadFormat format;
        FlowState state = FlowState::pending;
        Payload payload;  ///< The last reading, or the last command that the valve confirmed.
        Instant sent_after = Instant::min();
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

    void keep(FlowId flow, const Payload& payload, Instant sent_after);
    [[nodiscard]] const Tag* find(FlowId flow) const;
    [[nodiscard]] std::array<std::uint16_t, registers_per_flow> registers_of(RegisterPlace place) const;
    /// Nothing if the flow can't take these values.
    [[nodiscard]] std::optional<Payload> command_in(std::span<const std::uint16_t> words,
                                                    const PayloadFormat& format) const;

    ControlPort& port_;
    ModbusOptions options_;
    std::size_t most_values_ = 1;   ///< Of any flow. The units of further ones do not exist.
    std::vector<Tag> tags_;         ///< By flow number.
    std::map<FlowId, Hold> holds_;  ///< The valves that are open.
};

}  // namespace punctual::bridge
