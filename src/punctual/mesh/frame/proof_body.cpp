#include "punctual/mesh/frame/proof_body.hpp"

#include "punctual/mesh/frame/short_time.hpp"

namespace punctual::mesh {
namespace {

// A bound is above zero, so zero can stand for none.
std::uint8_t bound_byte(const std::optional<Duration>& bound) { return bound ? to_byte_time(*bound) : 0; }

std::optional<Duration> take_bound(ByteReader& reader) {
    const auto code = static_cast<std::uint32_t>(reader.take_uint(1));
    return code == 0 ? std::nullopt : std::optional(ByteTime::decode(code));
}

}  // namespace

Payload encode(const ProofBody& proof) {
    Payload payload{proof.beat};
    if (proof.report) {
        const PathReport& path = proof.report->path;
        payload.insert(payload.end(),
                       {number(path.verdict), path.hops, bound_byte(path.bound), bound_byte(path.chebyshev_bound)});
        put_uint(payload, number(path.via), 2);
        put_uint(payload, proof.report->next_serial, 8);
        if (proof.report->steady_from) put_uint(payload, *proof.report->steady_from, 8);
    } else if (proof.short_gap) {
        put_uint(payload, ByteTime::floor(*proof.short_gap), 1);
    }
    return payload;
}

std::optional<ProofBody> decode_proof(const Payload& payload) {
    ByteReader reader(view(payload));
    ProofBody proof{.beat = static_cast<std::uint8_t>(reader.take_uint(1))};
    if (reader.left() == 1) {
        proof.short_gap = ByteTime::decode(static_cast<std::uint32_t>(reader.take_uint(1)));
    } else if (reader.left() > 0) {
        proof.report = ProofBody::Report{.path = {.verdict = static_cast<Verdict>(reader.take_uint(1))}};
        PathReport& path = proof.report->path;
        path.hops = static_cast<std::uint8_t>(reader.take_uint(1));
        path.bound = take_bound(reader);
        path.chebyshev_bound = take_bound(reader);
        path.via = static_cast<Address>(reader.take_uint(2));
        proof.report->next_serial = reader.take_uint(8);
        if (reader.left() > 0) proof.report->steady_from = reader.take_uint(8);
        if (path.verdict > Verdict::over_rate) return std::nullopt;
    }
    return reader.ok() && reader.left() == 0 ? std::optional(proof) : std::nullopt;
}

}  // namespace punctual::mesh
