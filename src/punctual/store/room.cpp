#include "punctual/store/room.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/net/files.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;

constexpr int step_bytes = 1 << 20;
// SQLite checkpoints at 1,000 pages, which with their headers are 4.1 MB. The rest is for the commit that passes that.
constexpr std::uint64_t log_bytes = 5 << 20;
// Two segments of the log: one may be written while the trim of another is being planned.
constexpr std::uint64_t least_unused_bytes = 512 << 10;
// For the system's logs and updates, and for file systems that copy what is overwritten.
constexpr std::uint64_t most_left_free_bytes = std::uint64_t{1} << 30;
constexpr const char* opening_room_file = "reserve";

}  // namespace

Room::Room(sql::Database& database, fs::path file)
    : database_(database),
      file_(std::move(file)),
      pages_(database, "PRAGMA page_count"),
      free_pages_(database, "PRAGMA freelist_count"),
      page_bytes_(sql::Statement(database, "PRAGMA page_size").number()) {
    pages_.run();  // The first read opens the write-ahead log.
    allot_log();
}

// A shorter log only takes more checkpoints.
void Room::allot_log() {
    for (std::uint64_t bytes = log_bytes; bytes > log_allotted_; bytes /= 2) {
        if (database_.allot(sql::Database::File::write_ahead_log, bytes, static_cast<int>(page_bytes_))) {
            log_allotted_ = bytes;
        }
    }
}

void Room::secure() {
    const std::uint64_t size = pages_.number() * page_bytes_;
    const std::uint64_t used = size - std::min(size, free_pages_.number() * page_bytes_);
    const bool fits = database_.allot(sql::Database::File::database, size, step_bytes) || file_size(file_) >= size;
    allot_log();
    const std::uint64_t allotted = file_size(file_);
    short_ = !fits || (allotted < used + least_unused_bytes && !may_grow(allotted));
    if (!fits) throw std::runtime_error(fmt::format("{}: the disk is full", file_.string()));
}

// A small store leaves only as much free as it takes, so that it keeps some history on a small or crowded disk.
bool Room::may_grow(std::uint64_t size) const {
    return fs::space(file_).available >= step_bytes + std::min(size, most_left_free_bytes);
}

void keep_opening_room(const fs::path& folder) noexcept { net::keep_room(folder / opening_room_file, log_bytes); }

void release_opening_room(const fs::path& folder) { remove(folder / opening_room_file); }

}  // namespace punctual
