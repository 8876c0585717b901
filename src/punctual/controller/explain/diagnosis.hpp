#pragma once

#include <optional>
#include <vector>

#include "punctual/controller/surroundings.hpp"

namespace punctual::control {

/// For this long after the gateways have all been off, a device may be unheard only because the mesh is forming.
inline constexpr Duration time_to_form = 45s;

/// A flow that is degraded or refused.
struct Symptom {
    Cause cause = Cause::none;        ///< The rule that fired.
    Instant since;                    ///< When it was last admitted; long ago if it never was.
    Instant heard;                    ///< Its device's last sign of life.
    std::optional<Address> way_down;  ///< The gateway that a valve's commands go through.
};

/// What ails the gateway that the flow's device was last heard through, at this moment.
struct GatewayFault {
    Cause cause = Cause::gateway_lost;  ///< Or `slow_disk`, or `path_too_slow` for its wire.
    Address gateway{};                  ///< The one that is out of service, or whose disk or wire is slow.

    bool operator==(const GatewayFault&) const = default;
};

/// Something that may lie behind a mark, though nothing shows that it does.
struct Suspect {
    enum class Kind : std::uint8_t {
        former_gateway_out,  ///< This gateway was carrying the device when it went, and the mark followed.
        mesh_forming,        ///< The gateways have just started.
        gateway_out,
        gateway_was_out,
        disk_was_slow,
        wire_was_slow,
        repeater,  ///< The first hop of the silent device.
    };
    Kind kind{};
    Address device{};

    bool operator==(const Suspect&) const = default;
};

/// What the controller can add to the rule that marked a flow, with facts apart from guesses. When it changes, the mark
/// has to be stated again.
struct Diagnosis {
    std::optional<GatewayFault> fault;  ///< Only this takes the rule's place as the mark's cause.
    std::optional<Address> silent;      ///< The last silent device on the way up.
    std::optional<Duration> stall;      ///< The controller heard no gateway because it did not run for this long.
    std::vector<Address> without_disk;
    bool none_ready = false;        ///< No gateway reaches two disks. Otherwise `no_replica` is for want of a majority.
    std::vector<Suspect> suspects;  ///< The likeliest first.

    bool operator==(const Diagnosis&) const = default;
};

/// Whether a path's running short of room or of ways can lead to this cause.
bool is_of_the_path(Cause cause);

/// `before` is the diagnosis that was last stated of the flow.
Diagnosis diagnose(const Symptom& symptom, const FlowSpec& spec, const Surroundings& around, const Diagnosis& before);

}  // namespace punctual::control
