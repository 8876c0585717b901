#include "punctual/mesh/frame/proof_body.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "punctual/mesh/frame/bits.hpp"
#include "punctual/mesh/frame/short_time.hpp"
#include "punctual/wire/codec.hpp"

namespace punctual::mesh {
namespace {

// The first byte has a heartbeat's verdict, or else one of these.
constexpr std::uint8_t gap_code = 6;  ///< A gap has one more byte. With more than that, it is a `FailSafeReport`.
constexpr std::uint8_t report_code = 7;
static_assert(number(Verdict::over_rate) < gap_code);

constexpr std::size_t verdict_bits = 3;
constexpr std::size_t state_bits = 3;
constexpr std::uint64_t of_a_valve = 7;  ///< In the place of a state.
constexpr std::size_t usual_hops_bits = 3;
constexpr std::size_t usual_id_bits = 11;  ///< Of a flow's number or an address.
/// A sibling whose number is near its signer's has only the step between the two.
constexpr std::size_t step_bits = 4;
constexpr int least_step = -(1 << (step_bits - 1));
constexpr std::size_t place_bits = std::countr_zero(serial_block);
constexpr std::size_t life_bits = 16;
constexpr std::size_t watchdog_bits = 16;
constexpr std::size_t digit_bits = 4;

using PayloadWriter = BasicBitWriter<Payload>;

// A bound is above zero, so zero can stand for none.
std::uint8_t bound_byte(const std::optional<Duration>& bound) { return bound ? to_byte_time(*bound) : 0; }

std::optional<Duration> take_bound(BitReader& in) {
    const std::uint32_t code = in.take_byte();
    return code == 0 ? std::nullopt : std::optional(ByteTime::decode(code));
}

// A watchdog is a 16-bit floating-point number of milliseconds.
constexpr int watchdog_mantissa_bits = 11;
constexpr std::uint64_t largest_watchdog_code = UINT16_MAX;

Duration watchdog_of(std::uint64_t code) {
    const std::uint64_t shift = std::max<std::uint64_t>(code >> watchdog_mantissa_bits, 1) - 1;
    return 1ms * static_cast<std::int64_t>((code - (shift << watchdog_mantissa_bits)) << shift);
}

std::uint64_t watchdog_code(Duration watchdog) {
    const auto ms = static_cast<std::uint64_t>(std::max(watchdog, 0us) / 1ms);
    const std::uint64_t shift = std::max<std::uint64_t>(std::bit_width(ms >> watchdog_mantissa_bits), 1) - 1;
    const std::uint64_t below = std::min((shift << watchdog_mantissa_bits) + (ms >> shift), largest_watchdog_code - 1);
    return watchdog_of(below) < watchdog ? below + 1 : below;
}

/// Its hexadecimal digits, after their number less one.
void put_count(PayloadWriter& out, std::uint64_t count) {
    const std::size_t further_digits = (std::bit_width(count | 1) - 1) / digit_bits;
    out.put(further_digits, digit_bits);
    for (std::size_t digit = 0; digit <= further_digits; ++digit) out.put(count >> digit * digit_bits, digit_bits);
}

std::uint64_t take_count(BitReader& in) {
    const std::uint64_t further_digits = in.take(digit_bits);
    std::uint64_t count = 0;
    for (std::size_t digit = 0; digit <= further_digits; ++digit) count |= in.take(digit_bits) << digit * digit_bits;
    return count;
}

/// A flag says whether it needs more than the `usual_bits`.
template <class Number>
void put_small(PayloadWriter& out, Number value, std::size_t usual_bits) {
    const auto bits = static_cast<std::uint64_t>(value);
    out.put_flag(bits >> usual_bits != 0);
    out.put(bits, bits >> usual_bits != 0 ? byte_bits * sizeof(Number) : usual_bits);
}

template <class Number>
Number take_small(BitReader& in, std::size_t usual_bits) {
    return in.take<Number>(in.take_flag() ? byte_bits * sizeof(Number) : usual_bits);
}

/// The `usual` one takes one bit.
void put_verdict(PayloadWriter& out, Verdict verdict, Verdict usual) {
    out.put_flag(verdict != usual);
    if (verdict != usual) out.put(number(verdict), verdict_bits);
}

Verdict take_verdict(BitReader& in, Verdict usual) { return in.take_flag() ? in.take<Verdict>(verdict_bits) : usual; }

// A sending log's first byte has its number of runs, and above that, these.
constexpr std::size_t run_count_bits = 3;
constexpr std::uint8_t has_since_last = 0x08;
constexpr std::uint8_t has_start = 0x10;
constexpr std::uint8_t has_spell = 0x20;
constexpr std::uint8_t started_in_this_spell = 0x40;
constexpr std::uint8_t started_in_another_spell = 0x80;

/// Times are whole milliseconds, and every number is a varint.
Buffer encoded_log(const SendingLog& log, Serial next_serial) {
    const std::uint32_t first_spell = log.start ? log.start->spell : 0;
    const std::uint8_t started_in = first_spell == log.spell ? started_in_this_spell : started_in_another_spell;
    const std::size_t runs = std::min<std::size_t>(log.runs.size(), (1U << run_count_bits) - 1);
    Buffer bytes{static_cast<std::uint8_t>(runs | (log.since_last ? has_since_last : 0) | (log.start ? has_start : 0) |
                                           (log.spell != 0 ? has_spell : 0) | (first_spell != 0 ? started_in : 0))};
    const auto put_time = [&](Duration time) { punctual::encode(bytes, static_cast<std::uint64_t>(time / 1ms)); };
    for (const SendingLog::Run& run : std::span(log.runs).first(runs)) {
        punctual::encode(bytes, run.readings);
        put_time(run.gap);
    }
    if (log.since_last) put_time(*log.since_last);
    if (log.start) {
        punctual::encode(bytes, next_serial / serial_block - log.start->serial / serial_block);
        put_time(log.start->ago);
    }
    if (log.spell != 0) punctual::encode(bytes, log.spell);
    if (first_spell != 0 && first_spell != log.spell) punctual::encode(bytes, first_spell);
    if (log.spell != 0 || first_spell != 0) put_time(log.period);
    return bytes;
}

std::optional<SendingLog> decode_log(ByteView bytes, Serial next_serial) {
    const std::uint8_t first = bytes.front();
    codec::Decoder decoder(bytes.subspan(1));
    const auto take_count = [&] {
        std::uint64_t count = 0;
        decoder.take(count);
        return count;
    };
    const auto take_time = [&] {
        return Duration{1ms *
                        static_cast<std::int64_t>(std::min<std::uint64_t>(take_count(), codec::max_ticks / 1000))};
    };
    SendingLog log;
    log.runs.resize(low_bits(first, run_count_bits));
    for (SendingLog::Run& run : log.runs) {
        decoder.take(run.readings);
        run.gap = take_time();
    }
    if ((first & has_since_last) != 0) log.since_last = take_time();
    if ((first & has_start) != 0) {
        const std::uint64_t block = next_serial / serial_block;
        log.start = {(block - std::min(take_count(), block)) * serial_block, take_time()};
    }
    if ((first & has_spell) != 0) decoder.take(log.spell);
    std::uint32_t first_spell = (first & started_in_this_spell) != 0 ? log.spell : 0;
    if ((first & started_in_another_spell) != 0) decoder.take(first_spell);
    if (log.start) log.start->spell = first_spell;
    if (log.spell != 0 || first_spell != 0) log.period = take_time();
    return decoder.ok() && decoder.at_end() ? std::optional(log) : std::nullopt;
}

void put_path(PayloadWriter& out, const PathReport& path, bool has_bounds) {
    put_verdict(out, path.verdict, Verdict::fits);
    put_small(out, path.hops, usual_hops_bits);
    put_small(out, path.via, usual_id_bits);
    if (!has_bounds) return;
    out.put(bound_byte(path.bound), byte_bits);
    put_verdict(out, path.strict_verdict, path.verdict);
}

bool take_path(BitReader& in, PathReport& path, bool has_bounds) {
    path.verdict = take_verdict(in, Verdict::fits);
    path.hops = take_small<std::uint8_t>(in, usual_hops_bits);
    path.via = take_small<Address>(in, usual_id_bits);
    if (has_bounds) {
        path.bound = take_bound(in);
        path.strict_verdict = take_verdict(in, path.verdict);
    }
    return std::max(path.verdict, path.strict_verdict) <= Verdict::over_rate;
}

void put_report(Payload& payload, const ProofBody& proof) {
    PayloadWriter out(payload);
    out.put_flag(!proof.report);
    if (!proof.report) {
        put_path(out, proof.path.value(), true);
        return out.finish();
    }
    const ProofBody::Report& report = *proof.report;
    out.put(report.watchdog ? of_a_valve : number(report.state), state_bits);
    out.put_flag(report.spare);
    put_path(out, report.path, !report.watchdog);
    if (report.watchdog) out.put(watchdog_code(*report.watchdog), watchdog_bits);
    put_count(out, report.next_serial);
    put_count(out, report.boot.count);
    out.put(report.boot.life, life_bits);
    out.put_flag(report.meaning > Meaning::bare_float);
    if (report.meaning > Meaning::bare_float) out.put(number(report.meaning), byte_bits * sizeof(Meaning));
    out.finish();
    if (!report.sending) return;
    SendingLog log = *report.sending;
    Buffer bytes = encoded_log(log, report.next_serial);
    while (payload.size() + bytes.size() > max_payload_bytes && !log.runs.empty()) {
        log.runs.pop_back();
        bytes = encoded_log(log, report.next_serial);
    }
    if (payload.size() + bytes.size() <= max_payload_bytes) payload.insert(payload.end(), bytes.begin(), bytes.end());
}

bool take_report(ByteView bytes, ProofBody& proof) {
    BitReader in(bytes);
    if (in.take_flag()) return take_path(in, proof.path.emplace(), true) && in.ok() && in.at_end();
    ProofBody::Report& report = proof.report.emplace(ProofBody::Report{});
    const std::uint64_t state = in.take(state_bits);
    report.spare = in.take_flag();
    if (!take_path(in, report.path, state != of_a_valve)) return false;
    if (state == of_a_valve) {
        report.watchdog = watchdog_of(in.take(watchdog_bits));
    } else {
        report.state = static_cast<FlowState>(state);
    }
    report.next_serial = take_count(in);
    report.boot = {.count = take_count(in), .life = in.take<std::uint16_t>(life_bits)};
    if (in.take_flag()) report.meaning = in.take<Meaning>(byte_bits * sizeof(Meaning));
    if (!in.at_end()) {
        report.sending = decode_log(in.rest(), report.next_serial);
        if (!report.sending) return false;
    }
    return in.ok() && report.state <= FlowState::closed && report.meaning != Meaning::unstated;
}

void put_sibling(PayloadWriter& out, const ProofBody::Sibling& sibling, const ProofBody::Sibling& signer) {
    const int step = number(sibling.flow) - number(signer.flow);
    const bool is_near = step >= least_step && step < -least_step;
    out.put_flag(is_near);
    is_near ? out.put(step - least_step, step_bits) : put_small(out, sibling.flow, usual_id_bits);
    out.put(sibling.next_serial, place_bits);
    const bool apart = sibling.next_serial / serial_block != signer.next_serial / serial_block;
    out.put_flag(apart || sibling.verdict != signer.verdict);
    if (!apart && sibling.verdict == signer.verdict) return;
    put_verdict(out, sibling.verdict, signer.verdict);
    out.put_flag(apart);
    if (apart) put_count(out, sibling.next_serial / serial_block);
}

ProofBody::Sibling take_sibling(BitReader& in, const ProofBody::Sibling& signer) {
    const FlowId flow = in.take_flag() ? static_cast<FlowId>(static_cast<std::uint16_t>(
                                             number(signer.flow) + in.take<int>(step_bits) + least_step))
                                       : take_small<FlowId>(in, usual_id_bits);
    ProofBody::Sibling sibling{flow, in.take(place_bits), signer.verdict};
    Serial block = signer.next_serial / serial_block;
    if (in.take_flag()) {
        sibling.verdict = take_verdict(in, signer.verdict);
        if (in.take_flag()) block = take_count(in);
    }
    sibling.next_serial += block * serial_block;
    return sibling;
}

bool take_siblings(ByteView bytes, const ProofBody::Sibling& signer, ProofBody& proof) {
    BitReader in(bytes);
    while (!in.at_end() && proof.siblings.size() < ProofBody::most_siblings) {
        if (proof.siblings.emplace_back(take_sibling(in, signer)).verdict > Verdict::over_rate) return false;
    }
    return in.ok() && in.at_end();
}

}  // namespace

Payload encode(const ProofBody& proof, Serial serial, FlowId flow) {
    const bool reports = proof.report || proof.path;
    const std::uint8_t code = reports ? report_code : proof.is_heartbeat() ? number(proof.verdict) : gap_code;
    Payload payload{static_cast<std::uint8_t>(code * ProofBody::beats + proof.beat % ProofBody::beats)};
    if (reports) {
        put_report(payload, proof);
    } else if (proof.short_gap) {
        put_uint(payload, ByteTime::floor(*proof.short_gap), 1);
    } else if (proof.fail_safes) {
        std::ranges::copy(proof.fail_safes->bytes(), std::back_inserter(payload));
    } else {
        PayloadWriter out(payload);
        for (const ProofBody::Sibling& sibling : proof.siblings)
            put_sibling(out, sibling, {flow, serial, proof.verdict});
        out.finish();
    }
    return payload;
}

std::optional<ProofBody> decode_proof(const Payload& payload, Serial serial, FlowId flow) {
    ByteReader reader(view(payload));
    const std::uint64_t first = reader.take_uint(1);
    const std::uint64_t code = first / ProofBody::beats;
    ProofBody proof{.beat = static_cast<std::uint8_t>(first % ProofBody::beats)};
    bool sound = true;
    if (code == report_code) {
        sound = take_report(reader.take(reader.left()), proof);
    } else if (code == gap_code && reader.left() > 1) {
        proof.fail_safes = FailSafeReport::from_bytes(reader.take(reader.left()));
        sound = proof.fail_safes.has_value();
    } else if (code == gap_code) {
        proof.short_gap = ByteTime::decode(static_cast<std::uint32_t>(reader.take_uint(1)));
    } else {
        proof.verdict = static_cast<Verdict>(code);
        sound = take_siblings(reader.take(reader.left()), {flow, serial, proof.verdict}, proof);
    }
    return sound && reader.ok() && reader.left() == 0 ? std::optional(proof) : std::nullopt;
}

}  // namespace punctual::mesh
