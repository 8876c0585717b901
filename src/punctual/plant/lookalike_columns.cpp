#include "punctual/plant/lookalike_columns.hpp"

#include <algorithm>
#include <regex>

#include "punctual/plant/sheet_number.hpp"
#include "punctual/values/variables.hpp"

namespace punctual {
namespace {

bool is_valves_value(const Sheet::Row& row, std::string_view cell) {
    const std::string first = number_words(cell).front();
    return folded(row.text("direction")) == "down" && (is_sheet_number(first) || boolean_word(first));
}

bool names_a_type(const Sheet::Row& /*row*/, std::string_view cell) {
    return std::ranges::any_of(
        type_names(), [text = folded(cell)](std::string_view type) { return text.find(type) != std::string::npos; });
}

/// Any heading with a word for a limit, unless it is plainly the limit of something other than the flow's value.
std::optional<Sheet::Lookalike> limit_lookalike(const std::string& heading) {
    static const std::regex least("(^|_)(min|minimum|low|lower|lo|lrv)(_|$)");
    static const std::regex most("(^|_)(max|maximum|high|upper|hi|urv)(_|$)");
    static const std::regex other("(^|_)(age|delay|latency|period|time|hops|retries|snr|rssi|rating)(_|$)");
    if (heading == "min" || heading == "max" || std::regex_search(heading, other)) return std::nullopt;
    if (std::regex_search(heading, least)) return Sheet::Lookalike{"min", is_valves_value};
    if (std::regex_search(heading, most)) return Sheet::Lookalike{"max", is_valves_value};
    return std::nullopt;
}

}  // namespace

std::optional<Sheet::Lookalike> flows_lookalike(const Sheet& flows, std::string_view heading) {
    if (heading.size() > limits::name_bytes) return std::nullopt;
    // Whoever has spelt one of these three columns right knows them, so a look-alike is then a misspelling.
    if (!flows.has_column("values") && !flows.has_column("watchdog_ms") && !flows.has_column("fail_safe_value")) {
        if (heading == "valve" || heading == "valves" || heading == "value")
            return Sheet::Lookalike{"values", names_a_type};
        if (heading == "watchdog") return Sheet::Lookalike{"watchdog_ms", is_valves_value};
        if (heading == "fail_safe") return Sheet::Lookalike{"fail_safe_value", is_valves_value};
        if (heading == "unit") return Sheet::Lookalike{"units"};
        if (heading == "description" || heading == "desc" || heading == "descr") return Sheet::Lookalike{"description"};
    }
    if (heading == "failsafe" || heading == "safe") return Sheet::Lookalike{"fail_safe_value", is_valves_value};
    return limit_lookalike(std::string(heading));
}

}  // namespace punctual
