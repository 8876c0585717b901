#include "punctual/plant/sheet_number.hpp"

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <cmath>
#include <string>

namespace punctual {
namespace {

// Whether the spaces in a number's whole part stand before every third digit, and nowhere else.
bool grouped_in_threes(std::string_view whole) {
    if (whole.starts_with('-')) whole.remove_prefix(1);
    if (whole.find(' ') == std::string_view::npos) return true;
    if (whole.starts_with('0') || whole.starts_with(' ')) return false;
    for (std::size_t i = 0; i < whole.size(); ++i) {
        if ((whole[i] == ' ') != ((whole.size() - i) % 4 == 0)) return false;
    }
    return true;
}

}  // namespace

std::optional<double> parse_sheet_number(std::string_view text, char decimal_mark) {
    std::string number(text);
    boost::replace_first(number, "\u2212", "-");
    if (number.starts_with('+')) number.erase(0, 1);
    // As an exponent, so that 99.9% is the very same double as 0.999.
    if (number.ends_with('%')) number = number.substr(0, number.find_last_not_of(' ', number.size() - 2) + 1) + "e-2";
    for (const char* grouping : {decimal_mark == '.' ? "," : ".", "'", "\u2019"}) {
        boost::replace_all(number, grouping, " ");
    }
    std::ranges::replace(number, decimal_mark, '.');

    const std::size_t whole_end = number.find_first_of(".eE");
    if (!grouped_in_threes(std::string_view(number).substr(0, whole_end))) return std::nullopt;
    if (number.find(' ', whole_end) != std::string::npos) return std::nullopt;
    std::erase(number, ' ');

    double value = 0;
    const char* end = number.data() + number.size();
    const auto [stop, error] = std::from_chars(number.data(), end, value);
    if (error != std::errc{} || stop != end || !std::isfinite(value)) return std::nullopt;
    return value;
}

bool is_sheet_number(std::string_view text) { return parse_sheet_number(text, '.') || parse_sheet_number(text, ','); }

std::vector<std::string> number_words(std::string_view cell) {
    std::vector<std::string> words;
    for (std::string& word : boost::split(words, cell, boost::is_any_of(" ;\r\n"), boost::token_compress_on)) {
        if (word.ends_with(',')) word.pop_back();
    }
    return words;
}

}  // namespace punctual
