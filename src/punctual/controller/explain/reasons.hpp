#pragma once

#include <string>
#include <string_view>

#include "punctual/controller/status.hpp"
#include "punctual/controller/surroundings.hpp"

namespace punctual::control {

/// Fills in a marked flow's reason and the device to blame. `rival` is the controller in charge, if that is known.
void explain(FlowStatus& status, const FlowSpec& spec, const Surroundings& around, std::string_view rival);
/// The same for a flow that misses while the gateway that it last came by does not answer.
void blame_gateway(FlowStatus& status, Address gateway, const Surroundings& around);

}  // namespace punctual::control
