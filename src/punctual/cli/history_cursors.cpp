#include "punctual/cli/history_cursors.hpp"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

#include "punctual/gateway/stored_format.hpp"
#include "punctual/migration/history_cursor.hpp"

namespace punctual::cli {
namespace {

/// Users store cursors, so a change of these fields needs another version, and a reader of this one.
template <class Cursor, std::uint8_t Version>
struct StoredCursorsAs {
    struct Area {
        std::string name;
        Cursor cursor;
        static auto fields(auto& self) { return std::tie(self.name, self.cursor); }
    };
    std::uint8_t version = Version;
    std::vector<Area> areas;
    static auto fields(auto& self) { return std::tie(self.version, self.areas); }
};

using StoredCursors = StoredCursorsAs<HistoryCursor, 3>;
using CursorsOf040 = StoredCursorsAs<migration::CursorOf040, 2>;

template <class Stored>
std::optional<HistoryCursors> cursors_stored_as(ByteView contents) {
    const auto stored = decode<Stored>(contents);
    if (!stored || stored->version != Stored{}.version) return std::nullopt;
    HistoryCursors cursors;
    for (const auto& [name, cursor] : stored->areas) {
        if (!cursor.batches.well_formed() || !cursor.ahead.well_formed() ||
            !std::ranges::all_of(cursor.unfinished, &Holdings::well_formed, &HistoryCursor::Unfinished::batches) ||
            !std::ranges::all_of(cursor.commands_ahead, &NumberSet::well_formed,
                                 &HistoryCursor::CommandsAhead::serials))
            return std::nullopt;
        cursors[name] = cursor;
    }
    return cursors;
}

constexpr std::size_t cursor_checksum_bytes = 4;

}  // namespace

std::string to_text(const HistoryCursors& cursors) {
    StoredCursors stored;
    for (const auto& [name, cursor] : cursors) stored.areas.push_back({name, cursor});
    Buffer bytes = encoded(stored);
    put_uint(bytes, checksum(bytes), cursor_checksum_bytes);
    return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::optional<HistoryCursors> parse_cursors(std::string_view text) try {
    if (text.size() <= 2 * cursor_checksum_bytes) return std::nullopt;
    Buffer bytes;
    boost::algorithm::unhex(text.begin(), text.end(), std::back_inserter(bytes));
    const ByteView contents = ByteView(bytes).first(bytes.size() - cursor_checksum_bytes);
    if (ByteReader(ByteView(bytes).last(cursor_checksum_bytes)).take_uint(cursor_checksum_bytes) != checksum(contents))
        return std::nullopt;
    if (auto cursors = cursors_stored_as<StoredCursors>(contents)) return cursors;
    return cursors_stored_as<CursorsOf040>(contents);
} catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
}

}  // namespace punctual::cli
