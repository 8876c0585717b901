#include "punctual/mesh/frame/proof_body.hpp"

#include <algorithm>
#include <bit>

#include "punctual/mesh/frame/bits.hpp"
#include "punctual/mesh/frame/short_time.hpp"

namespace punctual::mesh {
namespace {

// The first byte has a heartbeat's verdict, or else one of these.
constexpr std::uint8_t gap_code = 6;
constexpr std::uint8_t report_code = 7;
static_assert(number(Verdict::over_rate) < gap_code);

// Above a report's verdict.
constexpr std::size_t state_shift = 3;
constexpr std::uint64_t is_spare = 0x80;

// Above the low bits of a sibling's serial.
constexpr std::uint64_t has_verdict = serial_block;
constexpr std::uint64_t has_block = 2 * serial_block;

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

void put_report(Payload& payload, const ProofBody::Report& report) {
    const PathReport& path = report.path;
    put_uint(payload, number(path.verdict) | number(report.state) << state_shift | (report.spare ? is_spare : 0), 1);
    payload.insert(payload.end(), {path.hops, bound_byte(path.bound), bound_byte(path.chebyshev_bound)});
    put_uint(payload, number(path.via), 2);
    put_count(payload, report.next_serial);
    put_count(payload, report.boot.count);
    put_uint(payload, report.boot.life, 2);
    put_uint(payload, report.steady_readings, 2);
    if (report.steady_from) put_count(payload, *report.steady_from);
}

bool take_report(ByteReader& reader, ProofBody::Report& report) {
    PathReport& path = report.path;
    const std::uint64_t standing = reader.take_uint(1);
    path.verdict = static_cast<Verdict>(low_bits(standing, state_shift));
    report.state = static_cast<FlowState>((standing & ~is_spare) >> state_shift);
    report.spare = (standing & is_spare) != 0;
    path.hops = static_cast<std::uint8_t>(reader.take_uint(1));
    path.bound = take_bound(reader);
    path.chebyshev_bound = take_bound(reader);
    path.via = static_cast<Address>(reader.take_uint(2));
    report.next_serial = take_count(reader);
    report.boot = {.count = take_count(reader), .life = static_cast<std::uint16_t>(reader.take_uint(2))};
    report.steady_readings = static_cast<std::uint16_t>(reader.take_uint(2));
    if (reader.left() > 0) report.steady_from = take_count(reader);
    return path.verdict <= Verdict::over_rate && report.state <= FlowState::closed;
}

void put_sibling(Payload& payload, const ProofBody::Sibling& sibling, Serial block) {
    const bool unfit = sibling.verdict != Verdict::fits;
    const bool apart = sibling.next_serial / serial_block != block;
    put_uint(payload, number(sibling.flow), 2);
    put_uint(payload, sibling.next_serial % serial_block | (unfit ? has_verdict : 0) | (apart ? has_block : 0), 2);
    if (unfit) payload.push_back(number(sibling.verdict));
    if (apart) put_count(payload, sibling.next_serial / serial_block);
}

bool take_sibling(ByteReader& reader, ProofBody::Sibling& sibling, Serial block) {
    sibling.flow = static_cast<FlowId>(reader.take_uint(2));
    const std::uint64_t word = reader.take_uint(2);
    if ((word & has_verdict) != 0) sibling.verdict = static_cast<Verdict>(reader.take_uint(1));
    sibling.next_serial = ((word & has_block) != 0 ? take_count(reader) : block) * serial_block + word % serial_block;
    return sibling.verdict <= Verdict::over_rate;
}

}  // namespace

Payload encode(const ProofBody& proof, Serial serial) {
    const std::uint8_t code = proof.report ? report_code : proof.short_gap ? gap_code : number(proof.verdict);
    Payload payload{static_cast<std::uint8_t>(code * ProofBody::beats + proof.beat % ProofBody::beats)};
    if (proof.report) {
        put_report(payload, *proof.report);
    } else if (proof.short_gap) {
        put_uint(payload, ByteTime::floor(*proof.short_gap), 1);
    } else {
        for (const ProofBody::Sibling& sibling : proof.siblings) put_sibling(payload, sibling, serial / serial_block);
    }
    return payload;
}

std::optional<ProofBody> decode_proof(const Payload& payload, Serial serial) {
    ByteReader reader(view(payload));
    const std::uint64_t first = reader.take_uint(1);
    const std::uint64_t code = first / ProofBody::beats;
    ProofBody proof{.beat = static_cast<std::uint8_t>(first % ProofBody::beats)};
    bool sound = true;
    if (code == report_code) {
        sound = take_report(reader, proof.report.emplace(ProofBody::Report{}));
    } else if (code == gap_code) {
        proof.short_gap = ByteTime::decode(static_cast<std::uint32_t>(reader.take_uint(1)));
    } else {
        proof.verdict = static_cast<Verdict>(code);
        while (sound && reader.left() > 0 && proof.siblings.size() < ProofBody::most_siblings)
            sound = take_sibling(reader, proof.siblings.emplace_back(), serial / serial_block);
    }
    return sound && reader.ok() && reader.left() == 0 ? std::optional(proof) : std::nullopt;
}

}  // namespace punctual::mesh
