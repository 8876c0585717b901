#include "punctual/mesh/frame/proof_body.hpp"

#include <algorithm>
#include <bit>

#include "punctual/mesh/frame/bits.hpp"
#include "punctual/mesh/frame/short_time.hpp"

namespace punctual::mesh {
namespace {

// A bound is above zero, so zero can stand for none.
std::uint8_t bound_byte(const std::optional<Duration>& bound) { return bound ? to_byte_time(*bound) : 0; }

std::optional<Duration> take_bound(ByteReader& reader) {
    const auto code = static_cast<std::uint32_t>(reader.take_uint(1));
    return code == 0 ? std::nullopt : std::optional(ByteTime::decode(code));
}

/// A byte of width, and then only the bytes that are needed.
void put_count(Payload& payload, std::uint64_t count) {
    const std::size_t width = bytes_for(std::bit_width(count));
    put_uint(payload, width, 1);
    put_uint(payload, count, width);
}

std::uint64_t take_count(ByteReader& reader) {
    return reader.take_uint(std::min<std::size_t>(reader.take_uint(1), sizeof(std::uint64_t)));
}

}  // namespace

Payload encode(const ProofBody& proof) {
    Payload payload{proof.beat};
    if (proof.report) {
        const PathReport& path = proof.report->path;
        payload.insert(payload.end(),
                       {number(path.verdict), path.hops, bound_byte(path.bound), bound_byte(path.chebyshev_bound)});
        put_uint(payload, number(path.via), 2);
        put_count(payload, proof.report->next_serial);
        put_count(payload, proof.report->boot.count);
        put_uint(payload, proof.report->boot.life, 2);
        if (proof.report->steady_from) put_count(payload, *proof.report->steady_from);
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
        proof.report->next_serial = take_count(reader);
        proof.report->boot = {.count = take_count(reader), .life = static_cast<std::uint16_t>(reader.take_uint(2))};
        if (reader.left() > 0) proof.report->steady_from = take_count(reader);
        if (path.verdict > Verdict::over_rate) return std::nullopt;
    }
    return reader.ok() && reader.left() == 0 ? std::optional(proof) : std::nullopt;
}

}  // namespace punctual::mesh
