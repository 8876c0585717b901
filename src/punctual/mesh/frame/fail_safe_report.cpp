#include "punctual/mesh/frame/fail_safe_report.hpp"

#include "punctual/mesh/frame/bits.hpp"
#include "punctual/wire/codec.hpp"

namespace punctual::mesh {
namespace {

// The bits of a report's fourth number, which say which parts come between it and the actions.
constexpr std::uint8_t has_since_start = 1;
constexpr std::uint8_t has_lost_since = 2;
constexpr std::uint8_t has_value = 4;
constexpr std::uint8_t has_digest = 8;
// The number of actions is above them.
constexpr int part_bits = 4;

Duration from_whole_ms(std::uint64_t count) {
    return 1ms * static_cast<std::int64_t>(std::min<std::uint64_t>(count, codec::max_ticks / 1000));
}

}  // namespace

Buffer FailSafeReport::bytes() const {
    Buffer out;
    const auto put = [&](const auto&... field) { (punctual::encode(out, field), ...); };
    const unsigned parts = (since_start_ms != 0 ? has_since_start : 0) |
                           (lost_since != RoughDate{} ? has_lost_since : 0) | (value.empty() ? 0 : has_value) |
                           (digest ? has_digest : 0);
    put(next_serial, number(first) >> fail_safe_count_bits, low_bits(number(first), fail_safe_count_bits),
        actions.size() << part_bits | parts);
    if ((parts & has_since_start) != 0) put(since_start_ms);
    if ((parts & has_lost_since) != 0) put(lost_since);
    if ((parts & has_value) != 0) {
        PayloadBytes before_zeros(value.begin(), value.end());
        while (!before_zeros.empty() && before_zeros.back() == 0) before_zeros.pop_back();
        put(value.label.meaning, value.size(), before_zeros);
    }
    if (digest) put(*digest);
    for (const Action& action : actions) {
        put(action.age_ms);
        if (&action != &actions.front()) put(action.serials_since);
    }
    return out;
}

std::optional<FailSafeReport> FailSafeReport::from_bytes(ByteView bytes) {
    codec::Decoder decoder(bytes);
    const auto take = [&](auto&... field) { (decoder.take(field), ...); };
    FailSafeReport report;
    std::uint32_t start = 0;
    std::uint32_t count = 0;
    std::uint16_t parts = 0;
    std::uint8_t value_size = 0;
    take(report.next_serial, start, count, parts);
    report.first = FailSafeId{std::uint64_t{start} << fail_safe_count_bits | count};
    if ((parts & has_since_start) != 0) take(report.since_start_ms);
    if ((parts & has_lost_since) != 0) take(report.lost_since);
    if ((parts & has_value) != 0) take(report.value.label.meaning, value_size, report.value);
    if ((parts & has_digest) != 0) take(report.digest.emplace());
    for (int left = parts >> part_bits; left > 0 && decoder.ok(); --left) {
        take(report.actions.emplace_back().age_ms);
        if (report.actions.size() > 1) take(report.actions.back().serials_since);
    }
    if (!decoder.ok() || !decoder.at_end() || value_size < report.value.size() || value_size > max_payload_bytes ||
        (report.lost_since != RoughDate{} && report.actions.size() != 1))
        return std::nullopt;
    report.value.resize(value_size);
    return report;
}

std::vector<FailSafeEvidence> FailSafeReport::unpack(FlowId flow, Instant sent_after, Instant now) const {
    using enum FailSafeEvidence::Kind;
    if (actions.empty() && since_start_ms == 0) return {{.flow = flow, .id = first, .kind = call}};
    // Halfway back to the start, the errors of receipts' times are least likely to put one on the wrong side.
    if (actions.empty())
        return {{.flow = flow, .id = first, .at = sent_after - from_whole_ms(since_start_ms) / 2, .kind = start}};
    const bool is_loss = lost_since != RoughDate{};
    std::vector<FailSafeEvidence> all;
    for (const auto& [age_ms, serials_since] : actions) {
        all.push_back({.flow = flow,
                       .id = FailSafeId{number(first) + all.size()},
                       .at = sent_after - from_whole_ms(age_ms) - 1ms,
                       .uncertainty = now - sent_after + 1ms,
                       .payload = value,
                       .next_serial = next_serial + serials_since,
                       .kind = is_loss ? loss : action,
                       .lost_since = lost_since,
                       .since_start = from_whole_ms(all.empty() ? since_start_ms : 0),
                       .value_digest = is_loss ? std::nullopt : digest,
                       .last_lost = is_loss ? digest : std::nullopt});
    }
    return all;
}

}  // namespace punctual::mesh
