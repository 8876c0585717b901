#pragma once

#include <map>
#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/admission.hpp"
#include "punctual/wire/control.hpp"

// How far an observer may trust the controllers' status messages that gateways pass on to it.
namespace punctual::control {

/// A status message that is older than this was held up on its way, and may no longer be true.
inline constexpr Duration hearsay_life = 1s;

/// Whether a mark keeps this cause until a new controller has judged the flow. Faults of the gateways or of the old
/// controller don't last: that the new one is heard suggests that they are over.
bool outlasts_its_controller(Cause cause);

/// Filters out old claims. Each comes through several gateways, any of which may delay it.
class ClaimOrder {
public:
    /// Whether these claims are recent, and newer than any other from the same controller.
    bool is_news(Instant now, const wire::Claims& claims);

private:
    struct Newest {
        std::uint64_t number = 0;
        Instant heard;
    };

    std::map<std::uint64_t, Newest> newest_;  ///< By instance.
};

/// Gives an observer's valve the state that its controller claims, by steps that the rules of states allow: a new
/// controller starts at `pending`, whatever the last had promised. Returns whether anything changed.
bool follow_claim(Lookout& lookout, const wire::Claim& claim, Admission& admission);

}  // namespace punctual::control
