#include "punctual/gateway/stored_format.hpp"

#include <fmt/core.h>
#include <zlib.h>

#include <stdexcept>

#include "punctual/gateway/stored_messages.hpp"

namespace punctual {
namespace {

constexpr std::size_t checksum_bytes = 4;

struct NamedFlow {
    FlowId flow{};
    std::string name;
    static auto fields(auto& self) { return std::tie(self.flow, self.name); }
};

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

std::uint32_t checksum(ByteView bytes) { return static_cast<std::uint32_t>(crc32_z(0, bytes.data(), bytes.size())); }

Buffer blank_record(std::size_t room) {
    Buffer record;
    record.reserve(1 + room + checksum_bytes);
    record.push_back(store_version);
    return record;
}

void seal_record(Buffer& record) { put_uint(record, checksum(record), checksum_bytes); }

std::optional<ByteView> open_record(ByteView record) {
    if (record.size() <= checksum_bytes) return std::nullopt;
    const ByteView sealed = record.first(record.size() - checksum_bytes);
    if (ByteReader(record.last(checksum_bytes)).take_uint(checksum_bytes) != checksum(sealed)) return std::nullopt;
    if (sealed[0] == 0 || sealed[0] > store_version) {
        throw std::runtime_error(
            fmt::format("the store is in format {}, and this program reads format {}: run the "
                        "release that wrote it",
                        sealed[0], store_version));
    }
    return sealed.subspan(1);
}

bool for_each_stored_message(ByteView entry, const std::function<void(FlowId, Serial, const Payload&)>& visit) {
    return for_each_batch(entry, [&](const wire::Batch& batch) {
        for_each_row(batch, [&](const BatchRow& row) {
            if (row.kind != wire::RowKind::arrival) return;
            visit(row.flow, row.serial, row.labelled_payload());
        });
    });
}

Buffer to_flow_names_note(const FlowNames& names) {
    std::vector<NamedFlow> list;
    for (const auto& [flow, name] : names) list.push_back({flow, name});
    return to_note(list);
}

FlowNames flow_names_in(ByteView note) {
    FlowNames names;
    for (NamedFlow& named : from_note<std::vector<NamedFlow>>(note).value_or(std::vector<NamedFlow>{})) {
        names[named.flow] = std::move(named.name);
    }
    return names;
}

}  // namespace punctual
