#pragma once

#include <fcntl.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

// Files that hold keys and counters. Failures are std::system_error, and name the path.
namespace punctual::net {

/// Owns a file descriptor.
class Descriptor {
public:
    explicit Descriptor(int number = -1) : number_(number) {}
    Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
    Descriptor& operator=(Descriptor&& other) noexcept {
        std::swap(number_, other.number_);
        return *this;
    }
    ~Descriptor();

    [[nodiscard]] int number() const { return number_; }
    int release() { return std::exchange(number_, -1); }

private:
    int number_;
};

/// Throws the error in errno unless `succeeded`.
void require_success(bool succeeded, std::string_view what);

/// `flags` are those of open(2). A new file is for its owner alone.
Descriptor open_file(const std::filesystem::path& path, int flags);
std::string read_file(const std::filesystem::path& path);
/// Takes a lock that ends when the file is closed or the process dies. False if another holds it.
bool try_lock(const Descriptor& file);
/// A lock of fcntl(2), which can be tested without taking it.
inline struct flock whole_file() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }
/// Makes the file's name durable.
void sync_folder_of(const std::filesystem::path& path);

enum class Sync : bool { no, yes };

/// Replaces the file in one step with one that only its owner can read. A full disk is no failure if the file
/// holds that text already.
void write_private_file(const std::filesystem::path& path, std::string_view text, Sync sync = Sync::yes);
/// Writes over the start of an open file, which takes no new room, and syncs it.
void overwrite(const Descriptor& file, std::string_view text, const std::filesystem::path& name);
/// Makes the file hold that much of the disk, or as much as there is. The contents stay.
void keep_room(const std::filesystem::path& path, std::size_t bytes) noexcept;
/// Makes the folder and those above it, where they are missing, for their owner alone, and syncs their names.
void make_private_folder(const std::filesystem::path& path);

/// A file that comes and goes, and can be written on a full disk, since its room is kept while it is not there.
class ReservedFile {
public:
    explicit ReservedFile(const std::filesystem::path& path) : path_(path), room_(path.string() + ".room") {}

    /// Removes the file, and keeps its room.
    void clear() const noexcept;
    /// Keeps at least that much room for the next `write`, if the disk has it.
    void reserve(std::size_t bytes) const noexcept { keep_room(room_, bytes); }
    /// Puts the file there in one step, without a sync.
    void write(std::string_view text) const;

private:
    std::filesystem::path path_;
    std::filesystem::path room_;
};

}  // namespace punctual::net
