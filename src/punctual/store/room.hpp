#pragma once

#include <filesystem>

#include "punctual/net/files.hpp"
#include "punctual/store/database.hpp"

// Keeps a store working on a full disk. To delete rows SQLite needs room in its write-ahead log, and that log can be
// used again only once the database has taken its pages. So both have their blocks allotted before they are needed,
// and whatever else fills the disk, the store can go on within them.
namespace punctual {

class Room {
public:
    /// It opens the file a second time, as `blocks`. That must outlive the database: closing it drops SQLite's locks.
    Room(sql::Database& database, std::filesystem::path file, net::Descriptor& blocks);

    /// Just before a commit: has the database's new pages allotted, and by degrees `reserve` bytes more, as far as the
    /// disk can spare them. Throws std::runtime_error if the pages don't fit.
    void secure(std::uint64_t reserve);
    [[nodiscard]] std::uint64_t page_bytes() const { return page_bytes_; }
    /// The bytes of the pages that hold something.
    std::uint64_t used();
    /// Whether the file has little unused room, and the disk too little for it to grow.
    [[nodiscard]] bool is_short() const { return short_; }
    /// Whether it can take half of the reserve and a few segments more before it is.
    [[nodiscard]] bool has_spare() const { return spare_; }

private:
    void allot_log();
    void unshare_some(std::uint64_t size);
    bool has_been_copied();
    /// The file's bytes, and the blocks that it has beyond its end.
    [[nodiscard]] std::uint64_t allotted() const;
    [[nodiscard]] bool may_grow(std::uint64_t size, std::uint64_t step) const;

    sql::Database& database_;
    std::filesystem::path file_;
    const net::Descriptor& blocks_;
    sql::Statement pages_;
    sql::Statement free_pages_;
    std::uint64_t page_bytes_;
    std::uint64_t log_allotted_ = 0;
    std::uint64_t unshared_to_ = 0;
    std::uint64_t searched_to_ = 0;  ///< For blocks that are shared again.
    bool short_ = false;
    bool spare_ = true;
};

/// SQLite deletes its write-ahead log when the last connection closes, and another program might take the room.
/// Close the database while this lives, and the log's blocks stay, as a log that holds nothing.
class KeptLog {
public:
    explicit KeptLog(std::filesystem::path file);
    KeptLog(const KeptLog&) = delete;
    KeptLog& operator=(const KeptLog&) = delete;
    ~KeptLog();

private:
    std::filesystem::path file_;
};

/// For a database that can't be opened on a full disk: cuts a little off a log that holds nothing. False if it can't.
bool give_up_some_room(const std::filesystem::path& file);
/// For the same after a crash: moves the log's commits into the database, if no other program has that open.
void empty_log(const std::filesystem::path& file);
/// Removes what an earlier release, or a close that was cut short, has left to hold room.
void release_opening_room(const std::filesystem::path& folder);

}  // namespace punctual
