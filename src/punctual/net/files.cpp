#include "punctual/net/files.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <system_error>

namespace punctual::net {
namespace {

/// A short write sets no error. The write of the rest does.
void write_all(const Descriptor& file, std::string_view text, std::string_view name) {
    for (std::size_t done = 0; done < text.size();) {
        const ssize_t written = pwrite(file.number(), &text[done], text.size() - done, static_cast<off_t>(done));
        require_success(written >= 0, name);
        done += static_cast<std::size_t>(written);
    }
}

}  // namespace

Descriptor::~Descriptor() {
    if (number_ >= 0) close(number_);
}

void require_success(bool succeeded, std::string_view what) {
    if (succeeded) return;
    const int error = errno;
    throw std::system_error(error, std::generic_category(), std::string(what));
}

Descriptor open_file(const std::filesystem::path& path, int flags) {
    Descriptor file(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
    require_success(file.number() >= 0, path.native());
    return file;
}

std::string read_file(const std::filesystem::path& path) {
    std::ifstream file(path, std::ios::binary);
    require_success(file.is_open(), path.native());
    return {std::istreambuf_iterator<char>(file), {}};
}

void write_private_file(const std::filesystem::path& path, std::string_view text, Sync sync) {
    std::string draft = path.string() + ".XXXXXX";
    const Descriptor file(mkostemp(draft.data(), O_CLOEXEC));
    try {
        require_success(file.number() >= 0, path.native());
        write_all(file, text, path.native());
        if (sync == Sync::yes) require_success(fsync(file.number()) == 0, path.native());
        std::filesystem::rename(draft, path);
    } catch (const std::system_error& error) {
        if (file.number() >= 0) unlink(draft.c_str());
        const bool full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
        if (!full || !std::filesystem::is_regular_file(path) || read_file(path) != text) throw;
    }
    if (sync == Sync::yes) sync_folder_of(path);
}

void overwrite(const Descriptor& file, std::string_view text, const std::filesystem::path& name) {
    write_all(file, text, name.native());
    require_success(fdatasync(file.number()) == 0, name.native());
}

void keep_room(const std::filesystem::path& path, std::size_t bytes) noexcept {
    const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    while (bytes > 0 && posix_fallocate(file.number(), 0, static_cast<off_t>(bytes)) == ENOSPC) bytes /= 2;
}

void ReservedFile::clear() const noexcept {
    std::error_code absent;
    std::filesystem::rename(path_, room_, absent);
}

void ReservedFile::write(std::string_view text) const {
    write_all(open_file(room_, O_WRONLY | O_CREAT), text, room_.native());
    std::filesystem::resize_file(room_, text.size());
    std::filesystem::rename(room_, path_);
}

bool try_lock(const Descriptor& file) { return flock(file.number(), LOCK_EX | LOCK_NB) == 0; }

void sync_folder_of(const std::filesystem::path& path) {
    const auto folder = std::filesystem::absolute(path).parent_path();
    const Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    // Making an entry takes no right to read the folder, but syncing the folder alone does.
    if (opened.number() < 0 && errno == EACCES)
        return require_success(syncfs(open_file(path, O_RDONLY).number()) == 0, path.native());
    require_success(opened.number() >= 0 && fsync(opened.number()) == 0, folder.native());
}

void make_private_folder(const std::filesystem::path& path) {
    if (path.empty() || std::filesystem::is_directory(path)) return;
    make_private_folder(path.parent_path());
    require_success(mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST, path.native());
    sync_folder_of(path);
}

}  // namespace punctual::net
