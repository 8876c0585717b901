#include "punctual/mesh/ends/probing.hpp"

#include <algorithm>
#include <utility>

#include "punctual/mesh/ends/trial_share.hpp"

namespace punctual::mesh {
namespace {

/// Over a cycle, so that no two probes share a try. At q = 0.95, the proof is then complete before the sensor reports
/// its doubt, and the flow is not marked.
constexpr Duration probe_gap = 40ms;
/// A sensor that keeps changing its path sends no more than a probe in this time, beyond those of a few paths.
constexpr Duration long_run_gap = 1s;
constexpr int paths_in_a_row = 2;

std::int64_t most_probes(const FlowSpec& flow) { return probed_proofs * messages_for_a_proof(flow.q); }

}  // namespace

void Probing::follow(Instant now, const FlowSpec& flow, const PathReport& path, bool may_probe) {
    if (!present_.is(path)) {
        std::swap(present_, former_);
        const bool is_first = former_.hops == 0;
        if (!present_.is(path)) present_ = {path.via, path.hops, is_first ? now : now + probing_time};
    }
    const std::int64_t probes = most_probes(flow);
    paid_until_ = std::max(paid_until_, now);
    next_at_ = std::max(next_at_, now);
    // A bound that hovers at the deadline is soon in doubt again, so probes that have begun go on.
    const bool in_doubt = path.strict_verdict != Verdict::fits || present_.probes > 0;
    is_wanted_ = may_probe && in_doubt && present_.probes < probes && now < present_.probed_until &&
                 paid_until_ < now + paths_in_a_row * probes * long_run_gap;
}

std::optional<PathProbe> Probing::take(Instant now, const FlowSpec& flow) {
    if (now < due()) return std::nullopt;
    next_at_ = now + std::max(probe_gap, scaled(air_of(flow.payload_bytes), 1 / most_for_a_trial_in_rank));
    paid_until_ += long_run_gap;
    is_wanted_ = present_.probes + 1 < most_probes(flow);
    return PathProbe{.number = present_.probes++, .hops = present_.hops, .via = present_.via};
}

Payload encode(const PathProbe& probe, const FlowSpec& flow) {
    Payload payload{probe.hops};
    put_uint(payload, number(probe.via), sizeof probe.via);
    put_uint(payload, probe.number, sizeof probe.number);
    payload.resize(std::max<std::size_t>(payload.size(), flow.payload_bytes));
    return payload;
}

PathProbe decode_probe(const Payload& payload) {
    ByteReader reader(view(payload));
    PathProbe probe;
    probe.hops = static_cast<std::uint8_t>(reader.take_uint(sizeof probe.hops));
    probe.via = static_cast<Address>(reader.take_uint(sizeof probe.via));
    probe.number = static_cast<std::uint16_t>(reader.take_uint(sizeof probe.number));
    return probe;
}

}  // namespace punctual::mesh
