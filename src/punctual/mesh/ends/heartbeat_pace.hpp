#pragma once

#include "punctual/core/flow.hpp"

namespace punctual::mesh {

/// The longest that a device leaves a flow without news. A controller must charge silence at a sensor's fastest rate,
/// so a small budget needs news sooner than the lease does.
Duration longest_silence(const FlowSpec& flow);

/// Whether a sensor's budget leaves its news no time to wait for company at every hop, if it sends at this pace.
bool needs_urgent_news(const FlowSpec& flow, Duration pace);
/// The same at its fastest pace, unless no news could come in time.
bool needs_urgent_news(const FlowSpec& flow);

}  // namespace punctual::mesh
