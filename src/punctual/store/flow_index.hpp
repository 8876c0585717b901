#pragma once

#include <optional>
#include <vector>

#include "punctual/gateway/store.hpp"
#include "punctual/store/database.hpp"

// Which entries hold which flow, so that a flow's history does not take a pass over everything. The log is cut into
// blocks, and each has one row for each flow, so the index costs two bytes a reading. A block without a sound index
// (the newest, one that a restart fell into, or one whose checksums fail) is simply read whole.
namespace punctual {

inline constexpr LogPosition index_block_entries = 16384;

class FlowIndexWriter {
public:
    explicit FlowIndexWriter(const sql::Database& database);

    /// Call it for each entry that has been committed, in order.
    void add(LogPosition position, ByteView entry);
    /// Inside a transaction: writes a little of the last full block, so that no sync gets much longer.
    void write_some();
    /// Inside a transaction: drops the blocks of this range that have no entries left.
    void trim(LogPosition from, LogPosition to);
    /// The transaction failed, and took part of the block with it.
    void abandon() { unwritten_block_.reset(); }

private:
    void insert(std::uint64_t key, const std::vector<std::uint8_t>& row);

    sql::Statement insert_;
    sql::Statement remove_;
    bool from_start_ = false;
    std::vector<std::vector<std::uint16_t>> offsets_;  ///< By flow.
    std::vector<std::vector<std::uint16_t>> unwritten_;
    std::vector<std::uint8_t> flow_bits_;  ///< The flows of that block that have been written.
    std::optional<LogPosition> unwritten_block_;
};

class FlowIndexReader {
public:
    explicit FlowIndexReader(const sql::Database& database);
    /// The flow's entries in the block that `position` is in, if that has an index.
    std::optional<std::vector<LogPosition>> find(LogPosition position, FlowId flow);

private:
    sql::Statement select_;
};

}  // namespace punctual
