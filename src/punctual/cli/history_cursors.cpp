#include "punctual/cli/history_cursors.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>

#include "punctual/gateway/stored_format.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/record/file.hpp"

namespace punctual::cli {
namespace {

/// Users store cursors, so a change of these fields needs another version, and a reader of this one.
struct StoredCursors {
    struct Area {
        std::string name;
        HistoryCursor cursor;
        static auto fields(auto& self) { return std::tie(self.name, self.cursor); }
    };
    std::uint8_t version = 2;
    std::vector<Area> areas;
    static auto fields(auto& self) { return std::tie(self.version, self.areas); }
};

constexpr std::size_t cursor_checksum_bytes = 4;
/// Well over the rows between two cursors.
constexpr std::uint64_t longest_tail = std::uint64_t{128} << 20;

std::string read_part(const File& file, std::uint64_t offset, std::size_t bytes) {
    Buffer buffer(bytes);
    const ByteView read = file.read_at(offset, buffer);
    return {read.begin(), read.end()};
}

/// The last cursor in a file of that size, and where its line ends.
std::optional<std::pair<HistoryCursors, std::uint64_t>> last_cursor_in(const File& file, std::uint64_t size,
                                                                       const HistoryLayout& layout) {
    for (std::uint64_t length = 1 << 16; length <= longest_tail; length *= 2) {
        const std::uint64_t offset = size - std::min(size, length);
        const std::string text = read_part(file, offset, size - offset);
        for (std::string_view rest = text; rest.rfind('\n') != std::string_view::npos;) {
            rest = rest.substr(0, rest.rfind('\n'));
            if (auto cursors = parse_cursors(layout.cursor_in(rest.substr(rest.rfind('\n') + 1))))
                return std::pair(std::move(*cursors), offset + rest.size() + 1);
        }
        if (offset == 0) break;
    }
    return std::nullopt;
}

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
    const auto stored = decode<StoredCursors>(contents);
    if (!stored || stored->version != StoredCursors{}.version) return std::nullopt;
    HistoryCursors cursors;
    for (const auto& [name, cursor] : stored->areas) {
        if (!cursor.batches.well_formed() || !cursor.ahead.well_formed()) return std::nullopt;
        cursors[name] = cursor;
    }
    return cursors;
} catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
}

FollowedFile::FollowedFile(const std::filesystem::path& path, const HistoryLayout& layout) try
    : file(net::open_file(path, O_RDWR | O_CREAT | O_APPEND)) {
    if (!net::try_lock(file)) throw BadInput(fmt::format("{}: another process is appending to it", path.string()));
    const File reader(path, O_RDONLY);
    const std::uint64_t size = file_size(path);
    const std::string heading = layout.heading();
    const std::string start = layout.json ? R"({"time":")" : heading;
    is_empty = size == 0;
    if (is_empty) return;
    auto last = read_part(reader, 0, start.size()) == start ? last_cursor_in(reader, size, layout) : std::nullopt;
    if (!last && read_part(reader, 0, heading.size() + 1) == heading) return;
    if (!last) {
        throw BadInput(
            fmt::format("{}: has no cursor of `history --follow` with these columns; name a new file", path.string()));
    }
    cursors = std::move(last->first);
    resize_file(path, last->second);
} catch (const std::system_error& error) {
    throw BadInput(fmt::format("{}: {}", path.string(), error.code().message()));
}

}  // namespace punctual::cli
