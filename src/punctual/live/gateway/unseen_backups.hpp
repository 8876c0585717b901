#pragma once

#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// `punctual backup` leaves this file in the folder of a gateway whose store it has read while that was off. The
/// gateway's next start adds them to the audit trail.
struct UnseenBackups {
    static constexpr std::string_view name = "backups.mark";
    static constexpr std::string_view heading = "punctual unseen backups 1\n";

    struct Backup {
        std::string who;
        UtcTime at;
        static auto fields(auto& self) { return std::tie(self.who, self.at); }
    };
    std::vector<Backup> backups;
    static auto fields(auto& self) { return std::tie(self.backups); }

    /// None if the file is absent or damaged.
    static UnseenBackups in(const Path& folder) try {
        return host::read_setup<UnseenBackups>(folder / name);
    } catch (const std::runtime_error&) {
        return {};
    }
};

}  // namespace punctual::live
