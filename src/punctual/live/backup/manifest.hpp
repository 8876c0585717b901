#pragma once

#include <map>

#include "punctual/live/provisioning/state_folder.hpp"

// A backup is a folder with the plant's files under plant/, a state folder under state/, and a manifest.
namespace punctual::live {

inline constexpr std::string_view plant_in_backup = "plant";
inline constexpr std::string_view state_in_backup = "state";

struct Manifest {
    UtcTime begun;                               ///< The backup has all that was confirmed before.
    std::map<std::string, std::string> missing;  ///< The gateways whose stores it lacks, and why.
    std::map<std::string, std::uint32_t> files;  ///< Each one's CRC-32, by its path within the backup.
};

/// Lists and syncs the backup's files, and then writes the manifest. Returns their size in bytes.
std::uint64_t seal_backup(const Path& backup, Manifest manifest);
/// Throws BadInput unless the backup is whole and undamaged, which takes reading it all.
Manifest open_backup(const Path& backup);

/// Makes the folders above `to` too, for their owner alone, and syncs the copy.
void copy_private_file(const Path& from, const Path& to);

/// Removes the folders that it has been given, unless it is told to `keep` them.
class Draft {
public:
    Draft() = default;
    Draft(const Draft&) = delete;
    Draft& operator=(const Draft&) = delete;
    ~Draft();

    /// The folder must be absent or empty, and is left so.
    void add(const Path& folder) { folders_.emplace(folder, exists(folder)); }
    void keep() { folders_.clear(); }

private:
    std::map<Path, bool> folders_;  ///< With whether each was there.
};

inline bool is_absent_or_empty(const Path& folder) {
    return !exists(folder) || (is_directory(folder) && is_empty(folder));
}
/// Throws BadInput unless it is absent or empty.
void require_new_folder(const Path& folder);

}  // namespace punctual::live
