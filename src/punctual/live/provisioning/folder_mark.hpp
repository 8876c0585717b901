#pragma once

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/wire/replication.hpp"

// A file in a gateway's folder that knows its own inode and time of birth, which no copy of it has. Each start makes
// it anew, so it shows a folder that was put back from a backup. It keeps the revoked names too, which so outlive the
// store.
namespace punctual::live {

inline constexpr std::string_view folder_mark_file = "folder.mark";

/// What no copy of a file has.
struct FileIdentity {
    std::uint64_t inode = 0;
    std::uint64_t born_s = 0;
    std::uint64_t born_ns = 0;

    bool operator==(const FileIdentity&) const = default;
    static auto fields(auto& self) { return std::tie(self.inode, self.born_s, self.born_ns); }
};

/// Throws std::system_error.
FileIdentity identity_of(const Path& file);

/// A folder without a mark is a new one, unless its gateway `has_run`.
wire::Revoked read_folder_mark(const Path& folder, bool has_run);
/// Throws std::system_error.
void write_folder_mark(const Path& folder, const wire::Revoked& revoked);

}  // namespace punctual::live
