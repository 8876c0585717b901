#pragma once

#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// `punctual restore` leaves this file in a gateway's folder. It vouches that the folder has all the revocations and
/// keys that the state folder knew of, so that the gateway need not wait for those. Its text is for the audit trail.
struct RestoredFile {
    static constexpr std::string_view name = "restored";
    static constexpr std::string_view heading = "punctual restored 1\n";
    std::string who;
    std::string detail;
    static auto fields(auto& self) { return std::tie(self.who, self.detail); }
};

}  // namespace punctual::live
