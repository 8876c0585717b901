#pragma once

#include "punctual/live/backup/manifest.hpp"

namespace punctual::live {

struct RestoreSettings {
    Path backup;
    Path plant_folder;  ///< If it is new or empty, it gets the backup's files. Otherwise its own are used.
    /// The default is the plant folder's usual one. If that is this plant's and has no store, only stores are added.
    std::optional<Path> state;
    /// The default is the backup's, and for a drill free ports on loopback.
    std::optional<client::Addresses> addresses;
    bool is_drill = false;
};

struct Restored {
    StateFolder state;
    Manifest manifest;
    bool is_on_one_machine = false;
    /// How the plant's files change the lists that the state folder had, and what they ask for in vain.
    std::vector<std::string> edits;
    std::vector<std::string> unused_stores;     ///< Of the backup's gateways that the plant no longer has.
    std::vector<std::string> new_device_files;  ///< A device that has survived may have other numbers than these.
};

/// Makes a state folder whose parts need only be started. Throws BadInput, having kept none of its work, if the backup
/// is damaged, if anything would be overwritten, if rows of the backup would be left out, or if the plant still runs
/// and this is no drill.
Restored restore(const RestoreSettings& settings);

/// More than any node uses in that time.
std::uint64_t boot_counts_used_in(Duration age);
/// Writes the gateway's `RestoredFile`. `what` is for the audit trail.
void vouch_for(const StateFolder& state, const std::string& gateway, const std::string& what);

}  // namespace punctual::live
