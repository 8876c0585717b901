#include "punctual/bridge/map_columns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "punctual/bridge/register_map.hpp"
#include "punctual/record/csv_file.hpp"

namespace punctual::bridge {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t most_rows = 1'000'000;
constexpr std::array table_names{"coil"sv, "discrete"sv, "input"sv, "holding"sv};
/// The first digit of each table's reference numbers.
constexpr std::string_view table_digits = "0134";
constexpr std::array shows_names{"value"sv, "quality"sv, "good"sv, "usable"sv, "age_ms"sv};
constexpr std::array order_names{"high_first"sv, "low_first"sv};
constexpr std::array keeps_names{""sv, "last"sv, "recent"sv};
constexpr std::array range_columns{"raw_low"sv, "raw_high"sv, "eu_low"sv, "eu_high"sv};

/// Headings of other products' maps. To pass over one as the user's own would give wrong numbers.
constexpr std::array<std::pair<std::string_view, std::string_view>, 10> foreign_columns{{
    {"gain", "use scale"},
    {"factor", "use scale"},
    {"scale_factor", "use scale"},
    {"scaling", "use scale"},
    {"multiplier", "use scale"},
    {"raw_max", "use raw_low, raw_high, eu_low and eu_high"},
    {"byte_order", "use word_order"},
    {"swap", "use word_order"},
    {"slave_id", "use unit_id"},
    {"bit", "use a coil, a discrete input or a whole register"},
}};

/// Such as 40001 or 400001, which are both the first holding register.
std::optional<RegisterPlace> reference_number(std::string_view text) {
    if ((text.size() != 5 && text.size() != 6) || text.find_first_not_of("0123456789") != std::string_view::npos)
        return std::nullopt;
    const std::size_t table = table_digits.find(text[0]);
    const int address = std::stoi(std::string(text.substr(1))) - 1;
    if (table == std::string_view::npos || address < 0 || address >= registers_per_unit) return std::nullopt;
    return RegisterPlace{.address = address, .table = static_cast<Table>(table)};
}

std::optional<RegisterPlace> read_place(const Sheet::Row& row) {
    const std::string_view text = row.text("address");
    const std::optional<RegisterPlace> reference = reference_number(text);
    if (row.text("table").empty()) {
        if (!reference && !text.empty()) {
            row.place().blame(fmt::format(
                "address {} is no reference number, such as 00001, 10001, 30001 or 40001; for an address that counts "
                "from 0, give the table: {}",
                shown(text), fmt::join(table_names, ", ")));
        }
        return reference;
    }
    const auto table = row.choice("table", table_names);
    if (!table) return std::nullopt;
    if (reference && number(reference->table) == *table) {
        const int from_zero = std::stoi(std::string(text));
        if (from_zero >= registers_per_unit) return reference;
        row.place().blame(fmt::format(
            "with a table, address {} could be a reference number or count from 0; leave the table empty for the "
            "first, or write {} for the second",
            text, text[0] == '0' ? fmt::to_string(from_zero) : fmt::format("{}{}", text[0], from_zero + 1)));
        return std::nullopt;
    }
    const auto address = row.whole("address", {0, registers_per_unit - 1});
    if (!address) return std::nullopt;
    return RegisterPlace{.address = static_cast<int>(*address), .table = static_cast<Table>(*table)};
}

ValueType read_type(const Sheet::Row& row, std::string_view column, const Point& point) {
    using enum ValueType;
    const bool bit = has_bits(point.place.table);
    std::vector types = bit ? std::vector{boolean} : std::vector{uint16, int16, uint32, int32};
    if (!bit && point.shows == Shows::value) types = {uint16, int16, uint32, int32, float32, float64};
    std::vector<std::string_view> names(types.size());
    std::ranges::transform(types, names.begin(), [](ValueType type) { return traits_of(type).name; });

    if (bit && (point.shows == Shows::quality || point.shows == Shows::age_ms)) {
        row.place().blame(fmt::format("a bit can't hold {}; give it a register, or show good or usable",
                                      shows_names.at(number(point.shows))));
    }
    const std::string_view text = row.text(column);
    if (const auto found = std::ranges::find(names, folded(text)); found != names.end())
        return types[found - names.begin()];
    // A default that followed the flow's type could change its width when the plant changes.
    if (!text.empty() || (!bit && point.shows == Shows::value)) {
        row.place().blame(fmt::format("{} is {}, but this {} takes one of: {}", column,
                                      text.empty() ? "empty" : shown(text), bit ? "bit" : "register",
                                      fmt::join(names, ", ")));
    }
    return types.front();
}

void refuse_percentages(const Sheet::Row& row) {
    for (const auto* column : {"scale", "offset", "raw_low", "raw_high", "eu_low", "eu_high", "substitute"}) {
        if (row.text(column).ends_with('%'))
            row.refuse_percentage(column, row.text(column), row.number(column).value_or(0));
    }
}

void read_scaling(const Sheet::Row& row, Encoding& encoding) {
    encoding.scale = row.number("scale").value_or(1);
    encoding.offset = row.number("offset").value_or(0);
    if (encoding.scale == 0) row.place().blame("scale is 0; leave it empty for no scaling");

    const auto given = [&](std::string_view column) { return !row.text(column).empty(); };
    if (std::ranges::none_of(range_columns, given)) return;
    if (!std::ranges::all_of(range_columns, given) || given("scale") || given("offset")) {
        return row.place().blame(
            fmt::format("give either scale and offset, or all of {}", fmt::join(range_columns, ", ")));
    }
    const limits::Range held{traits_of(encoding.type).least, traits_of(encoding.type).most};
    const auto raw_low = row.number("raw_low", held);
    const auto raw_high = row.number("raw_high", held);
    const auto low = row.number("eu_low");
    const auto high = row.number("eu_high");
    if (!raw_low || !raw_high || !low || !high) return;
    encoding.scale = (*high - *low) / (*raw_high - *raw_low);
    encoding.offset = *low - *raw_low * encoding.scale;
    if (!std::isnormal(encoding.scale)) row.place().blame("the low and high ends of a range must differ");
}

std::optional<double> read_substitute(const Sheet::Row& row, ValueType type) {
    const std::string word = folded(row.text("substitute"));
    if (word == "nan" && !traits_of(type).whole) return std::nan("");
    const std::optional<double> raw = boolean_word(word) ? boolean_word(word) : row.number("substitute");
    if (raw && !misfit(type, *raw).empty())
        row.place().blame(fmt::format("substitute {} {}", *raw, misfit(type, *raw)));
    return raw;
}

void check_unused_columns(const Sheet::Row& row, const Point& point) {
    const auto refuse = [&](std::string_view column, std::string_view why) {
        if (!row.text(column).empty()) row.place().blame(fmt::format("{} would have no effect; {}", column, why));
    };
    for (const auto& [column, instead] : foreign_columns) refuse(column, instead);
    if (point.shows != Shows::value) {
        for (const auto column : {"value"sv, "substitute"sv})
            refuse(column, "leave it empty in a row that shows the whole flow's quality or age");
    }
    const Encoding& encoding = point.encoding;
    if (point.shows == Shows::age_ms) {
        if (encoding.scale < 0 || encoding.offset != 0) row.place().blame("an age takes a scale over 0, and no offset");
    } else if ((point.shows != Shows::value || has_bits(point.place.table)) &&
               (encoding.scale != 1 || encoding.offset != 0)) {
        row.place().blame("a bit or a quality can't be scaled");
    }
}

/// Reads all but the point's place and what it shows.
void read_encoding(const Sheet::Row& row, std::string_view type_column, bool low_word_first, Point& point) {
    point.encoding.type = read_type(row, type_column, point);
    point.encoding.low_word_first = row.choice("word_order", order_names).value_or(low_word_first ? 1 : 0) == 1;
    read_scaling(row, point.encoding);
    refuse_percentages(row);
    if (const auto* word = std::ranges::find(keeps_names, folded(row.text("substitute"))); word != keeps_names.end()) {
        point.keeps = static_cast<Keeps>(word - keeps_names.begin());
    } else {
        point.substitute = read_substitute(row, point.encoding.type);
    }
    check_unused_columns(row, point);
    if (point.place.address + point.encoding.width() > registers_per_unit)
        row.place().blame(fmt::format("its {} registers go past the last address", point.encoding.width()));
}

int read_unit(const Sheet::Row& row, std::string_view column) {
    return static_cast<int>(row.whole(column, {1, 247}).value_or(1));
}

Point read_point(const Sheet::Row& row, bool low_word_first) {
    const std::optional<RegisterPlace> place = read_place(row);
    const std::optional<std::size_t> shows = row.text("shows").empty() ? 0 : row.choice("shows", shows_names);
    Point point{.shows = shows ? static_cast<Shows>(*shows) : Shows::quality};
    if (!place || !shows) return point;
    point.place = *place;
    point.place.unit = read_unit(row, "unit_id");
    read_encoding(row, "type", low_word_first, point);
    return point;
}

std::vector<Point> read_default_row(const Sheet::Row& row, bool low_word_first) {
    for (const auto column : {"address"sv, "table"sv, "shows"sv, "unit_id"sv}) {
        if (!row.text(column).empty())
            row.place().blame(fmt::format("{} would have no effect in a row with a value_address", column));
    }
    const int unit = read_unit(row, "unit");
    std::vector<Point> points;
    const auto add = [&](std::string_view column, Shows shows, Encoding encoding) {
        const auto address = row.whole(column, {0, registers_per_unit - 1});
        if (address) points.push_back({{unit, static_cast<int>(*address)}, {}, 0, shows, encoding});
        return address.has_value();
    };
    if (add("value_address", Shows::value, {})) {
        read_encoding(row, "register_type", low_word_first, points[0]);
        if (row.text("substitute").empty()) points[0].keeps = Keeps::recent;
    }
    add("quality_address", Shows::quality, {});
    add("age_address", Shows::age_ms, {.scale = to_ms(age_unit)});
    for (Point point : std::vector(points)) {
        point.place.table = Table::input;
        points.push_back(point);
    }
    return points;
}

}  // namespace

