#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "punctual/record/file.hpp"

namespace punctual {

/// `text` as one CSV field, in quotes only if it needs them.
std::string csv_field(std::string_view text);
/// Likewise for a user's free text. An apostrophe comes first if a spreadsheet would take it for a formula.
std::string csv_text(std::string_view text);

/// Writes a CSV file through a buffer.
class CsvWriter {
public:
    CsvWriter(const std::filesystem::path& path, std::string_view header);

    /// `format` ends the line itself. Text goes through `csv_field` first.
    template <class... Fields>
    void row(fmt::format_string<Fields...> format, Fields&&... fields) {
        fmt::format_to(fmt::appender(buffer_), format, std::forward<Fields>(fields)...);
        if (buffer_.size() >= buffer_bytes) flush();
    }
    /// Must follow the last row: a destructor could not report a full disk.
    void flush();

private:
    static constexpr std::size_t buffer_bytes = 1 << 16;

    File file_;
    fmt::memory_buffer buffer_;
};

/// Calls `take` with each row's fields, in the order of `columns`. Of those, only the first `required` must exist;
/// the others read as empty. A BadInput from `take` gets the file and the row's number put before it.
void read_csv(const std::filesystem::path& path, const std::vector<std::string_view>& columns, std::size_t required,
              const std::function<void(std::span<const std::string>)>& take);

}  // namespace punctual
