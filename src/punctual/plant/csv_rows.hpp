#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace punctual {

struct CsvRow {
    std::size_t line = 0;                 ///< Where it begins, from 1.
    std::vector<std::string> cells;       ///< Trimmed, and without the empty ones at its end.
    std::vector<std::string_view> lines;  ///< In the text. A quote can make them several.
};

/// Why a text could not be split to its end.
struct CsvFault {
    std::size_t line = 0;  ///< Where the row begins.
    std::string cause;
};

/// With its end, which is LF, CR or both.
std::size_t first_line_length(std::string_view text);

/// Hands over each row that is not empty, for as long as `take` returns true. Lines may end in LF, CR or both.
/// Stops at a row that is longer than `limits::row_bytes`, or whose opening quote is never closed.
std::optional<CsvFault> split_csv(std::string_view text, char separator, const std::function<bool(CsvRow&&)>& take);

}  // namespace punctual
