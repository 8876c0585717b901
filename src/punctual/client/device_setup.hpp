#pragma once

#include <filesystem>
#include <string>
#include <tuple>
#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/radio/radio.hpp"
#include "punctual/wire/core_fields.hpp"

namespace punctual::client {

/// While the plant key is being renewed: the device's own key from before, with which gateways may still seal.
struct FormerKey {
    std::optional<Key> key;
    static auto fields(auto& self) { return std::tie(self.key); }
};

/// All that one device is told when it is provisioned. It holds no key of another device.
struct DeviceSetup {
    static constexpr std::string_view heading = "punctual device 3\n";
    /// Version 1 ends after its flows, and 2 after its instruments.
    static constexpr std::array older_headings{"punctual device 1\n", "punctual device 2\n"};

    DeviceEntry device;
    DeviceKeys keys;
    Hardware hardware;
    std::string unused;  ///< Files of 0.2.0 have the name of a router here.
    std::vector<FlowEntry> flows;
    FormerKey former;
    Instruments instruments;
    /// A valve obeys no command outside its own. A simulated sensor keeps within its own, but only the lists in force
    /// say which readings are faults.
    std::vector<FlowRange> ranges;

    /// Whether both are for one transmitter of one plant, so that only a renewal can have changed its key.
    [[nodiscard]] bool is_same_transmitter(const DeviceSetup& other) const {
        return device.address == other.device.address && device.hardware == other.device.hardware &&
               keys.frame == other.keys.frame;
    }
    static auto fields(auto& self) {
        return std::tie(self.device, self.keys, self.hardware, self.unused, self.flows, self.former, self.instruments,
                        self.ranges);
    }
};

/// Reads a `.device` file. Throws std::runtime_error.
DeviceSetup read_device_setup(const std::filesystem::path& file);

}  // namespace punctual::client

template <>
inline constexpr bool punctual::absent_from_old_files<punctual::client::FormerKey> = true;
