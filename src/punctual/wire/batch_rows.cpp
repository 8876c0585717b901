#include "punctual/wire/batch_rows.hpp"

#include <bit>

namespace punctual {
namespace {

// Batches of earlier formats are copied as they are, so each row says itself which parts of a label follow it.
// It does so in the bits above its `code`.
constexpr unsigned is_labelled = 1U << 8;
constexpr unsigned is_outdated = 1U << 9;
constexpr unsigned meaning_follows = 1U << 10;  ///< Otherwise it is a bare float.
constexpr unsigned limits_follow = 1U << 11;

}  // namespace

void put_row(Buffer& rows, const BatchRow& row) {
    const auto& [meaning, outdated, limits] = row.label;
    const unsigned code = row.code | (meaning != Meaning::unstated ? is_labelled : 0) | (outdated ? is_outdated : 0) |
                          (meaning > Meaning::bare_float ? meaning_follows : 0) | (limits ? limits_follow : 0);
    const auto put = [&](const auto&... field) { (encode(rows, field), ...); };
    put(row.flow, row.kind, row.serial, row.before_end, row.uncertainty, row.payload, code, row.text);
    if (meaning > Meaning::bare_float) put(meaning);
    if (limits) put(std::bit_cast<std::uint32_t>(limits->min), std::bit_cast<std::uint32_t>(limits->max));
}

BatchRow take_row(codec::Decoder& decoder) {
    const auto take = [&](auto&... field) { (decoder.take(field), ...); };
    BatchRow row;
    std::uint16_t code = 0;
    take(row.flow, row.kind, row.serial, row.before_end, row.uncertainty, row.payload, code, row.text);
    row.code = static_cast<std::uint8_t>(code);
    row.label = {(code & is_labelled) != 0 ? Meaning::bare_float : Meaning::unstated, (code & is_outdated) != 0};
    if ((code & meaning_follows) != 0) take(row.label.meaning);
    if ((code & limits_follow) != 0) {
        std::uint32_t min = 0;
        std::uint32_t max = 0;
        take(min, max);
        row.label.limits = ValueRange{std::bit_cast<float>(min), std::bit_cast<float>(max)};
    }
    return row;
}

}  // namespace punctual
