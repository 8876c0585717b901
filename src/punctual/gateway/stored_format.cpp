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

}  // namespace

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
