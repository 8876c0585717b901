#pragma once

#include "punctual/live/backup/manifest.hpp"

// See journal/backups.md.
namespace punctual::live {

struct BackupReport {
    std::uint64_t bytes = 0;
    std::size_t stores = 0;
    std::map<std::string, std::string> missing;  ///< As in `Manifest`.
    std::string flaw_in_files;                   ///< Why the plant's files, as they were saved, can't be loaded.
};

/// Saves the plant's files, the state folder and every gateway's store in the folder `to`, which must be new or empty.
/// The plant may run, on any machines. No change of the lists or renewal can begin meanwhile.
BackupReport back_up(const StateFolder& given, const Path& plant_folder, const Path& to, double bytes_per_s);

/// A gateway that starts from this folder then knows that its store lacks the time since the backup.
void mark_as_copy(const Path& gateway_folder);

}  // namespace punctual::live
