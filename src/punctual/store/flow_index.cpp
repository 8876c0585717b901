#include "punctual/store/flow_index.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "punctual/gateway/stored_format.hpp"

namespace punctual {
namespace {

// A block's last row says that all its others have been written, and has a bit for each flow that has one.
constexpr std::uint64_t complete_mark = 1 << 16;
constexpr std::size_t offset_bytes = 2;
constexpr std::size_t checksum_bytes = 4;
constexpr std::size_t bytes_per_write = 4096;
constexpr std::size_t row_overhead_bytes = 16;

std::uint64_t key_of(LogPosition position, std::uint64_t row) { return position / index_block_entries << 17 | row; }

/// Flows are written from the highest down, and keys that only rise fill their pages.
std::uint64_t row_of(std::uint64_t flow) { return complete_mark - 1 - flow; }

/// The checksum covers the key too, since damage may change either.
Buffer sealed(std::uint64_t key, Buffer row) {
    put_uint(row, checksum(row) ^ checksum(encoded(key)), checksum_bytes);
    return row;
}

std::optional<Buffer> unsealed(std::uint64_t key, ByteView row) {
    if (row.size() < checksum_bytes) return std::nullopt;
    Buffer contents(row.begin(), row.end() - checksum_bytes);
    return std::ranges::equal(sealed(key, contents), row) ? std::optional(std::move(contents)) : std::nullopt;
}

}  // namespace

FlowIndexWriter::FlowIndexWriter(const sql::Database& database)
    : insert_(database, "INSERT OR REPLACE INTO flow_index VALUES (?, ?)"),
      remove_(database,
              "DELETE FROM flow_index WHERE key BETWEEN ? AND ? "
              "AND NOT EXISTS (SELECT 1 FROM entries WHERE position >= ? AND position < ?)") {}

void FlowIndexWriter::add(LogPosition position, ByteView entry) {
    const auto offset = static_cast<std::uint16_t>(position % index_block_entries);
    from_start_ = from_start_ || offset == 0;
    if (!from_start_) return;
    for_each_batch(entry, [&](const wire::Batch& batch) {
        for_each_row(batch, [&](const BatchRow& row) {
            if (number(row.flow) >= offsets_.size()) offsets_.resize(number(row.flow) + std::size_t{1});
            std::vector<std::uint16_t>& offsets = offsets_[number(row.flow)];
            if (offsets.empty() || offsets.back() != offset) offsets.push_back(offset);
        });
    });
    if (offset < index_block_entries - 1) return;
    unwritten_ = std::exchange(offsets_, {});
    unwritten_block_ = position;
    flow_bits_.assign(unwritten_.size() / 8 + 1, 0);
}

void FlowIndexWriter::write_some() {
    if (!unwritten_block_) return;
    Buffer row;
    for (std::size_t bytes = 0; bytes < bytes_per_write && !unwritten_.empty(); unwritten_.pop_back()) {
        if (unwritten_.back().empty()) continue;
        row.clear();
        for (const std::uint16_t offset : unwritten_.back()) put_uint(row, offset, offset_bytes);
        const std::size_t flow = unwritten_.size() - 1;
        insert(key_of(*unwritten_block_, row_of(flow)), row);
        flow_bits_[flow / 8] |= 1U << flow % 8;
        bytes += row.size() + row_overhead_bytes;
    }
    if (!unwritten_.empty()) return;
    insert(key_of(*unwritten_block_, complete_mark), flow_bits_);
    unwritten_block_.reset();
}

void FlowIndexWriter::insert(std::uint64_t key, const Buffer& row) { insert_.run(key, ByteView(sealed(key, row))); }

void FlowIndexWriter::trim(LogPosition from, LogPosition to) {
    for (LogPosition start = from - from % index_block_entries; start < to; start += index_block_entries) {
        remove_.run(key_of(start, 0), key_of(start, complete_mark), start, start + index_block_entries);
    }
}

FlowIndexReader::FlowIndexReader(const sql::Database& database)
    : select_(database, "SELECT key, offsets FROM flow_index WHERE key IN (?, ?)") {}

std::optional<std::vector<LogPosition>> FlowIndexReader::find(LogPosition position, FlowId flow) {
    const LogPosition start = position - position % index_block_entries;
    const std::uint64_t key = key_of(start, row_of(number(flow)));
    const std::uint64_t mark_key = key_of(start, complete_mark);
    std::map<std::uint64_t, std::optional<Buffer>> rows;
    const auto take = [&](const sql::Statement& row) {
        rows[row.number_at(0)] = unsealed(row.number_at(0), row.bytes_at(1));
    };
    select_.for_each(take, key, mark_key);

    const std::optional<Buffer>& flow_bits = rows[mark_key];
    if (!flow_bits) return std::nullopt;
    std::vector<LogPosition> positions;
    const std::size_t place = number(flow) / 8U;
    if (place >= flow_bits->size() || ((*flow_bits)[place] >> number(flow) % 8 & 1) == 0) return positions;
    const std::optional<Buffer>& row = rows[key];
    if (!row) return std::nullopt;
    for (ByteReader offsets(*row); offsets.left() > 0;) positions.push_back(start + offsets.take_uint(offset_bytes));
    return positions;
}

}  // namespace punctual
