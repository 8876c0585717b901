#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

namespace punctual {

/// History holds these numbers, so new states go at the end.
enum class GatewayState : std::uint8_t {
    unknown,  ///< The controller has only just started, or the gateway has only just been listed.
    working,
    lost,           ///< It does not answer.
    alone,          ///< Nothing is wrong with it, but every other is lost or has a failed disk.
    not_ready,      ///< It answers, but reaches no second disk though there is one, or refuses this controller.
    disk_failed,    ///< It answers, but its disk takes no writes.
    slow_disk,      ///< It works, but every reading that waits for its disk is delayed.
    needs_renewal,  ///< It works, but its certificate or that of a part that it has a link to will cease to.
};

std::string_view name(GatewayState state);

/// A gateway as one controller finds it.
struct GatewayStatus {
    Address gateway{};
    GatewayState state = GatewayState::unknown;
    Instant since;
    std::string reason;      ///< For an engineer. Empty when working or unknown.
    Duration sync{};         ///< What a sync of its disk has lately taken.
    std::uint32_t load = 0;  ///< The readings and receipts that it has lately heard each second. 0 when lost.
    /// It has just stopped in order, as in a planned restart. It may be back within a command's deadline.
    bool restarts = false;
};

}  // namespace punctual
