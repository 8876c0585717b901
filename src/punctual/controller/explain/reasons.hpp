#pragma once

#include "punctual/controller/explain/diagnosis.hpp"

namespace punctual::control {

/// Fills in the device to blame and the reason, from the status's cause and path. A gateway's fault changes the cause.
/// `rival` names the controller that has the valve, if one does.
void explain(FlowStatus& status, const FlowSpec& spec, const Surroundings& around, std::string_view rival,
             const Diagnosis& diagnosis);

/// For a flow whose budget counts as spent because its misses are not known. If its checkpoints are lost for good, so
/// many messages are still `to_come` before that no longer matters.
void explain_unknown_past(FlowStatus& status, const Surroundings& around, int to_come);

/// Adds to the reason of a sensor whose bound does not fit that so many readings on time would prove its path.
void explain_proof(FlowStatus& status, std::int64_t readings);

}  // namespace punctual::control
