#include "punctual/air/trace_file.hpp"

#include <fmt/core.h>
#include <zlib.h>

#include <array>
#include <memory>

#include "punctual/plant/csv_rows.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/sheet_number.hpp"

namespace punctual {
namespace {

constexpr std::size_t most_trace_bytes = std::size_t{256} << 20;

}  // namespace

std::string read_trace_text(const std::filesystem::path& file) {
    const auto refusal = [&](const std::string& cause) {
        return BadInput(fmt::format("{}: {}", file.string(), cause));
    };
    const std::unique_ptr<gzFile_s, decltype(&gzclose)> input(gzopen(file.c_str(), "rb"), gzclose);
    if (!input) throw refusal("cannot be read: " + std::generic_category().message(errno));

    std::string text;
    std::array<char, 1 << 16> chunk{};
    for (int size = 0; (size = gzread(input.get(), chunk.data(), chunk.size())) > 0;) {
        text.append(chunk.data(), static_cast<std::size_t>(size));
        if (text.size() > most_trace_bytes)
            throw refusal(fmt::format("holds more than {} MiB", most_trace_bytes >> 20));
    }
    int error = Z_OK;
    gzerror(input.get(), &error);
    if (error != Z_OK) throw refusal("is cut short or damaged, and cannot be unpacked");
    if (text.find('\0') != std::string::npos) throw refusal("is neither UTF-8 text nor gzipped UTF-8 text");
    drop_byte_order_mark(text);
    return text;
}

std::optional<double> trace_number(const Place& place, std::string_view what, std::string_view text,
                                   limits::Range range) {
    if (const auto value = parse_sheet_number(text, '.')) return place.within(what, *value, range);
    place.blame(fmt::format("{} is {}, which is not a number", what, shown(text)));
    return std::nullopt;
}

std::vector<float> read_noise_trace(const std::filesystem::path& file) {
    const std::string name = file.string();
    Mistakes mistakes;
    std::vector<float> readings;
    const auto fault = split_csv(read_trace_text(file), ',', [&](const CsvRow& row) {
        const Place place{mistakes, name, row.line};
        if (row.cells.size() > 1) {
            place.blame("has a comma, but must be one reading in dBm, such as -97.5");
        } else if (const auto dbm = trace_number(place, "the reading in dBm", row.cells.front(), measured_dbm)) {
            readings.push_back(static_cast<float>(*dbm));
        }
        return true;
    });
    if (fault) mistakes.add(name, fault->line, fault->cause);
    if (readings.empty() && mistakes.count() == 0) mistakes.add(name, 0, "has no readings");
    mistakes.throw_if_any();
    return readings;
}

}  // namespace punctual
