#pragma once

#include "punctual/renewal/certificates.hpp"

namespace punctual::renewal {

/// How a plant's certificates and keys stand, by what its running parts report.
struct Standing {
    std::vector<std::string> lines;
    /// Something is due or unfinished, or too few gateways answer to tell.
    bool needs_attention = false;
};

Standing standing_of(const live::StateFolder& state, GatewayPoll& gateways, const Certificates& certificates);

}  // namespace punctual::renewal
