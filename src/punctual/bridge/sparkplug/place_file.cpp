#include "punctual/bridge/sparkplug/place_file.hpp"

#include <fmt/format.h>

#include <boost/crc.hpp>

#include "punctual/host/log_line.hpp"
#include "punctual/migration/history_cursor.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::bridge::sparkplug {
namespace {

/// A change of `StoredPlace` needs another version here, and a reader of this one.
constexpr std::string_view place_heading = "punctual sparkplug place 2\n";
constexpr std::string_view place_heading_of_040 = "punctual sparkplug place 1\n";

template <class Cursor>
struct StoredBookmark {
    struct Series {
        Bookmark::Series key;
        NumberSet serials;
        static auto fields(auto& self) { return std::tie(self.key.flow, self.key.of_fail_safes, self.serials); }
    };
    Cursor cursor;
    std::vector<Series> beyond;
    static auto fields(auto& self) { return std::tie(self.cursor, self.beyond); }

    [[nodiscard]] Bookmark bookmark() const {
        Bookmark read{cursor};
        for (const auto& [key, serials] : beyond) read.beyond[key] = serials;
        return read;
    }
};

struct StoredPlace {
    struct Host {
        std::uint64_t since = 0;
        StoredBookmark<HistoryCursor> has_had;
        static auto fields(auto& self) { return std::tie(self.since, self.has_had); }
    };
    std::uint8_t next_session = 0;
    StoredBookmark<HistoryCursor> sent;
    std::optional<Host> host;
    static auto fields(auto& self) { return std::tie(self.next_session, self.sent, self.host); }

    [[nodiscard]] Place place() const {
        Place read{sent.bookmark(), next_session};
        if (host) read.host = {host->since, host->has_had.bookmark()};
        return read;
    }
};

struct PlaceOf040 {
    std::uint8_t next_session = 0;
    StoredBookmark<migration::CursorOf040> sent;
    static auto fields(auto& self) { return std::tie(self.next_session, self.sent.cursor, self.sent.beyond); }

    [[nodiscard]] Place place() const { return {sent.bookmark(), next_session}; }
};

std::string text_of_stored(std::string_view heading, const auto& stored) {
    Buffer bytes = encoded(stored);
    boost::crc_32_type crc;
    crc.process_bytes(bytes.data(), bytes.size());
    encode(bytes, std::uint32_t{crc.checksum()});
    return std::string(heading).append(bytes.begin(), bytes.end());
}

StoredBookmark<HistoryCursor> stored_bookmark(const Bookmark& bookmark) {
    StoredBookmark<HistoryCursor> stored{bookmark.cursor};
    for (const auto& [key, serials] : bookmark.beyond) stored.beyond.push_back({key, serials});
    return stored;
}

std::string text_of_place(const Place& place) {
    StoredPlace stored{place.next_session, stored_bookmark(place.bookmark)};
    if (place.host) stored.host = {place.host->since, stored_bookmark(place.host->has_had)};
    return text_of_stored(place_heading, stored);
}

template <class Stored>
std::optional<Place> place_in(const std::string& text, std::string_view heading) {
    if (!text.starts_with(heading)) return std::nullopt;
    const Buffer bytes(text.begin() + std::ssize(heading), text.end());
    codec::Decoder decoder(bytes);
    Stored stored;
    decoder.take(stored);
    return decoder.ok() && text_of_stored(heading, stored) == text ? std::optional(stored.place()) : std::nullopt;
}

}  // namespace

PlaceFile::PlaceFile(std::filesystem::path path) : path_(std::move(path)) {
    try {
        lock_ = net::open_file(path_.string() + ".lock", O_RDWR | O_CREAT);
    } catch (const std::system_error& error) {
        throw BadInput(fmt::format("{}: {}; name another file with --place", path_.string(), error.code().message()));
    }
    if (!net::try_lock(lock_)) throw BadInput(fmt::format("{}: another bridge is using it", path_.string()));
}

std::optional<Place> PlaceFile::read() const {
    if (!exists(path_)) return std::nullopt;
    const std::string text = net::read_file(path_);
    if (auto place = place_in<StoredPlace>(text, place_heading)) return place;
    if (auto place = place_in<PlaceOf040>(text, place_heading_of_040)) return place;
    throw BadInput(
        fmt::format("{}: is damaged, or no file of `mqtt --sparkplug`. Without it, the bridge begins at the present",
                    path_.string()));
}

void PlaceFile::keep(const Place& place) {
    if (!write_.is_done()) return;
    write_.start([path = path_, has_failed = has_failed_, text = text_of_place(place)] {
        try {
            net::write_private_file(path, text);
            *has_failed = false;
        } catch (const std::system_error& error) {
            if (!std::exchange(*has_failed, true))
                host::log_line(fmt::format("{}; after a restart, the bridge would repeat rows", error.what()));
        }
    });
}

void PlaceFile::finish(const Place& place) {
    constexpr Duration patience = 5s;
    if (!write_.is_done(patience)) return;
    keep(place);
    write_.is_done(patience);
}

}  // namespace punctual::bridge::sparkplug
