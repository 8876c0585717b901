#include "punctual/live/provisioning/outside_records.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "punctual/air/mixing.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/folder_mark.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// A path at which a plant's state folder has been.
struct Place {
    static constexpr std::string_view heading = "punctual place 1\n";
    std::uint64_t born_ns = 0;        ///< Of the oldest folder that has been there. 0 if that is not known.
    std::vector<std::string> copies;  ///< The places that it does not follow.

    bool operator==(const Place&) const = default;
    static auto fields(auto& self) { return std::tie(self.born_ns, self.copies); }
};

std::string place_of(const StateFolder& state) {
    return fmt::format("{:016x}", mix(0, fs::canonical(state.root).native()));
}

/// A note that is lost only makes a folder follow more records, which retires nothing less.
std::optional<Place> read_place(const Path& file) try {
    return host::read_setup<Place>(file);
} catch (const std::runtime_error&) {
    return std::nullopt;
}

void write_place(const Path& file, const Place& place) try {
    net::make_private_folder(file.parent_path());
    net::write_private_file(file, host::setup_text(place));
} catch (const std::system_error&) {
    return;  // Whoever writes a record there reports it.
}

/// Notes this folder's place and its copies, and returns the other places that it follows.
std::vector<std::string> review_places(const StateFolder& state) {
    const std::optional<Path> places = outside_copy(state, "places", "");
    if (!places) return {};
    const Path own_file = *places / place_of(state);
    const FileIdentity folder = identity_of(state.root / ".");
    const std::uint64_t born_ns = folder.born_s * std::nano::den + folder.born_ns;
    const std::optional<Place> before = read_place(own_file);
    Place own = before.value_or(Place{born_ns});
    own.born_ns = std::min(own.born_ns, born_ns);
    std::vector<std::string> followed;
    std::set<std::string> copies(own.copies.begin(), own.copies.end());
    std::error_code none_yet;
    for (const Path& file : fs::directory_iterator(*places, none_yet)) {
        const std::string name = file.filename();
        if (file == own_file || std::ranges::count(own.copies, name) > 0) continue;
        const Place other = read_place(file).value_or(Place{});
        if (born_ns != 0 && other.born_ns > born_ns) {
            copies.insert(name);
        } else {
            followed.push_back(name);
            copies.insert(other.copies.begin(), other.copies.end());
        }
    }
    std::erase_if(followed, [&](const std::string& name) { return copies.contains(name); });
    own.copies.assign(copies.begin(), copies.end());
    std::erase(own.copies, own_file.filename());
    if (own != before) write_place(own_file, own);
    return followed;
}

std::optional<Path> record_of(const StateFolder& state, const std::string& place, std::string_view kind,
                              std::string_view extension) {
    return outside_copy(state, kind, fmt::format("-{}{}", place, extension));
}

}  // namespace

std::optional<Path> own_record(const StateFolder& state, std::string_view kind, std::string_view extension) {
    review_places(state);
    return record_of(state, place_of(state), kind, extension);
}

std::vector<Path> followed_records(const StateFolder& state, std::string_view kind, std::string_view extension) {
    std::vector<Path> records;
    const auto add = [&](const std::optional<Path>& record) {
        std::error_code unreadable;
        if (record && fs::exists(*record, unreadable)) records.push_back(*record);
    };
    add(outside_copy(state, kind, extension));
    // Most runs are of plants that are thrown away, and must leave nothing behind.
    std::error_code unreadable;
    if (!fs::exists(outside_copy(state, "places", "").value_or(Path()), unreadable)) return records;
    for (const std::string& place : review_places(state)) add(record_of(state, place, kind, extension));
    add(record_of(state, place_of(state), kind, extension));
    return records;
}

std::vector<Path> all_records(const StateFolder& state, std::string_view kind, std::string_view extension) {
    std::vector<Path> records = followed_records(state, kind, extension);
    std::error_code none;
    for (const Path& place : fs::directory_iterator(outside_copy(state, "places", "").value_or(Path()), none)) {
        const Path record = record_of(state, place.filename(), kind, extension).value();
        if (fs::exists(record, none) && std::ranges::count(records, record) == 0) records.push_back(record);
    }
    return records;
}

}  // namespace punctual::live
