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

void write_all(const Descriptor& file, std::string_view text, std::string_view name) {
    while (!text.empty()) {
        const ssize_t written = write(file.number(), text.data(), text.size());
        require_success(written > 0, name);
        text.remove_prefix(static_cast<std::size_t>(written));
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
    require_success(fsync(open_file(folder, O_RDONLY | O_DIRECTORY).number()) == 0, folder.native());
}

void make_private_folder(const std::filesystem::path& path) {
    if (path.empty() || std::filesystem::is_directory(path)) return;
    make_private_folder(path.parent_path());
    require_success(mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST, path.native());
    sync_folder_of(path);
}

}  // namespace punctual::net
