#include "punctual/plant/mistakes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <fstream>

#include "punctual/plant/unreadable_file.hpp"

namespace punctual {

void Mistakes::add(const std::string& file, std::size_t line, const std::string& cause) {
    if (++count_ > most_listed) return;
    const auto place = static_cast<std::size_t>(std::ranges::find(files_, file) - files_.begin());
    if (place == files_.size()) files_.push_back(file);
    listed_.push_back({place, line, cause});
}

void Mistakes::add_read_error(const std::string& file, std::error_code error) {
    add(file, 0, "cannot be read: " + error.message());
    machine_failed_ = machine_failed_ || is_fault_of_machine(error);
}

void Mistakes::throw_if_any() {
    if (count_ == 0) return;
    std::ranges::stable_sort(listed_, {}, [](const Mistake& mistake) { return std::pair(mistake.file, mistake.line); });
    std::vector<std::string> lines;
    for (const auto& [file, line, cause] : listed_) {
        lines.push_back(line == 0 ? fmt::format("{}: {}", files_[file], cause)
                                  : fmt::format("{}:{}: {}", files_[file], line, cause));
    }
    if (count_ > most_listed) lines.push_back(fmt::format("and {} more mistakes", count_ - most_listed));
    const std::string text = fmt::format("{}", fmt::join(lines, "\n"));
    if (machine_failed_) throw UnreadableFile(text);
    throw BadInput(text);
}

std::optional<double> Place::within(std::string_view key, double value, limits::Range range) const {
    if (value >= range.least && value <= range.most) return value;
    blame(fmt::format("{} is {}, but must be from {} to {}", key, value, range.least, range.most));
    return std::nullopt;
}

std::optional<double> Place::whole(std::string_view key, std::optional<double> value) const {
    if (!value || *value == std::floor(*value)) return value;
    blame(fmt::format("{} is {}, but must be a whole number", key, *value));
    return std::nullopt;
}

std::optional<std::size_t> Place::choose(std::string_view key, std::string_view word,
                                         std::span<const std::string_view> choices) const {
    const auto found = std::ranges::find(choices, folded(word));
    if (found != choices.end()) return static_cast<std::size_t>(found - choices.begin());
    blame(fmt::format("unknown {} {}{}", key, shown(word), advice(word, choices)));
    return std::nullopt;
}

std::optional<std::size_t> Place::look_up(std::string_view kind, std::string_view name, const NameIndex& names) const {
    if (const auto found = names.find(name)) return found;
    // Advice reads every name, so a file full of unknown ones would take quadratic time.
    constexpr std::size_t most_advised = 30;
    blame(fmt::format("unknown {} {}{}", kind, shown(name),
                      mistakes.count() < most_advised ? advice(name, names.names()) : ""));
    return std::nullopt;
}

void Place::check_name(std::string_view kind, std::string_view name) const {
    const std::string flaw = flaw_in_name(name);
    if (flaw.empty()) return;
    blame(fmt::format("{} name {} {}{}", kind, shown(name), flaw,
                      is_utf8(name) ? "" : "; save the file as \"CSV UTF-8\""));
}

void Place::check_file_name(std::string_view kind, std::string_view name) const {
    if (const std::string flaw = flaw_in_file_name(name); !flaw.empty())
        blame(fmt::format("{} name {} {}", kind, shown(name), flaw));
}

std::optional<std::string> read_text(const std::filesystem::path& file, Mistakes& mistakes, std::size_t most_bytes) {
    const auto refuse = [&](const std::string& cause) {
        mistakes.add(file.string(), 0, cause);
        return std::nullopt;
    };
    const auto fail = [&](std::error_code error) {
        mistakes.add_read_error(file.string(), error);
        return std::nullopt;
    };
    std::error_code error;
    const std::uintmax_t size = std::filesystem::file_size(file, error);
    if (error) return fail(error);
    if (size > most_bytes) return refuse(fmt::format("is larger than {} MiB", most_bytes >> 20));
    std::string text(size, '\0');
    if (!std::ifstream(file, std::ios::binary).read(text.data(), static_cast<std::streamsize>(size))) {
        return fail({errno, std::generic_category()});
    }
    if (text.find('\0') != std::string::npos) {
        return refuse("is not UTF-8 text (a workbook, or UTF-16?); save it as UTF-8, or as \"CSV UTF-8\"");
    }
    drop_byte_order_mark(text);
    return text;
}

void drop_byte_order_mark(std::string& text) {
    constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
    if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
}

}  // namespace punctual
