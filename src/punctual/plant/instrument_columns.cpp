#include "punctual/plant/instrument_columns.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/trim_all.hpp>
#include <nlohmann/json.hpp>
#include <regex>

#include "punctual/plant/sheet_number.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual {
namespace {

// Every client is sent these for every flow.
constexpr std::size_t most_values_bytes = 2000;
constexpr std::size_t most_bytes_in_all = 3'000'000;

/// One line of UTF-8. Lists had `units` and `description` as columns of their own before Punctual read them, so text
/// that is too long is cut, with dots to show it, unless its row has `values`.
std::string label(const Sheet::Row& row, std::string_view column, std::string_view cell, std::size_t most_bytes) {
    std::string line(cell);
    const auto is_control = [](unsigned char byte) { return std::iscntrl(byte) != 0; };
    std::ranges::replace_if(line, is_control, ' ');
    boost::trim_all(line);
    const auto as_utf8 = [](const nlohmann::json& text) -> std::string {
        return nlohmann::json::parse(text.dump(-1, ' ', false, nlohmann::json::error_handler_t::ignore));
    };
    if (as_utf8(line) != line)
        row.place().blame(fmt::format("{} {} is not UTF-8; save the file as \"CSV UTF-8\"", column, shown(line)));
    if (line.size() <= most_bytes) return line;
    if (!row.text("values").empty())
        row.place().blame(fmt::format("{} {} is longer than {} bytes", column, shown(line), most_bytes));
    return as_utf8(line.substr(0, most_bytes)) + "...";
}

ValueType read_type(const Place& place, const std::string& word) {
    static const std::map<std::string, ValueType> synonyms{
        {"boolean", ValueType::boolean}, {"float32", ValueType::float32}, {"float64", ValueType::float64}};
    if (const auto found = synonyms.find(folded(word)); found != synonyms.end()) return found->second;
    return static_cast<ValueType>(place.choose("type", word, type_names()).value_or(0));
}

void check_names(const Place& place, const std::vector<Variable>& variables) {
    NameIndex names;
    for (std::size_t i = 0; i < variables.size(); ++i) {
        const std::string& name = variables[i].name;
        if (name.empty()) return place.blame("each of several values needs a name, as in \"flow:float empty:bool\"");
        place.check_name("value", name);
        if (names.add(name) < i) return place.blame(fmt::format("values has {} twice", shown(name)));
    }
}

/// Empty after a mistake in the cell's form.
std::vector<Variable> parse_variables(const Sheet::Row& row) {
    // NAME:TYPE[UNITS], of which only the type is needed, and then what parts it from the next.
    static const std::regex form(R"(\s*(?:([^\s,;:=\[\]]+)\s*:\s*)?(\w+)(?:\s*\[([^\[\]]*)\])?(?:[\s,;]+|$))");
    std::string rest(row.text("values"));
    std::vector<Variable> variables;
    for (std::smatch parts; !rest.empty(); rest = parts.suffix()) {
        if (rest.size() > most_values_bytes || variables.size() == most_variables) {
            row.place().blame(
                fmt::format("values is over the limit of {} values or {} bytes", most_variables, most_values_bytes));
            return {};
        }
        if (!std::regex_search(rest, parts, form, std::regex_constants::match_continuous)) {
            row.place().blame(fmt::format(
                "values has {}, which is not a type such as bool, or NAME:TYPE[UNITS] such as flow:float[kg/h]",
                shown(rest)));
            return {};
        }
        variables.push_back(
            {parts[1], read_type(row.place(), parts[2]), label(row, "units", parts.str(3), limits::units_bytes)});
    }
    return variables;
}

std::vector<Variable> read_variables(const Sheet::Row& row) {
    std::vector<Variable> variables = parse_variables(row);
    if (variables.empty()) variables.emplace_back();
    Variable& first = variables.front();
    if (variables.size() == 1 && first.name.empty()) first.name = Variable{}.name;
    check_names(row.place(), variables);
    const std::string units = label(row, "units", row.text("units"), limits::units_bytes);
    if (first.units.empty()) first.units = units;
    if (!units.empty() && units != first.units)
        row.place().blame(fmt::format("units is {}, but the first value's are {}", shown(units), shown(first.units)));
    return variables;
}

Duration read_watchdog(const Sheet::Row& row, const FlowSpec& flow) {
    const auto ms = row.number("watchdog_ms", limits::watchdog_ms);
    if (ms && from_ms(*ms) < flow.period + flow.deadline) {
        row.place().blame(fmt::format(
            "watchdog_ms is {}, but commands that are on time may be period_ms + deadline_ms apart, which is {}", *ms,
            to_ms(flow.period + flow.deadline)));
    }
    return from_ms(ms.value_or(0));
}

std::vector<double> read_fail_safe(const Sheet::Row& row, const PayloadFormat& format) {
    constexpr std::string_view column = "fail_safe_value";
    const std::string cell(row.text(column));
    if (cell.empty()) return {};
    // A lone number may have spaces between its thousands.
    const std::vector<std::string> words = format.variables().size() > 1 ? number_words(cell) : std::vector{cell};
    std::vector<double> numbers;
    for (const std::string& word : words) {
        const std::size_t place = std::min(numbers.size(), format.variables().size() - 1);
        const bool is_word = format.variables()[place].type == ValueType::boolean && boolean_word(word);
        const std::optional<double> value = is_word ? boolean_word(word) : row.number_in(column, word);
        if (!value) return {};
        if (format.range().max > 1) row.refuse_percentage(column, word, *value);
        numbers.push_back(*value);
    }
    try {
        static_cast<void>(format.command(numbers));
    } catch (const std::invalid_argument& error) {
        row.place().blame(fmt::format("{} is not a command for this flow: {}", column, error.what()));
    }
    return numbers;
}

/// `min` and `max` are kept as floats, which would move a limit that has more digits.
void check_limits(const Sheet::Row& row, ValueType type, const ValueRange& range) {
    for (const auto& [column, kept] : {std::pair("min", range.min), std::pair("max", range.max)}) {
        row.refuse_percentage(column, row.text(column), shortest_decimal(ValueType::float32, kept));
        if (type == ValueType::float32) continue;
        const double limit = type == ValueType::float64 ? shortest_decimal(ValueType::float32, kept) : kept;
        if (const auto given = row.number(column); given && *given != limit)
            row.place().blame(fmt::format("{} is {}, but must fit a 32-bit float, as {} does", column, *given, limit));
    }
}

}  // namespace

