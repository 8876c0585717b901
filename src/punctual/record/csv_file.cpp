#include "punctual/record/csv_file.hpp"

#include <csv.h>
#include <fcntl.h>

#include <algorithm>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>

#include "punctual/plant/csv_rows.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual {

std::string csv_field(std::string_view text) {
    if (text.find_first_of(",\"\r\n") == std::string_view::npos) return std::string(text);
    std::string quoted(csv_write(nullptr, 0, text.data(), text.size()), '\0');
    csv_write(quoted.data(), quoted.size(), text.data(), text.size());
    return quoted;
}

std::string csv_text(std::string_view text) {
    return csv_field(fmt::format("{}{}", text.find_first_of("=+-@") == 0 ? "'" : "", text));
}

CsvWriter::CsvWriter(const std::filesystem::path& path, std::string_view header)
    : file_(path, O_WRONLY | O_CREAT | O_TRUNC) {
    fmt::format_to(fmt::appender(buffer_), "{}\n", header);
}

void CsvWriter::flush() {
    file_.write(std::string_view(buffer_.data(), buffer_.size()));
    buffer_.clear();
}

void read_csv(const std::filesystem::path& path, const std::vector<std::string_view>& columns, std::size_t required,
              const std::function<void(std::span<const std::string>)>& take) {
    namespace ipc = boost::interprocess;
    if (!std::filesystem::is_regular_file(path) || std::filesystem::is_empty(path)) {
        throw BadInput(fmt::format("{}: the file is missing or empty", path.string()));
    }
    // Mapped, since a long run's files can be larger than memory.
    const ipc::mapped_region text(ipc::file_mapping(path.c_str(), ipc::read_only), ipc::read_only);
    std::vector<std::size_t> places;
    std::vector<std::string> fields(columns.size());
    const auto take_header = [&](const std::vector<std::string>& header) {
        for (const std::string_view column : columns) {
            const auto found = std::ranges::find(header, column);
            if (found == header.end() && places.size() < required) throw BadInput(fmt::format("no column {}", column));
            places.push_back(found == header.end() ? SIZE_MAX : static_cast<std::size_t>(found - header.begin()));
        }
    };
    const auto take_row = [&](std::vector<std::string>& cells) {
        for (std::size_t i = 0; i < places.size(); ++i)
            fields[i] = places[i] < cells.size() ? std::move(cells[places[i]]) : "";
        take(fields);
    };
    const auto at_line = [&](std::size_t line, const char* cause) {
        return BadInput(fmt::format("{}:{}: {}", path.string(), line, cause));
    };
    const auto fault =
        split_csv({static_cast<const char*>(text.get_address()), text.get_size()}, ',', [&](CsvRow&& row) {
            try {
                places.empty() ? take_header(row.cells) : take_row(row.cells);
            } catch (const BadInput& error) {
                throw at_line(row.line, error.what());
            }
            return true;
        });
    if (fault) throw at_line(fault->line, fault->cause.c_str());
}

}  // namespace punctual
