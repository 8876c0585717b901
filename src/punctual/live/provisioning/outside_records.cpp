#include "punctual/live/provisioning/outside_records.hpp"

#include <fmt/format.h>

#include "punctual/host/log_line.hpp"
#include "punctual/live/provisioning/generations.hpp"
#include "punctual/live/provisioning/original.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

std::uint64_t last_generation(const Path& record) {
    const auto files = generations_of(record);
    return files.empty() ? 0 : files.rbegin()->first;
}

/// Its generation is that of the last write that the folder knows of.
Path stamp_of(const StateFolder& state, std::string_view name) { return state.root / fmt::format(".{}", name); }

void set_text(const Path& file, const std::string& text) {
    if (!text.empty()) {
        net::write_private_file(file, text);
    } else if (fs::remove(file)) {
        net::sync_folder_of(file);
    }
}

}  // namespace

std::optional<Path> record_to_write(const StateFolder& state, std::string_view kind, std::string_view extension) {
    // A copy's keys and refusals need not be the plant's. Its revocations and numbers are safer kept.
    const bool is_copy = find_original(state).has_value();
    if (is_copy && ((kind == renewals_kind && !state.renews_real_plant) || kind == notes_kind)) return std::nullopt;
    if (fs::exists(state.root / drill_file)) return std::nullopt;
    return outside_copy(state, kind, extension);
}

std::optional<Path> record_to_read(const StateFolder& state, std::string_view kind, std::string_view extension) {
    find_original(state);  // This may set aside the records of a rehearsal.
    const std::optional<Path> record = outside_copy(state, kind, extension);
    std::error_code unreadable;
    return record && fs::exists(*record, unreadable) ? record : std::nullopt;
}

void write_recorded_note(const StateFolder& state, std::string_view name, const std::string& text) {
    const Path file = recorded_note(state, name);
    if (text == (fs::exists(file) ? net::read_file(file) : "")) return;
    set_text(file, text);
    const std::optional<Path> folder = record_to_write(state, notes_kind, "");
    if (!folder) return;
    const std::uint64_t next = std::max(last_generation(*folder / name), last_generation(stamp_of(state, name))) + 1;
    write_generation(stamp_of(state, name), next, "");
    try {
        net::make_private_folder(*folder);
        write_generation(*folder / name, next, text);
    } catch (const std::system_error& error) {
        host::log_line(fmt::format("no copy of {} is kept outside the state folder: {}", name, error.what()));
    }
}

Path recorded_note(const StateFolder& state, std::string_view name) {
    Path file = state.root / name;
    // A folder that is yet to be provisioned is of no plant.
    const auto folder = fs::exists(state.authority()) ? record_to_read(state, notes_kind, "") : std::nullopt;
    if (!folder) return file;
    for (const auto& [generation, record] : generations_of(*folder / name)) {
        if (generation <= last_generation(stamp_of(state, name))) continue;
        set_text(file, net::read_file(record));
        write_generation(stamp_of(state, name), generation, "");
    }
    return file;
}

}  // namespace punctual::live
