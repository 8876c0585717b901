#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "punctual/core/time.hpp"

namespace punctual {

/// What a client's certificate allows besides reading, and where and for how long it holds.
struct Permit {
    bool may_command = false;    ///< Valves that no working controller has, and the history of its own work.
    bool may_take_over = false;  ///< Valves that a working controller has.
    bool may_configure = false;  ///< The lists of devices and flows.
    /// The loops and flows that the client may read or command. None stands for the whole plant.
    std::vector<std::string> only;
    std::optional<UtcTime> until;

    static Permit full() { return {.may_command = true, .may_take_over = true, .may_configure = true}; }

    bool operator==(const Permit&) const = default;
};

/// Such as "read, command; only FIC-101; until 2027-03-01T00:00:00Z".
std::string to_text(const Permit& permit);
/// Such as 2027-03-01T00:00:00Z.
std::string to_the_second(UtcTime time);

}  // namespace punctual
