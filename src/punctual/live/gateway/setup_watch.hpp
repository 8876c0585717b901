#pragma once

#include <set>

#include "punctual/live/provisioning/gateway_setup.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// Notices when a running gateway's folder is provisioned again, or has a newer one copied over it.
class SetupWatch {
public:
    SetupWatch(const Path& folder, const GatewaySetup& started);

    /// The file's lists, if it may have changed and a running gateway can take them.
    std::optional<Directory> look();
    /// Why it can't, with the cure. Empty if it can.
    [[nodiscard]] const std::string& trouble() const { return trouble_; }

private:
    Path file_;
    Key plant_key_;
    std::set<Address> gateways_;
    std::uint32_t steps_;  ///< As in `Membership`.
    std::filesystem::file_time_type seen_;
    std::string trouble_;
};

}  // namespace punctual::live
