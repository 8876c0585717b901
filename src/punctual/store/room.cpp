#include "punctual/store/room.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <limits>
#include <span>

#include "punctual/net/files.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;

constexpr int step_bytes = 1 << 20;
// The reserve grows by this with each commit, so that no commit waits long for the file system.
constexpr std::uint64_t reserve_step_bytes = 4 << 20;
// The store checkpoints at 4.1 MB at most. The rest is for the commit that passes that.
constexpr std::uint64_t log_bytes = 5 << 20;
// Two segments of the log: one may be written while the trim of another is being planned.
constexpr std::uint64_t least_unused_bytes = 512 << 10;
// For the system's logs and updates, and for file systems that copy what is overwritten.
constexpr std::uint64_t most_left_free_bytes = std::uint64_t{1} << 30;
// Twice the shared memory that SQLite makes anew at each opening.
constexpr std::uint64_t bytes_to_open = 64 << 10;
// XFS makes no new file unless a few hundred KiB are free.
constexpr std::uint64_t most_bytes_to_open = 1 << 20;
constexpr std::uint64_t never_shared = std::numeric_limits<std::uint64_t>::max();
constexpr const char* opening_room_file = "reserve";
// SQLite takes a log without a valid header to be empty.
constexpr std::array<char, 32> blank_header{};

fs::path log_of(fs::path file) { return file.concat("-wal"); }
fs::path second_name(const fs::path& file) { return file.parent_path() / opening_room_file; }

/// Zero if there is none, as when SQLite keeps to a rollback journal.
std::uint64_t log_size(const fs::path& file) {
    std::error_code absent;
    const std::uint64_t bytes = file_size(log_of(file), absent);
    return absent ? 0 : bytes;
}

/// Returns 0, or the error of fallocate(2).
int unshare(const net::Descriptor& file, std::uint64_t from, std::uint64_t bytes) {
    const int mode = FALLOC_FL_UNSHARE_RANGE | FALLOC_FL_KEEP_SIZE;
    return fallocate(file.number(), mode, static_cast<off_t>(from), static_cast<off_t>(bytes)) == 0 ? 0 : errno;
}

/// Looks at a few extents between `from` and `to`, and moves `from` past them, or back to the start after the last.
bool shares_blocks(const net::Descriptor& file, std::uint64_t& from, std::uint64_t to) {
    constexpr std::uint32_t most_extents = 32;
    alignas(fiemap) std::array<std::byte, sizeof(fiemap) + most_extents * sizeof(fiemap_extent)> answer{};
    auto* map = reinterpret_cast<fiemap*>(answer.data());
    map->fm_start = std::exchange(from, 0);
    map->fm_length = to - map->fm_start;
    map->fm_extent_count = most_extents;
    if (ioctl(file.number(), FS_IOC_FIEMAP, map) != 0) return false;
    const std::span extents(static_cast<const fiemap_extent*>(map->fm_extents), map->fm_mapped_extents);
    if (extents.size() == most_extents) from = extents.back().fe_logical;
    return std::ranges::any_of(
        extents, [](const fiemap_extent& extent) { return (extent.fe_flags & FIEMAP_EXTENT_SHARED) != 0; });
}

}  // namespace

Room::Room(sql::Database& database, fs::path file, net::Descriptor& blocks)
    : database_(database),
      file_(std::move(file)),
      blocks_(blocks),
      pages_(database, "PRAGMA page_count"),
      free_pages_(database, "PRAGMA freelist_count"),
      page_bytes_(sql::Statement(database, "PRAGMA page_size").number()) {
    pages_.run();  // The first read opens the write-ahead log.
    blocks = net::open_file(file_, O_RDWR);
    database_.never_shrink();
    // A backup may have been restored with holes, and `allotted` takes all of the file to have its blocks.
    if (struct stat status{}; fstat(blocks.number(), &status) == 0 && status.st_blocks * S_BLKSIZE < status.st_size)
        std::ignore = fallocate(blocks.number(), FALLOC_FL_KEEP_SIZE, 0, status.st_size);
    allot_log();
    // A long read in another program makes the log grow. This gives the room back when the read has ended.
    database_.execute(fmt::format("PRAGMA journal_size_limit = {}", log_bytes));
}

// A shorter log only takes more checkpoints.
void Room::allot_log() {
    for (std::uint64_t bytes = log_bytes; bytes > log_allotted_; bytes /= 2) {
        // The last few blocks may be those that another store on this disk needs in order to open.
        if (bytes > log_size(file_) && fs::space(file_).available < 4 * bytes_to_open) continue;
        if (database_.allot(sql::Database::File::write_ahead_log, bytes, static_cast<int>(page_bytes_))) {
            log_allotted_ = bytes;
        }
    }
}

