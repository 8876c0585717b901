#include "punctual/bridge/map_file.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/bridge/map_columns.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/plant/cautions.hpp"

namespace punctual::bridge {
namespace {

class MapReader {
public:
    MapReader(const std::filesystem::path& file, const Directory& directory)
        : file_(file.string()), directory_(directory), formats_(formats_of(directory)) {
        for (const FlowEntry& entry : directory.flows) names_.add(entry.name);
    }

    std::vector<MapRow> read(const ModbusOptions& options) {
        const Sheet sheet(file_, is_default_map() ? default_map_columns(names_) : map_columns(names_), mistakes_);
        // The absent ones are left out, since a map's layout also has other products' columns, only to refuse them.
        if (const IgnoredColumns ignored = sheet.ignored_columns(); !ignored.headings.empty())
            host::log_line(caution_about({ignored.file, ignored.headings}).text);
        for (const Sheet::Row& row : sheet.rows()) add(row, options);
        // A row that is missing for its own mistake would have the others blamed too.
        mistakes_.throw_if_any();
        if (rows_.empty()) sheet.whole_file().blame("has no rows");
        for (const auto& [flow, row] : unguarded_) {
            if (with_quality_.contains(flow)) continue;
            blame(row, fmt::format("a stale value of {} would pass for a good one; add a row that shows its quality, "
                                   "good or usable, or give a substitute (\"last\" keeps the stale value)",
                                   shown(row.flow)));
        }
        std::ranges::stable_sort(rows_, {}, [](const MapRow& row) { return sort_key(row.point.place); });
        check_overlaps();
        if (options.allow_writes) check_commands();
        for (const MapRow& row : unordered_) {
            blame(row, fmt::format("a write in the wrong word order could shut {}; give this row a word_order, or the "
                                   "server --high-word-first or --low-word-first",
                                   shown(row.flow)));
        }
        mistakes_.throw_if_any();
        return std::move(rows_);
    }

private:
    void blame(const MapRow& row, const std::string& cause) { mistakes_.add(file_, row.line, cause); }

    [[nodiscard]] bool is_default_map() const {
        Mistakes found_again_later;
        return Sheet(file_, default_map_columns(names_), found_again_later).has_column("value_address");
    }

    void add(const Sheet::Row& cells, const ModbusOptions& options) {
        const std::vector<Point> points = read_points(cells, options.word_order == WordOrder::low_first);
        if (cells.text("flow").empty()) return;
        const auto listed = cells.place().look_up("flow", cells.text("flow"), names_);
        if (!listed) return;
        const FlowEntry& flow = directory_.flows[*listed];
        const bool needs_order = options.allow_writes && !options.word_order && cells.text("word_order").empty() &&
                                 flow.spec.direction == Direction::down;
        for (const Point& point : points) {
            add_point(cells, flow.spec.id,
                      {.line = cells.place().line,
                       .flow = flow.name,
                       .point = point,
                       .is_printed = !cells.text("value_address").empty()});
            if (needs_order && point.shows == Shows::value && is_writable(point.place.table) &&
                point.encoding.width() > 1)
                unordered_.push_back(rows_.back());
        }
    }

    void add_point(const Sheet::Row& cells, FlowId flow, MapRow row) {
        row.point.flow = flow;
        if (row.point.shows == Shows::value) {
            row.value = cells.text("value");
            find_variable(row, formats_.at(flow).variables());
            if (!row.point.substitute && row.point.keeps == Keeps::latest) unguarded_.emplace(flow, row);
        } else if (row.point.shows != Shows::age_ms) {
            with_quality_.insert(flow);
        }
        rows_.push_back(std::move(row));
    }

    void find_variable(MapRow& row, std::span<const Variable> variables) {
        const auto place = find_value(variables, row.value);
        if (!place) {
            return blame(
                row, fmt::format("value is {}, but must name one that {} has: {}",
                                 row.value.empty() ? "empty" : shown(row.value), shown(row.flow), to_text(variables)));
        }
        row.point.variable = *place;
        if (!row.value.empty()) row.value = variables[*place].name;
        const ValueType type = variables[*place].type;
        if (!can_hold(row.point.place.table, type))
            blame(row, fmt::format("a bit can't hold this value, whose type is {}", traits_of(type).name));
    }

    void check_overlaps() {
        const MapRow* furthest = nullptr;
        for (const MapRow& row : rows_) {
            if (furthest != nullptr && sort_key(row.point.place) < end_key(furthest->point)) {
                const int width = furthest->point.encoding.width();
                blame(row, fmt::format("its address is taken by line {}{}", furthest->line,
                                       width > 1 ? fmt::format(", which has {} registers", width) : ""));
            }
            if (furthest == nullptr || end_key(row.point) > end_key(furthest->point)) furthest = &row;
        }
    }

    /// A command has all of its flow's values. To fill some in from an earlier write would carry that write out again.
    void check_commands() {
        std::map<std::optional<FlowId>, std::set<std::size_t>> printed;
        for (const MapRow& row : rows_) {
            if (row.is_printed && row.point.shows == Shows::value) printed[row.point.flow].insert(row.point.variable);
        }
        for (std::size_t first = 0; first < rows_.size();) {
            const MapRow& row = rows_[first];
            std::set<std::size_t> given{row.point.variable};
            ++first;
            if (!row.point.flow || row.point.shows != Shows::value || !is_writable(row.point.place.table)) continue;
            const PayloadFormat& format = formats_.at(*row.point.flow);
            if (format.flow().direction != Direction::down) continue;
            if (row.is_printed && printed[row.point.flow].size() == format.variables().size()) continue;
            while (first < rows_.size() && continues(first) && given.insert(rows_[first].point.variable).second)
                ++first;
            if (given.size() == format.variables().size()) continue;
            blame(row, fmt::format("one write must give all the values of {} ({}); put them side by side in one table, "
                                   "or make this row an input, which is only read",
                                   shown(row.flow), to_text(format.variables())));
        }
    }

    /// Whether this row is a value of the same flow as the row before, and directly behind it.
    [[nodiscard]] bool continues(std::size_t place) const {
        const Point& before = rows_[place - 1].point;
        const Point& point = rows_[place].point;
        return point.shows == Shows::value && point.flow == before.flow && sort_key(point.place) == end_key(before);
    }

    std::string file_;
    const Directory& directory_;
    std::map<FlowId, PayloadFormat> formats_;
    NameIndex names_;
    Mistakes mistakes_;
    std::vector<MapRow> rows_;
    std::map<FlowId, MapRow> unguarded_;  ///< Each flow's first value that has no substitute.
    std::set<FlowId> with_quality_;
    std::vector<MapRow> unordered_;  ///< Values that a write could put into several registers, in no stated order.
};

}  // namespace

std::vector<MapRow> read_map(const std::filesystem::path& file, const Directory& directory,
                             const ModbusOptions& options) {
    return MapReader(file, directory).read(options);
}

}  // namespace punctual::bridge
