#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "punctual/net/endpoint.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"
#include "punctual/net/tls.hpp"

namespace punctual::client {

inline constexpr std::string_view addresses_file = "addresses.toml";
inline constexpr std::string_view credential_file = "credential.pem";
/// The operator puts it in a copy of the state folder, or of a part's folder, that is only being tried out.
inline constexpr std::string_view drill_file = "drill";
/// The name in the air's certificate.
inline constexpr std::string_view air_name = "air";

/// Where a plant's parts listen.
struct Addresses {
    std::optional<net::Endpoint> air;
    std::map<std::string, net::Endpoint> gateways;
};

/// Throws BadInput.
Addresses read_addresses(const std::filesystem::path& file);
std::string to_toml(const Addresses& addresses);

/// All that it takes to reach a plant: a folder with its addresses and a credential.
struct Access {
    Addresses addresses;
    net::Credential credential;
};

/// Throws BadInput, also if others may read the credential. Links that use it follow its file as that is renewed.
Access read_access(const std::filesystem::path& folder);
/// Throws BadInput unless the credential may command valves. See `require_right`.
void require_command_right(const Access& access);

net::Connector gateway_connector(net::Loop& loop, const Access& access, const std::string& gateway,
                                 net::Handshake handshake = net::Handshake::at_once);
/// All devices that are given one connector share one link. Throws BadInput if the addresses have none for the air.
net::Connector air_connector(net::Loop& loop, const Access& access);

}  // namespace punctual::client
