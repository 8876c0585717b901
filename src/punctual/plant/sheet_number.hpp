#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace punctual {

/// Reads a number as a spreadsheet shows it, such as -1 234,5 or 1,234.5 or 99% or 1E+03.
/// `decimal_mark` is '.' or ',', and the other one may then group thousands.
std::optional<double> parse_sheet_number(std::string_view text, char decimal_mark);
/// With either decimal mark.
bool is_sheet_number(std::string_view text);
/// The words of a cell that holds several values, such as "1,5 off" or "1, 2".
std::vector<std::string> number_words(std::string_view cell);

}  // namespace punctual
