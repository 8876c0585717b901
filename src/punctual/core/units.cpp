#include "punctual/core/units.hpp"

#include <algorithm>
#include <array>
#include <vector>

namespace punctual {
namespace {

using namespace std::string_view_literals;

/// Each has the spellings of one unit. None may be a spelling of another too, as `C` and `ton` would be.
constexpr std::array spellings{
    "%|pct|Pct|PCT|percent|Percent|PERCENT|per cent"sv,
    "°C|ºC|° C|℃|degC|DegC|DEGC|deg C|Deg C|DEG C|Celsius|celsius"sv,
    "°F|ºF|° F|℉|degF|DegF|DEGF|deg F|Deg F|DEG F|Fahrenheit|fahrenheit"sv,
    "K|kelvin|Kelvin"sv,
    "bar|Bar|BAR"sv,
    "barg|Barg|BARG|barG|BarG|bar g|bar(g)|bar (g)"sv,
    "bara|Bara|BARA|barA|BarA|bar a|bar(a)|bar (a)"sv,
    "mbar|mBar|millibar"sv,
    "kPa|kpa|KPa|Kpa|KPA"sv,
    "psi|Psi|PSI"sv,
    "psig|Psig|PSIG|psi g|psi(g)|psi (g)"sv,
    "psia|Psia|PSIA|psi a|psi(a)|psi (a)"sv,
    "m|metre|metres|meter|meters"sv,
    "m3|m³|m^3"sv,
    "m2|m²|m^2"sv,
    "Nm3|Nm³|Nm^3"sv,
    "Sm3|Sm³|Sm^3"sv,
    "l|L|litre|litres|liter|liters"sv,
    "kg|Kg|KG"sv,
    "t|tonne|tonnes"sv,
    "lb|lbs"sv,
    "s|sec|second"sv,
    "s2|s²|s^2"sv,
    "min|minute"sv,
    "h|hr|Hr|HR|hour"sv,
    "gpm|GPM"sv,
    "rpm|RPM"sv,
    "ppm|PPM"sv,
    "uS|µS|μS"sv,
    "um|µm|μm"sv,
};

std::vector<std::string_view> parts(std::string_view text, char separator) {
    std::vector<std::string_view> found;
    for (std::size_t from = 0; from <= text.size(); from += found.back().size() + 1)
        found.push_back(text.substr(from, text.find(separator, from) - from));
    return found;
}

std::string_view first_spelling(std::string_view unit) {
    while (unit.starts_with(' ')) unit.remove_prefix(1);
    while (unit.ends_with(' ')) unit.remove_suffix(1);
    for (const std::string_view row : spellings) {
        if (std::ranges::count(parts(row, '|'), unit) > 0) return row.substr(0, row.find('|'));
    }
    return unit;
}

}  // namespace

bool same_unit(std::string_view one, std::string_view other) {
    return one == other || std::ranges::equal(parts(one, '/'), parts(other, '/'), {}, first_spelling, first_spelling);
}

}  // namespace punctual
