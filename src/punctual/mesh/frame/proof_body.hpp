#pragma once

#include <optional>

#include "punctual/core/evidence.hpp"

namespace punctual::mesh {

/// The payload of a `Kind::proof` message: a plain heartbeat, a report, or word of a short gap.
struct ProofBody {
    struct Report {
        PathReport path;
        Serial next_serial = 0;  ///< Whole, for a gateway that does not know the flow's block.
        std::optional<Serial> steady_from;
        BootReport boot;
    };
    std::uint8_t beat = 0;  ///< Keeps two heartbeats of an idle flow from looking like copies.
    std::optional<Report> report;
    std::optional<Duration> short_gap;  ///< Never with a report.
};

Payload encode(const ProofBody& proof);
std::optional<ProofBody> decode_proof(const Payload& payload);

}  // namespace punctual::mesh
