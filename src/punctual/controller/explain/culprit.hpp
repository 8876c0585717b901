#pragma once

#include <optional>

#include "punctual/controller/surroundings.hpp"

namespace punctual::control {

/// A gateway's fault that lies behind a mark. The rules that mark a flow see only its symptoms, such as misses.
struct Culprit {
    Cause cause = Cause::gateway_lost;  ///< Or `slow_disk`.
    Address gateway{};
    bool over = false;
    /// Whether it takes the symptom's place as the mark's cause. It is named in the reason either way.
    bool is_cause = true;
    Instant found;  ///< When the fault last accounted for the mark by itself.

    /// Whether an engineer would be told the same.
    bool operator==(const Culprit& other) const {
        return std::tie(cause, gateway, over, is_cause) ==
               std::tie(other.cause, other.gateway, other.over, other.is_cause);
    }
};

/// A flow that is degraded or refused.
struct Symptom {
    Cause cause = Cause::none;
    Instant since;   ///< When it was last admitted; long ago if it never was.
    Instant heard;   ///< Its device's last sign of life.
    Instant missed;  ///< When its latest miss was counted.
};

/// Whether a path's running short of room or of ways can lead to this cause.
bool is_of_the_path(Cause cause);

/// `before` is what was found earlier in the same mark.
std::optional<Culprit> find_culprit(const Symptom& symptom, const FlowSpec& spec, const Surroundings& around,
                                    const std::optional<Culprit>& before);

}  // namespace punctual::control