Instrument read_instrument(const Sheet::Row& row, FlowSpec& flow, const ValueRange& range) {
    const Place place = row.place();
    const std::size_t mistakes = place.mistakes.count();
    Instrument instrument{flow.id, read_variables(row),
                          label(row, "description", row.text("description"), limits::description_bytes)};
    const std::size_t bytes = bytes_of(instrument.variables);
    if (row.text("payload_bytes").empty())
        flow.payload_bytes = std::clamp<std::size_t>(bytes + 1, min_payload_bytes, max_payload_bytes);
    if (bytes > flow.payload_bytes)
        place.blame(fmt::format("the values take {} bytes, but the payload has only {}", bytes, flow.payload_bytes));
    const bool has_values = place.mistakes.count() == mistakes;
    if (range != ValueRange{}) check_limits(row, instrument.variables.front().type, range);
    if (flow.direction == Direction::down) {
        instrument.watchdog = read_watchdog(row, flow);
        if (has_values) instrument.fail_safe = read_fail_safe(row, {flow, instrument, range});
        return instrument;
    }
    for (const std::string_view column : {"watchdog_ms", "fail_safe_value"}) {
        if (!row.text(column).empty()) place.blame(fmt::format("{} is only for a flow that goes down", column));
    }
    return instrument;
}

void check_instruments_size(const Sheet& flows) {
    std::size_t bytes = 0;
    for (const Sheet::Row& row : flows.rows()) {
        bytes += row.text("values").size() + std::min(row.text("units").size(), limits::units_bytes) +
                 std::min(row.text("description").size(), limits::description_bytes);
        if (bytes <= most_bytes_in_all) continue;
        return row.place().blame(
            fmt::format("values, units and descriptions pass their limit of {} bytes in all here", most_bytes_in_all));
    }
}

}  // namespace punctual
