#pragma once

#include <functional>
#include <map>

#include "punctual/plant/csv_rows.hpp"
#include "punctual/plant/mistakes.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual {

/// A table as a spreadsheet saves it: any usual separator and decimal mark, titles above the header,
/// columns in any order and letter case, and further columns of the user's own.
class Sheet {
public:
    class Row;

    /// A heading that may mean one of the layout's columns, but that people also give to columns of their own.
    struct Lookalike {
        std::string_view column;
        /// Whether this cell under the heading shows that the column was meant. Null if no cell can.
        bool (*is_meant)(const Row& row, std::string_view cell) = nullptr;
    };

    struct Layout {
        std::vector<std::string_view> required;
        std::vector<std::string_view> optional;
        std::vector<std::string_view> numeric;  ///< Their cells show which decimal mark the file uses.
        std::size_t most_rows = 0;
        /// Optional too, but so short that the user's own columns, such as `mac`, would pass for misspellings.
        std::vector<std::string_view> short_optional;
        /// Every row has a keyword in this column, which helps to tell it from a title or a note.
        std::string_view keyword_column;
        std::function<bool(std::string_view)> is_keyword;  ///< Is given the cell in small letters.
        /// Is given each unknown heading, as in "max_age", and the sheet with its header read. A look-alike of an
        /// absent column is judged by its cells. Any other heading is judged by its spelling.
        std::optional<Lookalike> (*lookalike)(const Sheet& sheet, std::string_view heading) = nullptr;
        std::vector<std::string_view> repeatable;  ///< Only the first column with such a heading is read.
    };

    /// Each accessor gives nothing for an empty cell, and for a wrong one, which adds a mistake.
    class Row {
    public:
        Row(const Sheet& sheet, const CsvRow& row) : sheet_(sheet), row_(row) {}

        [[nodiscard]] Place place() const { return {sheet_.mistakes_, sheet_.file_, row_.line}; }
        [[nodiscard]] std::string_view text(std::string_view column) const;
        [[nodiscard]] std::optional<double> number(std::string_view column) const;
        [[nodiscard]] std::optional<double> number(std::string_view column, limits::Range range) const;
        /// For one of several numbers in the column's cell.
        [[nodiscard]] std::optional<double> number_in(std::string_view column, std::string_view cell) const;
        /// To a spreadsheet 100% is 1, which would all but shut a valve that is meant to be open.
        void refuse_percentage(std::string_view column, std::string_view word, double value) const;
        [[nodiscard]] std::optional<double> whole(std::string_view column, limits::Range range) const;
        [[nodiscard]] std::optional<std::size_t> choice(std::string_view column,
                                                        std::span<const std::string_view> choices) const;

    private:
        const Sheet& sheet_;
        const CsvRow& row_;
    };

    /// Adds a mistake for each empty cell of a required column, too.
    Sheet(const std::filesystem::path& file, const Layout& layout, Mistakes& mistakes);

    /// False if the file or its header could not be read, so that the rows are not all there.
    [[nodiscard]] bool readable() const { return readable_; }
    [[nodiscard]] bool has_column(std::string_view name) const { return columns_.contains(name); }
    [[nodiscard]] Place whole_file() const { return {mistakes_, file_}; }
    [[nodiscard]] std::vector<Row> rows() const;
    /// Whoever loads the file must name these, since the user may think that they count.
    [[nodiscard]] IgnoredColumns ignored_columns() const;
    /// A new row in this file's layout, from cells by their columns. They must need no quotes.
    [[nodiscard]] std::string line_of(const std::map<std::string, std::string>& cells) const;

private:
    void read_header(const CsvRow& header, const Layout& layout);
    void read_rows(std::string_view text, char separator, const CsvRow& header, const Layout& layout);
    void check_lookalikes(std::size_t header_line);
    void find_decimal_mark(const Layout& layout, char separator);

    std::string file_;
    Mistakes& mistakes_;
    bool readable_ = false;
    char separator_ = ',';
    std::size_t width_ = 0;                                    ///< The header's cells.
    std::map<std::string, std::size_t, std::less<>> columns_;  ///< Places in `rows_`.
    std::vector<std::size_t> places_in_file_;
    std::map<std::size_t, std::string> ignored_;  ///< Headings, by their places in the file.
    std::vector<std::string> absent_;
    std::map<std::string, Lookalike> lookalikes_;  ///< By their names in `columns_`.
    std::vector<CsvRow> rows_;                     ///< Without the user's own columns, of which there may be thousands.
    std::optional<char> decimal_mark_;
};

}  // namespace punctual
