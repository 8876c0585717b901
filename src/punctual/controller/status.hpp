#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "punctual/core/bytes.hpp"
#include "punctual/core/flow.hpp"
#include "punctual/core/grant.hpp"

namespace punctual {

/// Why a flow is degraded or refused. Marks with one cause and one device to blame are one alarm.
enum class Cause : std::uint8_t {
    none,
    no_gateway,     ///< The controller hears no gateway.
    no_replica,     ///< No gateway that it hears can reach a second disk.
    never_heard,    ///< The device has not been heard since the flow opened.
    device_silent,  ///< It was heard, and is no longer.
    no_route,       ///< No gateway has a way down to the valve.
    path_too_slow,  ///< This and the next four come from the mesh, as a `Verdict`.
    weak_link,
    busy_relay,
    shed,
    over_rate,
    missing,           ///< Its messages miss more often than 1 - q.
    budget_spent,      ///< Its window has too few misses left for another outage.
    other_controller,  ///< Another controller is in charge of the valve, or none is.
    on_trial,          ///< Nothing is wrong now, but it has not yet been so for long enough.
    gateway_lost,      ///< One of the causes above, brought about by a gateway's going out of service.
    slow_disk,         ///< Likewise, by the time that its messages wait for the gateways' disks.
    boot_counter,      ///< The device's boot counter has gone back.
    count
};

/// How a command ended. One that is `unknown` may or may not have reached the valve, but never late.
enum class CommandOutcome : std::uint8_t { confirmed, not_sent, unknown };

std::string_view name(FlowState state);
std::string_view name(Cause cause);
std::string_view name(CommandOutcome outcome);

/// A valve has had no command for its watchdog's time, and has taken its `fail_safe_value`, if it has one.
struct FailSafe {
    FlowId flow{};
    UtcTime at;  ///< By the gateways' time of day. It happened between this and `uncertainty` later.
    Duration uncertainty{};
    Payload payload;  ///< Empty if the valve's own program decided what to do.
};

/// A command that its valve has sent a receipt for, whichever controller issued it.
struct ConfirmedCommand {
    Payload payload;
    Instant obeyed;  ///< Roughly when the valve was handed it.
};

struct FlowStatus {
    FlowId flow{};
    FlowState state = FlowState::pending;
    Instant since;
    Cause cause = Cause::none;
    std::string reason;            ///< For an engineer. Never empty when degraded or refused.
    std::optional<Address> blame;  ///< The device or gateway to look at first.

    /// The <D, q> in force: the directory's, unless a change is waiting.
    Duration deadline{};
    double q = 0;
    std::string change_waiting;  ///< Why a new <D, q> could not be admitted. Otherwise empty.

    /// At least q of the flow's messages are handed over within this.
    std::optional<Duration> bound;
    std::optional<Duration> chebyshev_bound;
    std::uint8_t hops = 0;       ///< 0 if not known.
    std::optional<Address> via;  ///< The first hop.
    /// The device's own first hop towards a gateway. For commands, `via` is at the gateway's end of the path.
    std::optional<Address> parent;
    int budget = 0;  ///< The promised misses that a window of 2,000 messages may hold.
    int budget_left = 0;
    bool in_charge = false;             ///< This controller may command the valve.
    bool vacant = false;                ///< No controller has the valve, so opening it would take charge of it.
    bool reachable = false;             ///< A gateway has a way to the valve, and this controller could use it now.
    std::optional<Duration> watchdog;   ///< What the valve has last reported. Its file may not be the current one.
    std::optional<FailSafe> fail_safe;  ///< The valve's last such action, unless it has obeyed a command since.
    /// What the valve's controller has sent it over the last few seconds. Nothing if no controller is heard to have it.
    std::optional<double> commands_per_second;
    /// Where the valve stands. Nothing once it has failed safe or its watchdog has run out, and before any receipt.
    std::optional<ConfirmedCommand> last_confirmed;
    /// When its watchdog ran out after its last receipt, if it has. Until `fail_safe` says more, its position is
    /// unknown: it has failed safe, unless it obeys commands of which this client does not hear.
    std::optional<Instant> watchdog_ran_out;
    /// What the wire and the hops take from a command's deadline at best. With less left, it can't be obeyed.
    Duration least_delay{};

    /// A command that is sent now goes out at once, unless its deadline has passed.
    [[nodiscard]] bool can_command() const { return in_charge && reachable; }
};

/// Why a valve that another controller has admitted can't have this <D, q>. Empty if it can.
std::string obstacle_to_commanded(const FlowStatus& valve, const FlowSpec& wanted);

}  // namespace punctual
