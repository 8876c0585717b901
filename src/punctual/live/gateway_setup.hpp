#pragma once

#include "punctual/core/directory.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual::live {

/// All that one gateway is told when it is provisioned.
struct GatewaySetup {
    static constexpr std::string_view heading = "punctual gateway 2\n";
    /// Its directory has no past.
    static constexpr std::string_view older_heading = "punctual gateway 1\n";

    DeviceEntry gateway;
    Key plant_key{};
    Hardware hardware;
    std::size_t radios = 0;
    std::string router;
    Directory directory;

    static auto fields(auto& self) {
        return std::tie(self.gateway, self.plant_key, self.hardware, self.radios, self.router, self.directory);
    }
};

}  // namespace punctual::live
