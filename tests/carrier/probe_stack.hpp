#pragma once

#include <map>
#include <string>
#include <vector>

#include "punctual/mesh/root_carrier.hpp"

// This program is linked with carriers of its own in the place of the planned mesh. They send nothing on the
// air, write down what they are told, and let a test use their ports.
namespace punctual::mesh {

struct RootProbe {
    struct Heard {
        Instant at;
        Address from{};
        std::vector<std::uint8_t> bytes;
    };

    RootCarrierHost* host = nullptr;  ///< Of the latest start.
    Directory directory;
    std::map<Address, std::vector<bool>> link_news;
    std::vector<Heard> heard;
};

/// By address. They outlive restarts.
extern std::map<Address, RootProbe> root_probes;
extern std::map<Address, DeviceKeys> device_probes;

}  // namespace punctual::mesh
