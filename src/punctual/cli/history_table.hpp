#pragma once

#include <string>
#include <vector>

#include "punctual/controller/history.hpp"
#include "punctual/values/revisions.hpp"

namespace punctual::cli {

/// Prints rows of history as CSV under one heading, or as a JSON object on each line.
class HistoryTable {
public:
    /// `widest` is the kind of row with the most columns. Others leave the rest empty.
    HistoryTable(const Directory& directory, RowKind widest, bool json);

    void print(const FlowEntry& flow, const HistoryRow& row) const;

private:
    bool json_;
    Directory directory_;
    mutable std::map<FlowId, PastFormats> formats_;  ///< Of the flows printed so far.
    std::vector<std::string> columns_;
};

}  // namespace punctual::cli