std::uint64_t Room::allotted() const {
    struct stat status {};
    if (fstat(blocks_.number(), &status) != 0) throw std::system_error(errno, std::generic_category(), file_.string());
    // A few of the blocks may be the file system's own.
    return std::max(status.st_size, status.st_blocks * S_BLKSIZE / step_bytes * step_bytes);
}

std::uint64_t Room::used() {
    const std::uint64_t pages = pages_.number();
    return (pages - std::min(pages, free_pages_.number())) * page_bytes_;
}

void Room::secure(std::uint64_t reserve) {
    const std::uint64_t size = pages_.number() * page_bytes_;
    const std::uint64_t used = this->used();
    if (size > allotted()) std::ignore = database_.allot(sql::Database::File::database, size, step_bytes);
    allot_log();
    const std::uint64_t held = allotted();
    const bool fits = size <= held;
    // Beyond the file's end, so that no copy of the store has them. If it fails, the next commit tries again.
    if (held < used + reserve && may_grow(held + reserve_step_bytes, reserve_step_bytes))
        std::ignore = fallocate(blocks_.number(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(held), reserve_step_bytes);
    unshare_some(size);
    spare_ = fits && (held >= used + reserve / 2 + 4 * least_unused_bytes || may_grow(held, step_bytes));
    short_ = !fits || (!spare_ && held < used + least_unused_bytes);
    // While a reader holds up the log, deleting rows only makes that longer.
    if (short_ && log_size(file_) > 2 * log_bytes) short_ = false;
    if (!fits) throw std::runtime_error(fmt::format("{}: the disk is full", file_.string()));
}

// A copy on the same XFS shares the store's blocks, and overwriting one of those takes a free one.
void Room::unshare_some(std::uint64_t size) {
    if (unshared_to_ >= size && unshared_to_ != never_shared && has_been_copied()) unshared_to_ = searched_to_ = 0;
    if (unshared_to_ >= size || !may_grow(size, step_bytes)) return;
    const std::uint64_t of_log = unshared_to_ == 0 ? log_size(file_) : 0;
    int error = of_log > 0 ? unshare(net::open_file(log_of(file_), O_WRONLY), 0, of_log) : 0;
    if (error == 0) error = unshare(blocks_, unshared_to_, step_bytes);
    // After any other error, such as a disk that is full for the moment, the next commit tries the same step again.
    if (error == 0) unshared_to_ += step_bytes;
    if (error == EOPNOTSUPP || error == ENOSYS) unshared_to_ = never_shared;
}

bool Room::has_been_copied() {
    const net::Descriptor log(open(log_of(file_).c_str(), O_RDONLY | O_CLOEXEC));
    std::uint64_t start = 0;
    return shares_blocks(log, start, log_size(file_)) || shares_blocks(blocks_, searched_to_, unshared_to_);
}

// A small store leaves only as much free as it takes, so that it keeps some history on a small or crowded disk.
bool Room::may_grow(std::uint64_t size, std::uint64_t step) const {
    return fs::space(file_).available >= step + std::min(size, most_left_free_bytes);
}

KeptLog::KeptLog(fs::path file) : file_(std::move(file)) {
    std::error_code ignored;
    create_hard_link(log_of(file_), second_name(file_), ignored);
}

KeptLog::~KeptLog() {
    std::error_code ignored;
    // If the log still has its own name, a reader has it open, and it may hold commits.
    if (hard_link_count(second_name(file_), ignored) == 1) {
        const net::Descriptor log(open(second_name(file_).c_str(), O_WRONLY | O_CLOEXEC));
        if (write(log.number(), blank_header.data(), blank_header.size()) == std::ssize(blank_header) &&
            fsync(log.number()) == 0) {
            create_hard_link(second_name(file_), log_of(file_), ignored);
        }
    }
    remove(second_name(file_), ignored);
}

bool give_up_some_room(const fs::path& file) {
    const net::Descriptor log(open(log_of(file).c_str(), O_RDWR | O_CLOEXEC));
    auto header = blank_header;
    if (read(log.number(), header.data(), header.size()) <= 0 || header != blank_header) return false;
    const std::uint64_t size = log_size(file);
    return size > bytes_to_open && fs::space(file).available < most_bytes_to_open &&
           ftruncate(log.number(), static_cast<off_t>(size - bytes_to_open)) == 0;
}

void empty_log(const fs::path& file) {
    const KeptLog kept(file);
    try {
        // With an exclusive lock SQLite needs no shared memory, and the last connection checkpoints as it closes.
        sql::Database database(file, sql::Database::Access::write);
        database.execute("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = EXTRA; PRAGMA schema_version");
        database.never_shrink();
    } catch (const std::runtime_error&) {
        return;  // The next try to open it says what is wrong.
    }
}

void release_opening_room(const fs::path& folder) { remove(folder / opening_room_file); }

}  // namespace punctual
