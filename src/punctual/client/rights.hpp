#pragma once

#include "punctual/client/access.hpp"

namespace punctual::client {

enum class Right : std::uint8_t { command, take_over, configure };

/// What the audit trail says of a try without that right, such as "may not take valves over".
std::string refusal_of(Right right);
/// The same for the user, with its cure. Empty if the client has the right.
std::string lack_of(Right right, const net::Identity& client);

/// Throws BadInput unless the credential has that right. Before it does, it takes up to two seconds to tell the
/// gateways, for their audit trail.
void require_right(Right right, const Access& access);

}  // namespace punctual::client
