#include "punctual/record/file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <vector>

namespace punctual {

File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0666)) {
    if (descriptor_ < 0) fail("open");
}

File::File(int descriptor, std::filesystem::path path) : path_(std::move(path)), descriptor_(descriptor) {
    if (descriptor_ < 0) fail("make");
    std::filesystem::remove(path_);
}

File File::temporary() {
    std::error_code error;
    std::string name = std::filesystem::temp_directory_path(error) / "punctual-rows-XXXXXX";
    if (error) throw std::system_error(error, "cannot use the folder for temporary files, which TMPDIR may name");
    const int descriptor = ::mkostemp(name.data(), O_CLOEXEC);
    return {descriptor, name};
}

File::~File() { ::close(descriptor_); }

void File::write(ByteView bytes) const {
    while (!bytes.empty()) {
        const ssize_t written = ::write(descriptor_, bytes.data(), bytes.size());
        if (written < 0) fail("write to");
        bytes = bytes.subspan(static_cast<std::size_t>(written));
    }
}

void File::write_at(std::uint64_t offset, ByteView bytes) const {
    if (::lseek(descriptor_, static_cast<off_t>(offset), SEEK_SET) < 0) fail("write to");
    write(bytes);
}

ByteView File::read_at(std::uint64_t offset, std::span<std::uint8_t> buffer) const {
    const ssize_t count = ::pread(descriptor_, buffer.data(), buffer.size(), static_cast<off_t>(offset));
    if (count < 0) fail("read");
    return buffer.first(static_cast<std::size_t>(count));
}

std::string File::read_all() const {
    const off_t size = ::lseek(descriptor_, 0, SEEK_END);
    if (size < 0) fail("read");
    std::vector<std::uint8_t> buffer(static_cast<std::size_t>(size));
    const ByteView bytes = read_at(0, buffer);
    return {bytes.begin(), bytes.end()};
}

void File::fail(const char* doing) const {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot {} {}", doing, path_.string()));
}

void write_text(const std::filesystem::path& path, std::string_view text) {
    File(path, O_WRONLY | O_CREAT | O_TRUNC).write(text);
}

}  // namespace punctual
