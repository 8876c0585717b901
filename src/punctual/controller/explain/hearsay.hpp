#pragma once

#include <map>
#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/admission.hpp"
#include "punctual/wire/control.hpp"

// What an observer may believe of the words that gateways pass on from controllers.
namespace punctual::control {

/// A word that is older than this says nothing of the present. It has lain in a socket.
inline constexpr Duration hearsay_life = 1s;

/// Whether a mark keeps this cause while the next controller has yet to decide. What ailed the gateways or the last
/// controller may well be over, since the next is heard.
bool outlasts_its_controller(Cause cause);

/// Claims come by several gateways, any of which may hold them up.
class ClaimOrder {
public:
    /// Whether they are recent, and later than all that their controller was heard to say before.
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
