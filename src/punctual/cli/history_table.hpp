#pragma once

#include <map>
#include <string>
#include <unordered_map>

#include "punctual/controller/history.hpp"
#include "punctual/values/revisions.hpp"

namespace punctual::cli {

/// Rows of history are CSV under one heading, or a JSON object on each line.
struct HistoryLayout {
    RowKind widest = RowKind::arrival;  ///< The kind of row with the most columns. Others leave the rest empty.
    bool json = false;
    bool has_area = false;
    bool has_cursor = false;

    /// Empty for JSON.
    [[nodiscard]] std::string heading() const;
    /// Gives the last line of `text` that cursor.
    void add_cursor(std::string& text, std::string_view cursor) const;
    /// What stands in a line, without its end, where a cursor would.
    [[nodiscard]] std::string_view cursor_in(std::string_view line) const;
};

/// Makes the lines of one plant's rows.
class HistoryTable {
public:
    HistoryTable(const HistoryLayout& layout, std::string area, const Directory& directory);

    [[nodiscard]] std::uint64_t lists_version() const { return directory_.version; }
    void add(const HistoryRow& row, std::string& text);

private:
    class Line;
    struct Flow {
        std::string name;
        Direction direction = Direction::up;
        std::map<std::pair<Meaning, std::size_t>, PastFormat> formats;  ///< By the label and size of its payloads.
    };

    void add_time(UtcTime time, Line& line);
    void add_message(const HistoryRow& row, Flow& flow, Line& line);
    Flow& flow_of(const HistoryRow& row);

    HistoryLayout layout_;
    std::string area_;
    Directory directory_;
    std::unordered_map<FlowId, Flow> flows_;
    UtcTime second_ = UtcTime::min();
    std::string time_text_;  ///< Of the last time, which was in `second_`.
};

}  // namespace punctual::cli
