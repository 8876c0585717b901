#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "punctual/controller/gateway_status.hpp"
#include "punctual/controller/history.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/core/bytes.hpp"
#include "punctual/core/directory.hpp"

// All that a control application sees, in the simulator and live. Instants are on the controller's clock.
namespace punctual {

/// Counts a controller's commands from 1.
enum class CommandId : std::uint64_t {};

struct Reading {
    FlowId flow{};
    Serial serial = 0;
    Payload payload;
    Instant handed_over;  ///< The clock reading that its deadline was checked against.
    Instant sent_after;   ///< It was sampled no sooner, and at most `uncertainty` later.
    Duration uncertainty{};
    UtcTime sampled;        ///< `sent_after` by the controller's time of day.
    Instant expires;        ///< Its deadline, by this clock.
    Instant sent_by;        ///< The latest sending time that is assumed when the flow's status is decided.
    bool promised = false;  ///< Its flow was admitted at a time when it may have been sent.
};

struct CommandResult {
    CommandId id{};
    FlowId flow{};
    Payload payload;
    CommandOutcome outcome = CommandOutcome::unknown;
    std::string_view why;  ///< Why it was not confirmed. A string literal, so it never dangles.
    Instant issued;
    Instant ended;
};

struct ChargeChange {
    FlowId flow{};
    bool in_charge = false;
    /// As in `FlowStatus`. Go on from this, so as not to step the valve.
    std::optional<ConfirmedCommand> last_confirmed;
};

/// An application's callbacks, which come one at a time. They are for open flows, and for the messages that a closed
/// one still had under way. They may call back into the port.
class ControlListener {
public:
    virtual ~ControlListener() = default;
    /// In order, once, and within its deadline, whatever the flow's state.
    virtual void on_reading(const Reading& /*reading*/) {}
    /// The flow's state, or the cause of its mark, changed at `status.since`.
    /// A state may be repeated, when this controller writes it to the history again after another controller's row.
    virtual void on_status(const FlowStatus& /*status*/) {}
    /// A gateway's state changed at `status.since`.
    virtual void on_gateway(const GatewayStatus& /*status*/) {}
    /// Once for each command, at the latest when D + 1 s has passed, and never from inside the `send` that made it.
    virtual void on_command_result(const CommandResult& /*result*/) {}
    /// This controller has taken a valve over, or has lost it.
    virtual void on_charge(const ChargeChange& change) { on_charge(change.flow, change.in_charge); }
    /// The same, for a listener that needs no value and so does not override the first.
    virtual void on_charge(FlowId /*flow*/, bool /*in_charge*/) {}
    /// A valve has reported a fail-safe action, which is now on two disks. Once for each, and maybe long after it:
    /// `FlowStatus::fail_safe` says whether it still holds. Opening a valve tells again of one that does.
    virtual void on_failed_safe(const FailSafe& /*action*/) {}
    virtual void on_directory(const Directory& /*directory*/) {}
};

/// Naming a flow that is not in the directory throws std::invalid_argument.
class ControlPort {
public:
    virtual ~ControlPort() = default;

    [[nodiscard]] virtual Instant now() const = 0;
    [[nodiscard]] virtual const Directory& directory() const = 0;
    [[nodiscard]] virtual FlowStatus status(FlowId flow) const = 0;
    /// Each gateway of the directory, in its order.
    [[nodiscard]] virtual std::vector<GatewayStatus> gateways() const = 0;
    /// The listener must outlive the port. There may be several.
    virtual void subscribe(ControlListener& listener) = 0;

    /// Asks for admission. Until a flow is opened, it is pending and causes no callbacks.
    /// Opening a valve's flow takes charge of it as soon as no other controller is.
    virtual void open(FlowId flow) = 0;
    virtual void close(FlowId flow) = 0;
    /// Takes charge of an open valve's flow at once, and fences the controller that has it.
    /// The request is dropped if no gateway serves within 2 s.
    virtual void take_over(FlowId flow) = 0;
    /// The deadline counts from `issued`, which is `now()` or a little earlier.
    virtual CommandId send(FlowId flow, const Payload& payload, Instant issued) = 0;
    /// The same for a bridge. History names the `caller`, such as an address or a user, beside the bridge's own name.
    virtual CommandId send_for(const std::string& /*caller*/, FlowId flow, const Payload& payload, Instant issued) {
        return send(flow, payload, issued);
    }

    /// Calls `done` once, within a few seconds for each page of rows, whichever gateways answer.
    /// The flow may be one that has been removed.
    virtual void history(const HistoryQuery& query, std::function<void(History)> done) = 0;
    /// Offers the gateways a changed plant, with a higher version. `on_directory` tells when it is in force.
    virtual void propose(const Directory& directory) = 0;
};

std::optional<FlowId> find_flow(const Directory& directory, std::string_view name);

}  // namespace punctual
