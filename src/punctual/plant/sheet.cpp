#include "punctual/plant/sheet.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim_all.hpp>

#include "punctual/plant/sheet_number.hpp"

namespace punctual {
namespace {

// "Period (ms)" is period_ms.
std::string column_name(std::string_view heading) {
    return boost::trim_fill_copy_if(folded(heading), "_", boost::is_any_of(" _-()[]#\r\n"));
}

bool has(const std::vector<std::string_view>& names, std::string_view name) {
    return std::ranges::find(names, name) != names.end();
}

// Units, and words that say nothing.
constexpr std::string_view fillers =
    " id no nr number name tag level val value limit out output size ms bytes eu pct percent bar bara barg mbar psi "
    "psia psig pa "
    "kpa mpa k deg degc degf c f a m ma v mv rpm hz g kg t l h hr s min mm cm gpm lpm ppm ppb lel cfm ntu sec ";

// "Priority (0-255)", "Loop ID", "MaxValue" and "Max kg/h" may well mean priority, loop and max. "Max age" does not.
std::string stem_of(std::string_view heading) {
    const auto is_small = [](char letter) { return letter >= 'a' && letter <= 'z'; };
    std::string letters;
    for (char before = ' '; const char letter : heading) {
        const bool capital = letter >= 'A' && letter <= 'Z';
        if (capital && is_small(before)) letters += ' ';
        letters += capital || is_small(letter) ? letter : ' ';
        before = letter;
    }
    std::string name = column_name(letters);
    const bool limit = name.starts_with("min") || name.starts_with("max");
    for (auto last = name.rfind('_'); last != std::string::npos; last = name.rfind('_')) {
        const std::string word = name.substr(last + 1);
        const bool symbol = limit && word.size() <= 2;
        if (!symbol && fillers.find(fmt::format(" {} ", word)) == std::string_view::npos) break;
        name.resize(last);
    }
    if (name.starts_with("minimum") || name.starts_with("maximum")) name.erase(3, 4);
    return name;
}

std::string unknown_column(std::string_view name, std::string_view meant) {
    return fmt::format("unknown column {}; did you mean {}?", shown(name), shown(meant));
}

// A title or a note may have a keyword too, but not the numbers that go with it.
bool looks_like_row(const std::vector<std::string>& cells, const CsvRow& header, const Sheet::Layout& layout) {
    const auto is_keyword = [&](const std::string& cell) {
        return layout.is_keyword && layout.is_keyword(folded(boost::trim_copy_if(cell, boost::is_any_of(" \"\r\n"))));
    };
    const auto is_number = [](const std::string& cell) {
        return is_sheet_number(boost::trim_copy_if(cell, boost::is_any_of(" \"\r\n")));
    };
    const auto numbers = std::ranges::count_if(layout.numeric, [&](auto name) { return has(layout.required, name); });
    if (numbers > 0)
        return std::ranges::any_of(cells, is_keyword) && std::ranges::count_if(cells, is_number) >= numbers;
    const auto place = std::ranges::find(header.cells, layout.keyword_column, column_name) - header.cells.begin();
    return place < std::ssize(cells) && is_keyword(cells[place]) && std::ranges::count_if(cells, is_keyword) == 1;
}

// A cell that begins with a quote goes on until one ends in a quote, though they be a ditto mark and an inch mark.
bool swallows_rows(const CsvRow& row, const CsvRow& header, char separator, const Sheet::Layout& layout) {
    return row.lines.size() > 1 &&
           1 < std::ranges::count_if(row.lines, [&](std::string_view line) {
               std::vector<std::string> parts;
               return looks_like_row(boost::split(parts, line, boost::is_any_of(std::string{separator})), header,
                                     layout);
           });
}

struct Header {
    CsvRow row;
    char separator = ',';
    std::ptrdiff_t known_columns = 0;
    std::optional<CsvFault> fault;  ///< What may have kept it from being found.
};

// The early row, and the way of splitting it, that names the most of the required columns.
Header find_header(std::string_view text, const Sheet::Layout& layout) {
    constexpr std::size_t most_title_rows = 50;
    Header best;
    for (const char separator : {',', ';', '\t', '|'}) {
        std::size_t rows = 0;
        auto fault = split_csv(text, separator, [&](CsvRow&& row) {
            const auto known = std::ranges::count_if(
                row.cells, [&](const std::string& cell) { return has(layout.required, column_name(cell)); });
            if (known > best.known_columns) best = {std::move(row), separator, known};
            return ++rows <= most_title_rows;
        });
        if (!best.fault) best.fault = std::move(fault);
    }
    return best;
}

}  // namespace

Sheet::Sheet(const std::filesystem::path& file, const Layout& layout, Mistakes& mistakes)
    : file_(file.string()), mistakes_(mistakes) {
    const auto text = read_text(file, mistakes);
    if (!text) return;
    const Header header = find_header(*text, layout);
    if (header.known_columns == 0) {
        if (header.fault) mistakes.add(file_, header.fault->line, header.fault->cause);
        whole_file().blame(fmt::format("has no header row with the columns {}", fmt::join(layout.required, ",")));
        return;
    }
    separator_ = header.separator;
    width_ = header.row.cells.size();
    read_header(header.row, layout);
    readable_ = columns_.contains(layout.required.front());
    read_rows(*text, header.separator, header.row, layout);
    check_lookalikes(header.row.line);
    find_decimal_mark(layout, header.separator);
}

void Sheet::read_header(const CsvRow& header, const Layout& layout) {
    const Place place{mistakes_, file_, header.line};
    std::vector<std::string_view> absent = layout.required;
    absent.insert(absent.end(), layout.optional.begin(), layout.optional.end());
    absent.insert(absent.end(), layout.short_optional.begin(), layout.short_optional.end());
    std::vector<std::size_t> others;
    for (std::size_t i = 0; i < header.cells.size(); ++i) {
        const std::string name = column_name(header.cells[i]);
        if (std::erase(absent, name) > 0) {
            columns_.emplace(name, places_in_file_.size());
            places_in_file_.push_back(i);
            continue;
        }
        if (!header.cells[i].empty()) ignored_[i] = header.cells[i];
        if (!columns_.contains(name)) {
            others.push_back(i);
        } else if (!has(layout.repeatable, name)) {
            place.blame(fmt::format("the column {} is there twice", name));
        }
    }
    absent_.assign(absent.begin(), absent.end());
    // Other columns are the user's own, unless one looks like a column that we would otherwise fill with defaults.
    for (const std::size_t other : others) {
        const std::string& heading = header.cells[other];
        const std::string name = column_name(heading);
        std::vector<std::string_view> long_names = absent;
        std::erase_if(long_names, [&](std::string_view column) {
            return has(layout.short_optional, column) ||
                   (has(layout.optional, column) && is_another_word(name, column));
        });
        std::optional<std::string> meant(nearest(name, long_names));
        for (const std::string& stem : {stem_of(heading.substr(0, heading.find_first_of("(["))), stem_of(heading)}) {
            if (const auto same = std::ranges::find(absent, stem, stem_of); same != absent.end()) meant = *same;
        }
        // The same words in another order, as in "Period min (ms)".
        for (const std::string_view column : long_names) {
            if (column.find('_') != std::string_view::npos && std::ranges::is_permutation(name, column)) meant = column;
        }
        const auto like = layout.lookalike != nullptr ? layout.lookalike(*this, stem_of(heading)) : std::nullopt;
        if (like && has(absent, like->column) && meant.value_or(std::string(like->column)) == like->column) {
            if (like->is_meant == nullptr || !columns_.emplace(name, places_in_file_.size()).second) continue;
            places_in_file_.push_back(other);
            lookalikes_.emplace(name, *like);
        } else if (meant) {
            place.blame(unknown_column(name, *meant));
            std::erase(absent, *meant);
        }
    }
    for (const std::string_view name : absent) {
        if (has(layout.required, name)) place.blame(fmt::format("the column {} is missing", name));
    }
}

void Sheet::read_rows(std::string_view text, char separator, const CsvRow& header, const Layout& layout) {
    const auto fault = split_csv(text, separator, [&](CsvRow&& row) {
        if (swallows_rows(row, header, separator, layout)) {
            mistakes_.add(file_, row.line,
                          "a quote (\") opens here and takes later rows into its cell; remove it, or close it at the "
                          "cell's end");
        }
        if (row.line < header.line && looks_like_row(row.cells, header, layout)) {
            mistakes_.add(file_, row.line,
                          fmt::format("this row is above the header, which is on line {}; move it below", header.line));
        }
        // Printed and pasted lists repeat their header.
        if (row.line <= header.line || row.cells == header.cells) return true;
        if (row.cells.size() > header.cells.size()) {
            mistakes_.add(file_, row.line,
                          fmt::format("{} cells, but the header has {}; put quotes around a cell that has {:?} in it",
                                      row.cells.size(), header.cells.size(), separator));
        }
        for (std::size_t i = 0; i < std::min(row.cells.size(), header.cells.size()); ++i) {
            if (header.cells[i].empty() && !row.cells[i].empty() && !ignored_.contains(i))
                ignored_[i] = fmt::format("column {}", i + 1);
        }
        CsvRow& kept = rows_.emplace_back(CsvRow{row.line});
        for (const std::size_t place : places_in_file_) {
            kept.cells.push_back(place < row.cells.size() ? std::move(row.cells[place]) : "");
        }
        return rows_.size() <= layout.most_rows;
    });
    if (fault) {
        mistakes_.add(file_, fault->line, fault->cause);
        readable_ = false;
    }
    if (rows_.size() > layout.most_rows) {
        mistakes_.add(file_, rows_.back().line, fmt::format("more than the limit of {} rows", layout.most_rows));
        rows_.clear();
        readable_ = false;
    }
    for (const Row& row : rows()) {
        std::vector<std::string_view> empty = layout.required;
        std::erase_if(empty, [&](auto column) { return !columns_.contains(column) || !row.text(column).empty(); });
        if (!empty.empty()) row.place().blame(fmt::format("no value for {}", fmt::join(empty, ", ")));
    }
}

void Sheet::check_lookalikes(std::size_t header_line) {
    for (const auto& [name, like] : lookalikes_) {
        for (const Row& row : rows()) {
            if (row.text(name).empty() || !like.is_meant(row, row.text(name))) continue;
            mistakes_.add(file_, header_line,
                          fmt::format("{} If the column is your own, add an empty one headed {}",
                                      unknown_column(name, like.column), like.column));
            break;
        }
    }
}

// 1,000 and 1.000 are each one or a thousand. A cell such as 0,95, which can be read only one way, settles it.
void Sheet::find_decimal_mark(const Layout& layout, char separator) {
    bool points = false;
    bool commas = false;
    for (const Row& row : rows()) {
        for (const std::string_view column : layout.numeric) {
            for (const std::string& word : number_words(row.text(column))) {
                const bool with_point = parse_sheet_number(word, '.').has_value();
                const bool with_comma = parse_sheet_number(word, ',').has_value();
                points |= with_point && !with_comma;
                commas |= with_comma && !with_point;
            }
        }
    }
    if (points != commas) decimal_mark_ = points ? '.' : ',';
    if (!points && !commas && separator == ',') decimal_mark_ = '.';
}

std::vector<Sheet::Row> Sheet::rows() const {
    std::vector<Row> rows;
    rows.reserve(rows_.size());
    for (const CsvRow& row : rows_) rows.emplace_back(*this, row);
    return rows;
}

IgnoredColumns Sheet::ignored_columns() const {
    IgnoredColumns columns{.file = std::filesystem::path(file_).filename(), .absent = absent_};
    for (const auto& [place, heading] : ignored_) columns.headings.push_back(heading);
    return columns;
}

std::string Sheet::line_of(const std::map<std::string, std::string>& cells) const {
    std::vector<std::string> line(width_);
    for (const auto& [column, cell] : cells) line.at(places_in_file_.at(columns_.at(column))) = cell;
    return fmt::format("{}", fmt::join(line, std::string(1, separator_)));
}

std::string_view Sheet::Row::text(std::string_view column) const {
    const auto found = sheet_.columns_.find(column);
    if (found == sheet_.columns_.end()) return {};
    return row_.cells[found->second];
}

std::optional<double> Sheet::Row::number(std::string_view column) const {
    const std::string_view cell = text(column);
    return cell.empty() ? std::nullopt : number_in(column, cell);
}

void Sheet::Row::refuse_percentage(std::string_view column, std::string_view word, double value) const {
    if (!word.ends_with('%') || value == 0) return;
    place().blame(fmt::format("{} is {}, which could be {} or {:g}; write it as one of these", column, shown(word),
                              value, 100 * value));
}

std::optional<double> Sheet::Row::number_in(std::string_view column, std::string_view cell) const {
    const auto with_point = parse_sheet_number(cell, '.');
    const auto with_comma = parse_sheet_number(cell, ',');
    if (!with_point && !with_comma) {
        place().blame(fmt::format("{} is {}, which is not a number", column, shown(cell)));
    } else if (!with_point || !with_comma || *with_point == *with_comma) {
        return with_point ? with_point : with_comma;
    } else if (sheet_.decimal_mark_) {
        return *sheet_.decimal_mark_ == '.' ? with_point : with_comma;
    } else {
        place().blame(fmt::format("{} is {}, which could be {} or {}; write it as one of these", column, shown(cell),
                                  *with_point, *with_comma));
    }
    return std::nullopt;
}

std::optional<double> Sheet::Row::number(std::string_view column, limits::Range range) const {
    const auto value = number(column);
    return value ? place().within(column, *value, range) : std::nullopt;
}

std::optional<double> Sheet::Row::whole(std::string_view column, limits::Range range) const {
    return place().whole(column, number(column, range));
}

std::optional<std::size_t> Sheet::Row::choice(std::string_view column,
                                              std::span<const std::string_view> choices) const {
    return text(column).empty() ? std::nullopt : place().choose(column, text(column), choices);
}

}  // namespace punctual