Sheet::Layout map_columns(const NameIndex& flows) {
    Sheet::Layout layout{
        .required = {"flow", "address"},
        .optional = {"table", "value", "shows", "type", "scale", "offset", "raw_low", "raw_high", "word_order",
                     "substitute", "unit_id"},
        .numeric = {"address", "scale", "offset", "raw_low", "raw_high", "eu_low", "eu_high", "substitute"},
        .most_rows = most_rows,
        .short_optional = {"eu_low", "eu_high"},
        .keyword_column = "flow",
        .is_keyword = [&flows](std::string_view word) {
            return flows.find(word) || std::ranges::count(type_names(), word) > 0;
        }};
    for (const auto& [column, instead] : foreign_columns) layout.short_optional.push_back(column);
    return layout;
}

Sheet::Layout default_map_columns(const NameIndex& flows) {
    Sheet::Layout layout = map_columns(flows);
    layout.required = {"flow", "value_address"};
    layout.numeric.emplace_back("value_address");
    layout.optional.insert(layout.optional.end(), {"quality_address", "age_address", "register_type"});
    // The last six only describe the flow.
    layout.short_optional.insert(layout.short_optional.end(), {"address", "unit", "direction", "stale_after_ms", "min",
                                                               "max", "units", "description"});
    return layout;
}

std::vector<Point> read_points(const Sheet::Row& row, bool low_word_first) {
    if (!row.text("value_address").empty()) return read_default_row(row, low_word_first);
    return {read_point(row, low_word_first)};
}

std::string map_text(std::span<const MapRow> rows) {
    std::string text = "unit_id,table,address,flow,value,shows,type,scale,offset,word_order,substitute\n";
    for (const MapRow& row : rows) {
        const auto& [place, flow, variable, shows, encoding, substitute, keeps] = row.point;
        std::string address = fmt::to_string(place.address);
        if (const auto mistaken = reference_number(address); mistaken && mistaken->table == place.table)
            address = fmt::format("{}{}", address[0], place.address + 1);
        text += fmt::format("{},{},{},{},{},{},{},{},{},{},", place.unit, table_names.at(number(place.table)), address,
                            csv_field(row.flow), csv_text(row.value), shows_names.at(number(shows)),
                            traits_of(encoding.type).name, encoding.scale, encoding.offset,
                            order_names.at(encoding.low_word_first ? 1 : 0));
        if (substitute) text += fmt::to_string(*substitute);
        text += keeps_names.at(number(keeps));
        text += '\n';
    }
    return text;
}

}  // namespace punctual::bridge
