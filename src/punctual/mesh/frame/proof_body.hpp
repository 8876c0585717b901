#pragma once

#include <optional>

#include "punctual/core/evidence.hpp"
#include "punctual/core/grant.hpp"
#include "punctual/mesh/frame/fail_safe_report.hpp"

namespace punctual::mesh {

/// The payload of a `Kind::proof` message: a heartbeat, a report or its path alone, word of a short gap, or a valve's
/// fail-safe actions.
struct ProofBody {
    struct Report {
        PathReport path;
        Serial next_serial = 0;  ///< Whole, for a gateway that does not know the flow's block.
        std::optional<SendingLog> sending;
        BootReport boot;
        /// The grant that a sensor holds.
        FlowState state = FlowState::pending;
        bool spare = false;
        Meaning meaning = Meaning::bare_float;  ///< With which a sensor seals its readings.
        /// A valve's, in the place of its path's bounds and of a grant. Above 4 s it is rounded up, by under 0.05%.
        std::optional<Duration> watchdog;
    };
    /// Another flow of readings from the same device, for which a heartbeat speaks too.
    struct Sibling {
        FlowId flow{};
        Serial next_serial = 0;
        Verdict verdict = Verdict::fits;

        bool operator==(const Sibling&) const = default;
    };
    static constexpr std::uint8_t beats = 32;
    /// A heartbeat that says nothing but a beat below this is *bare*: a frame holds its payload in two bits.
    static constexpr std::uint8_t bare_beats = 4;
    /// So many fit a payload, whatever their serials.
    static constexpr std::size_t most_siblings = 4;

    /// Modulo `beats`. It dates the proof (see occasions.hpp), and keeps two of an idle flow from looking like copies.
    std::uint8_t beat = 0;
    std::optional<Report> report;
    std::optional<Duration> short_gap;         ///< Never with a report.
    std::optional<FailSafeReport> fail_safes;  ///< Always alone.
    /// The verdict and the siblings are only a heartbeat's.
    Verdict verdict = Verdict::fits;
    boost::container::static_vector<Sibling, most_siblings> siblings;
    std::optional<PathReport> path;  ///< A sensor's, with nothing else of a report.

    [[nodiscard]] bool is_heartbeat() const { return !report && !path && !short_gap && !fail_safes; }
    /// The message's own serial, if the body has all of it.
    [[nodiscard]] std::optional<Serial> whole_serial() const {
        if (report) return report->next_serial;
        return fail_safes ? std::optional(fail_safes->next_serial) : std::nullopt;
    }
};

/// Siblings are shorter in the block of the message's own `serial`, near its `flow`, and with its verdict.
Payload encode(const ProofBody& proof, Serial serial = 0, FlowId flow = {});
std::optional<ProofBody> decode_proof(const Payload& payload, Serial serial = 0, FlowId flow = {});
/// Whether a proof is a heartbeat with this verdict. That needs no key.
inline bool has_verdict_of(const PayloadBytes& proof, Verdict verdict) {
    return !proof.empty() && proof[0] / ProofBody::beats == number(verdict);
}

}  // namespace punctual::mesh
