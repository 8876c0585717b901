#include "punctual/plant/csv_rows.hpp"

#include <csv.h>
#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <memory>
#include <utility>

#include "punctual/core/check.hpp"
#include "punctual/plant/limits.hpp"

namespace punctual {
namespace {

struct Splitting {
    const std::function<bool(CsvRow&&)>& take;
    CsvRow row{.line = 1};
    std::size_t line = 1;
    std::size_t cells = 0;  ///< Of the row so far, empty ones included.
    std::size_t bytes = 0;
    bool wanted = true;
};

void end_cell(void* bytes, std::size_t size, void* context) {
    auto& state = *static_cast<Splitting*>(context);
    ++state.cells;
    if (size == 0) return;
    std::string cell(static_cast<const char*>(bytes), size);
    for (const char* no_break_space : {"\u00a0", "\u202f"}) boost::replace_all(cell, no_break_space, " ");
    boost::trim(cell, std::locale::classic());
    if (cell.empty()) return;
    state.row.cells.resize(state.cells - 1);
    state.row.cells.push_back(std::move(cell));
}

void end_row(int /*terminator*/, void* context) {
    auto& state = *static_cast<Splitting*>(context);
    CsvRow row = std::exchange(state.row, {.line = state.line + 1});
    state.cells = state.bytes = 0;
    if (!row.cells.empty() && state.wanted) state.wanted = state.take(std::move(row));
}

}  // namespace

std::size_t first_line_length(std::string_view text) {
    const std::size_t end = text.find_first_of("\r\n");
    if (end == std::string_view::npos) return text.size();
    return end + (text.substr(end, 2) == "\r\n" ? 2 : 1);
}

std::optional<CsvFault> split_csv(std::string_view text, char separator, const std::function<bool(CsvRow&&)>& take) {
    csv_parser parser{};
    check(csv_init(&parser, CSV_REPALL_NL | CSV_STRICT_FINI) == 0, "the CSV parser starts");
    const std::unique_ptr<csv_parser, decltype(&csv_free)> owner(&parser, csv_free);
    csv_set_delim(&parser, static_cast<unsigned char>(separator));
    csv_set_space_func(&parser, [](unsigned char letter) { return letter == ' ' ? 1 : 0; });

    // A line at a time, because libcsv does not count them.
    Splitting state{take};
    for (; !text.empty() && state.wanted; ++state.line) {
        const std::size_t length = first_line_length(text);
        state.bytes += length;
        if (state.bytes > limits::row_bytes) {
            return CsvFault{state.row.line,
                            fmt::format("the row is longer than the limit of {} MiB{}", limits::row_bytes >> 20,
                                        state.line > state.row.line ? "; is a quote (\") never closed?" : "")};
        }
        state.row.lines.push_back(text.substr(0, length));
        check(csv_parse(&parser, text.data(), length, end_cell, end_row, &state) == length,
              "a CSV cell fits in memory");
        text.remove_prefix(length);
    }
    // libcsv reports an open quote only when it is strict, and then it would also refuse the inch mark in 6" line.
    csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
    if (csv_fini(&parser, end_cell, end_row, &state) == 0) return std::nullopt;
    return CsvFault{state.row.line, "a quote (\") opens here and is never closed"};
}

}  // namespace punctual
