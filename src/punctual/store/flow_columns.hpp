#pragma once

#include <span>
#include <string>
#include <unordered_map>

#include "punctual/wire/batch_rows.hpp"

// The rows of a few flows, flow by flow. A flow's serials and times step evenly and its values change little, so each
// number is stored as the error of a guess from the rows before it.
namespace punctual {

/// What a row seldom changes: its kind, code, text and label, and the size of its payload.
struct RowShape {
    BatchRow row;
    std::size_t payload_bytes = 0;
};

/// A row out of its batch. Its times are microseconds, as numbers that may wrap.
struct FlowRow {
    std::uint64_t flow = 0;
    std::uint64_t serial = 0;
    std::uint64_t at = 0;
    std::uint64_t uncertainty = 0;
    std::uint64_t place = 0;  ///< How many rows of its segment come before it.
    std::uint32_t shape = 0;  ///< In `FlowRows::shapes`.
    std::uint32_t payload_from = 0;
};

/// The shapes' texts point into whatever the rows were taken from.
struct FlowRows {
    std::vector<FlowRow> rows;
    std::vector<RowShape> shapes;
    Buffer payloads;
    std::unordered_map<std::string, std::uint32_t> shape_numbers;  ///< Of the rows that `add` has had.

    /// Its payload must be of a size that flows may have.
    void add(const BatchRow& row, const wire::Batch& batch);
    /// The row as it stands in a batch whose span ends at `end`.
    void put(Buffer& out, const FlowRow& row, std::uint64_t end) const;
};

Buffer to_shape_list(const FlowRows& all);
/// False if the bytes are malformed, as in `take_columns`, which needs the shapes first.
bool take_shape_list(ByteView bytes, FlowRows& into);

/// `some` of those rows, sorted by flow and kind.
Buffer to_columns(const FlowRows& all, std::span<const FlowRow> some);
/// Adds the rows, or only those of one flow.
bool take_columns(ByteView bytes, std::optional<FlowId> flow, FlowRows& into);

}  // namespace punctual
