#pragma once

#include "punctual/mesh/join/caller.hpp"

namespace punctual::mesh {

/// Between a notice and its start, calls the new plan's next hops whose clocks no beacon has brought. To ask in the new
/// plan's own slots would hold messages up for two cycles.
class ClockCalls {
public:
    ClockCalls(JoinState& state, Caller& caller) : state_(state), caller_(caller) {}

    Instant run(Instant now);

private:
    JoinState& state_;
    Caller& caller_;
    Instant call_at_ = never;
};

}  // namespace punctual::mesh
