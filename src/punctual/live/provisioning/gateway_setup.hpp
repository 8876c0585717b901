#pragma once

#include "punctual/core/directory.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual::live {

/// All that one gateway is told when it is provisioned.
struct GatewaySetup {
    static constexpr std::string_view heading = "punctual gateway 4\n";
    /// In 1 the directory ends before its past, in 2 after it, and in 3 after its instruments.
    static constexpr std::array older_headings{"punctual gateway 1\n", "punctual gateway 2\n", "punctual gateway 3\n"};

    DeviceEntry gateway;
    Key plant_key{};
    Hardware hardware;
    std::size_t radios = 0;
    std::string unused;  ///< Files of 0.2.0 have the name of a router here.
    Directory directory;

    static auto fields(auto& self) {
        return std::tie(self.gateway, self.plant_key, self.hardware, self.radios, self.unused, self.directory);
    }
};

}  // namespace punctual::live
