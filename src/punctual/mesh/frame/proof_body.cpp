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

// Above a report's verdict.
constexpr std::size_t state_shift = 3;
constexpr std::uint64_t of_a_valve = 7;      ///< In the place of a state.
constexpr std::uint64_t has_meaning = 0x40;  ///< Otherwise it is a bare float.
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

/// A byte of width, and then only the bytes that are needed.
void put_count(Payload& payload, std::uint64_t count) {
    const std::size_t width = bytes_for(std::bit_width(count));
    put_uint(payload, width, 1);
    put_uint(payload, count, width);
}

std::uint64_t take_count(ByteReader& reader) {
    return reader.take_uint(std::min<std::size_t>(reader.take_uint(1), sizeof(std::uint64_t)));
}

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

void put_report(Payload& payload, const ProofBody::Report& report) {
    const PathReport& path = report.path;
    const std::uint64_t flags =
        (report.meaning > Meaning::bare_float ? has_meaning : 0) | (report.spare ? is_spare : 0);
    const std::uint64_t state = report.watchdog ? of_a_valve : number(report.state);
    put_uint(payload, number(path.verdict) | state << state_shift | flags, 1);
    payload.push_back(path.hops);
    if (report.watchdog) {
        put_uint(payload, watchdog_code(*report.watchdog), 2);
    } else {
        payload.insert(payload.end(), {bound_byte(path.bound), number(path.strict_verdict)});
    }
    put_uint(payload, number(path.via), 2);
    put_count(payload, report.next_serial);
    put_count(payload, report.boot.count);
    put_uint(payload, report.boot.life, 2);
    if ((flags & has_meaning) != 0) put_uint(payload, number(report.meaning), sizeof(Meaning));
    if (!report.sending) return;
    SendingLog log = *report.sending;
    Buffer bytes = encoded_log(log, report.next_serial);
    while (payload.size() + bytes.size() > max_payload_bytes && !log.runs.empty()) {
        log.runs.pop_back();
        bytes = encoded_log(log, report.next_serial);
    }
    if (payload.size() + bytes.size() <= max_payload_bytes) payload.insert(payload.end(), bytes.begin(), bytes.end());
}

bool take_report(ByteReader& reader, ProofBody::Report& report) {
    PathReport& path = report.path;
    const std::uint64_t standing = reader.take_uint(1);
    path.verdict = static_cast<Verdict>(low_bits(standing, state_shift));
    report.spare = (standing & is_spare) != 0;
    path.hops = static_cast<std::uint8_t>(reader.take_uint(1));
    if (const std::uint64_t state = (standing & ~(has_meaning | is_spare)) >> state_shift; state == of_a_valve) {
        report.watchdog = watchdog_of(reader.take_uint(2));
    } else {
        report.state = static_cast<FlowState>(state);
        path.bound = take_bound(reader);
        path.strict_verdict = static_cast<Verdict>(reader.take_uint(1));
    }
    path.via = static_cast<Address>(reader.take_uint(2));
    report.next_serial = take_count(reader);
    report.boot = {.count = take_count(reader), .life = static_cast<std::uint16_t>(reader.take_uint(2))};
    if ((standing & has_meaning) != 0) report.meaning = static_cast<Meaning>(reader.take_uint(sizeof(Meaning)));
    if (reader.left() > 0) {
        report.sending = decode_log(reader.take(reader.left()), report.next_serial);
        if (!report.sending) return false;
    }
    return std::max(path.verdict, path.strict_verdict) <= Verdict::over_rate && report.state <= FlowState::closed &&
           report.meaning != Meaning::unstated;
}

void put_sibling(Payload& payload, const ProofBody::Sibling& sibling, const ProofBody::Sibling& signer) {
    const int step = number(sibling.flow) - number(signer.flow);
    const bool is_near = step != 0 && std::in_range<std::int8_t>(step);
    const bool differs = sibling.verdict != signer.verdict;
    const bool apart = sibling.next_serial / serial_block != signer.next_serial / serial_block;
    payload.push_back(static_cast<std::uint8_t>(is_near ? step : 0));
    if (!is_near) put_uint(payload, number(sibling.flow), 2);
    put_uint(payload, sibling.next_serial % serial_block | (differs ? has_verdict : 0) | (apart ? has_block : 0), 2);
    if (differs) payload.push_back(number(sibling.verdict));
    if (apart) put_count(payload, sibling.next_serial / serial_block);
}

bool take_sibling(ByteReader& reader, ProofBody::Sibling& sibling, const ProofBody::Sibling& signer) {
    const auto step = static_cast<std::int8_t>(reader.take_uint(1));
    sibling.flow =
        step != 0 ? static_cast<FlowId>(number(signer.flow) + step) : static_cast<FlowId>(reader.take_uint(2));
    const std::uint64_t word = reader.take_uint(2);
    sibling.verdict = (word & has_verdict) != 0 ? static_cast<Verdict>(reader.take_uint(1)) : signer.verdict;
    const Serial block = (word & has_block) != 0 ? take_count(reader) : signer.next_serial / serial_block;
    sibling.next_serial = block * serial_block + word % serial_block;
    return sibling.verdict <= Verdict::over_rate;
}

}  // namespace

Payload encode(const ProofBody& proof, Serial serial, FlowId flow) {
    const std::uint8_t code = proof.report ? report_code : proof.is_heartbeat() ? number(proof.verdict) : gap_code;
    Payload payload{static_cast<std::uint8_t>(code * ProofBody::beats + proof.beat % ProofBody::beats)};
    if (proof.report) {
        put_report(payload, *proof.report);
    } else if (proof.short_gap) {
        put_uint(payload, ByteTime::floor(*proof.short_gap), 1);
    } else if (proof.fail_safes) {
        std::ranges::copy(proof.fail_safes->bytes(), std::back_inserter(payload));
    } else {
        for (const ProofBody::Sibling& sibling : proof.siblings)
            put_sibling(payload, sibling, {flow, serial, proof.verdict});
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
        sound = take_report(reader, proof.report.emplace(ProofBody::Report{}));
    } else if (code == gap_code && reader.left() > 1) {
        proof.fail_safes = FailSafeReport::from_bytes(reader.take(reader.left()));
        sound = proof.fail_safes.has_value();
    } else if (code == gap_code) {
        proof.short_gap = ByteTime::decode(static_cast<std::uint32_t>(reader.take_uint(1)));
    } else {
        proof.verdict = static_cast<Verdict>(code);
        while (sound && reader.left() > 0 && proof.siblings.size() < ProofBody::most_siblings)
            sound = take_sibling(reader, proof.siblings.emplace_back(), {flow, serial, proof.verdict});
    }
    return sound && reader.ok() && reader.left() == 0 ? std::optional(proof) : std::nullopt;
}

}  // namespace punctual::mesh
