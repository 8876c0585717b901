#pragma once

#include <map>

#include "punctual/bridge/valve_writes.hpp"
#include "punctual/controller/control_port.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::bridge {

/// What has become of a write. With any but `sent`, none of its commands has gone.
enum class Dispatch : std::uint8_t {
    sent,
    waits,        ///< A vacant valve is being taken, or a gateway restarts. Ask again shortly.
    late,         ///< It has waited too long, or may be older than the last one sent.
    taken,        ///< The valve is not to be had.
    unreachable,  ///< There is no way to the valve.
    outdated,     ///< The plant's lists have changed since it came.
};

/// Why such a write was not sent, for a log.
std::string_view reason_of(Dispatch refusal);

/// The rules for every bridge's writes: takes valves as they are written to, sends what is in time, and gives them up.
class WriteDispatcher final : private ControlListener {
public:
    /// The port must stop before this does.
    explicit WriteDispatcher(ControlPort& port);

    /// Sends all of a write's commands, or none. Their deadlines count from its reception.
    Dispatch command(const std::map<FlowId, Payload>& commands, const Reception& reception);
    /// Gives up the valves that are no longer written to, or that were not granted, so that other controllers may have
    /// them.
    void release_idle_valves();
    /// Null unless the plant has such a valve.
    [[nodiscard]] const PayloadFormat* format(FlowId valve) const;
    /// As in `ValveWrites`, for a listed valve.
    [[nodiscard]] bool kept_up_since(FlowId valve, Instant confirmed, Instant now) const;

private:
    struct Valve {
        PayloadFormat format;
        ValveWrites writes;
        Instant written_until = Instant::min();  ///< How long the last write would hold it.
    };

    void on_command_result(const CommandResult& result) override;
    void on_charge(FlowId flow, bool in_charge) override;
    void on_directory(const Directory& directory) override;

    ControlPort& port_;
    std::map<FlowId, Valve> valves_;
    std::map<FlowId, Instant> holds_;  ///< The valves that are open, and until when.
};

}  // namespace punctual::bridge
