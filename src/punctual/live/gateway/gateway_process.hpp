#pragma once

#include "punctual/gateway/config.hpp"
#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/net/endpoint.hpp"

namespace punctual::live {

struct GatewaySettings {
    Path folder;                          ///< As provisioning wrote it. The boot counter is kept here.
    std::optional<Path> disk;             ///< Default: within the folder.
    std::optional<net::Endpoint> listen;  ///< Default: its own address in the folder's addresses.
    std::optional<net::Endpoint> metrics;
    Retention retention;
    bool adopt_disk = false;  ///< Takes a store that names no plant for this plant's.
    bool only_check = false;  ///< Reads its files, and starts nothing.
};

inline constexpr std::string_view check_option = "--check";
inline constexpr std::string_view adopt_option = "--adopt-disk";

/// Serves as a gateway until it is told to finish, and then ends the process.
void run_gateway(const GatewaySettings& given);

}  // namespace punctual::live
