#include "punctual/air/k7_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <map>
#include <nlohmann/json.hpp>

#include "punctual/air/trace_file.hpp"
#include "punctual/plant/csv_rows.hpp"
#include "punctual/plant/sheet_number.hpp"

namespace punctual {
namespace {

constexpr std::array<std::string_view, 6> needed_columns{"datetime", "src", "dst", "channel", "mean_rssi", "pdr"};

/// Such as 2018-01-11T16:32:22.0, the same with a space, or with a zone: Z or +01:00.
std::optional<Duration> parse_datetime(std::string text) {
    std::ranges::replace(text, 'T', ' ');
    std::tm fields{};
    const char* rest = strptime(text.c_str(), "%Y-%m-%d %H:%M:%S", &fields);
    if (rest == nullptr) return std::nullopt;
    const std::string fraction(rest, std::strcspn(rest, " Z+-"));
    rest += fraction.size();
    if (*rest != '\0') rest = strptime(rest, "%z", &fields);
    const auto more_s = parse_sheet_number("0" + fraction, '.');
    if (rest == nullptr || *rest != '\0' || !more_s || *more_s >= 1) return std::nullopt;
    const std::chrono::seconds east(fields.tm_gmtoff);
    return std::chrono::seconds(timegm(&fields)) - east + from_seconds(*more_s);
}

/// Such as 11 or 11-25. An unknown channel stands for all.
ChannelRange parse_channels(const Place& place, std::string_view text) {
    if (text.empty()) return {};
    const auto channel = [&](std::string_view part) {
        const auto number = place.whole("channel", trace_number(place, "channel", part, limits::channel));
        return number ? std::optional(static_cast<Channel>(*number)) : std::nullopt;
    };
    const std::size_t dash = text.find('-', 1);
    const auto first = channel(text.substr(0, dash));
    const auto last = dash == std::string_view::npos ? first : channel(text.substr(dash + 1));
    if (!first || !last) return {};
    return {std::min(*first, *last), std::max(*first, *last)};
}

class K7Reader {
public:
    explicit K7Reader(const std::filesystem::path& file) : name_(file.string()) {}

    K7File read(std::string_view text) {
        const std::size_t header_bytes = std::min(text.find_first_of("\r\n"), text.size());
        read_header(text.substr(0, header_bytes));
        mistakes_.throw_if_any();
        const auto fault = split_csv(text.substr(header_bytes), ',', [&](const CsvRow& row) {
            if (columns_.empty()) return read_columns(row);
            read_row(row);
            return true;
        });
        if (fault) mistakes_.add(name_, fault->line, fault->cause);
        if (trace_.rows.empty() && mistakes_.count() == 0) mistakes_.add(name_, 0, "has no measurements");
        mistakes_.throw_if_any();

        std::ranges::stable_sort(trace_.rows, {}, &K7File::Row::time);
        const Duration earliest = trace_.rows.front().time;
        for (K7File::Row& row : trace_.rows) row.time -= earliest;
        return std::move(trace_);
    }

private:
    void read_header(std::string_view line) {
        if (line.size() > limits::row_bytes) {
            return mistakes_.add(name_, 1, fmt::format("is longer than the limit of {} MiB", limits::row_bytes >> 20));
        }
        const auto header = nlohmann::json::parse(line, nullptr, false);
        if (!header.is_object()) return mistakes_.add(name_, 1, "is not the JSON object that a k7 trace begins with");
        const auto type = header.find("type");
        trace_.health_reports = type != header.end() && *type == "SOL_TYPE_DUST_NOTIF_HRNEIGHBORS";
        const auto count = header.find("node_count");
        if (count == header.end() || !count->is_number_unsigned()) return;
        for (std::size_t i = 0; i < std::min(count->get<std::size_t>(), limits::devices); ++i) node(std::to_string(i));
    }

    bool read_columns(const CsvRow& row) {
        for (std::size_t i = 0; i < row.cells.size(); ++i) columns_.emplace(folded(row.cells[i]), i);
        for (const std::string_view column : needed_columns) {
            if (!columns_.contains(column)) mistakes_.add(name_, row.line, fmt::format("has no column {:?}", column));
        }
        return mistakes_.count() == 0;
    }

    void read_row(const CsvRow& cells) {
        const Place place{mistakes_, name_, cells.line};
        const auto text = [&](std::string_view column) {
            const std::size_t index = columns_.find(column)->second;
            return index < cells.cells.size() ? cells.cells[index] : std::string();
        };
        const auto value = [&](std::string_view column, limits::Range range) {
            return text(column).empty() ? std::nullopt : trace_number(place, column, text(column), range);
        };

        K7File::Row row;
        if (const auto time = parse_datetime(text("datetime"))) {
            row.time = *time;
        } else {
            place.blame(fmt::format("datetime is {}, but must be like 2018-01-11T16:32:22.0", shown(text("datetime"))));
        }
        if (!text("src").empty()) row.sender = node(text("src"));
        if (!text("dst").empty()) row.receiver = node(text("dst"));
        row.channels = parse_channels(place, text("channel"));
        if (const auto dbm = value("mean_rssi", measured_dbm)) row.rssi_dbm = static_cast<float>(*dbm);
        row.delivery_ratio = static_cast<float>(value("pdr", {0, 1}).value_or(0));
        trace_.rows.push_back(row);
    }

    std::size_t node(const std::string& name) {
        const auto [found, is_new] = nodes_.emplace(name, trace_.nodes.size());
        if (is_new) trace_.nodes.push_back(name);
        return found->second;
    }

    std::string name_;
    Mistakes mistakes_;
    std::map<std::string, std::size_t, std::less<>> columns_;
    std::map<std::string, std::size_t> nodes_;
    K7File trace_;
};

}  // namespace

K7File read_k7(const std::filesystem::path& file) { return K7Reader(file).read(read_trace_text(file)); }

}  // namespace punctual
