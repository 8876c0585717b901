#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "punctual/core/bytes.hpp"

namespace punctual {

/// An open file without a buffer. Every failure throws std::system_error, naming the file.
class File {
public:
    /// `flags` are those of open(2).
    File(std::filesystem::path path, int flags);
    /// A new file under TMPDIR that has no name, so that it goes with the process.
    static File temporary();
    ~File();
    File(const File&) = delete;
    File& operator=(const File&) = delete;

    void write(ByteView bytes) const;
    void write(std::string_view text) const {
        write({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    }
    void write_at(std::uint64_t offset, ByteView bytes) const;
    /// Returns the part of `buffer` that was filled, which is short only at the file's end.
    [[nodiscard]] ByteView read_at(std::uint64_t offset, std::span<std::uint8_t> buffer) const;
    [[nodiscard]] std::string read_all() const;

private:
    File(int descriptor, std::filesystem::path path);
    [[noreturn]] void fail(const char* doing) const;

    std::filesystem::path path_;
    int descriptor_;
};

/// Makes or replaces a whole file.
void write_text(const std::filesystem::path& path, std::string_view text);

}  // namespace punctual
