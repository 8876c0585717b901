#include "punctual/live/gateway/rehearsal.hpp"

#include <fmt/core.h>

#include <cstdlib>

#include "punctual/host/radio_protocol.hpp"
#include "punctual/mesh/frame/frame_kind.hpp"
#include "punctual/net/host_addresses.hpp"
#include "punctual/net/tls.hpp"

// NOLINTBEGIN(concurrency-mt-unsafe): the environment is changed only when no other thread runs.
namespace punctual::live {
namespace {

constexpr const char* versions_variable = "PUNCTUAL_RUNNING_VERSIONS";
constexpr const char* address_variable = "PUNCTUAL_RUNNING_ADDRESS";

/// Releases that agree on these can work in one plant.
std::string own_formats() {
    return fmt::format("(wire {}, radio protocol {}, air {})", wire_version, host::radio_protocol_version,
                       mesh::air_version);
}

std::string own_versions() { return fmt::format("release {} {}", PUNCTUAL_RELEASE, own_formats()); }

std::optional<net::Endpoint> running_address() {
    const char* text = std::getenv(address_variable);
    return text != nullptr ? net::parse_endpoint(text) : std::nullopt;
}

/// Metrics have no authentication, so they are never served more widely than their name says.
auto first_address(const net::Endpoint& endpoint) { return net::HostAddresses::ask_name_server(endpoint).front(); }

net::Endpoint as_number(const net::Endpoint& endpoint, decltype(first_address)* look_up,
                        const std::optional<net::Endpoint>& otherwise = {}) {
    try {
        return {look_up(endpoint).address().to_string(), endpoint.port};
    } catch (const std::system_error& error) {
        if (otherwise) return *otherwise;
        throw std::runtime_error(fmt::format("cannot listen on {}: {}", to_string(endpoint), error.code().message()));
    }
}

}  // namespace

GatewaySettings introduce_gateway(GatewaySettings settings, const net::Endpoint& own_address) {
    // The name server may have fallen silent since the check.
    settings.listen =
        as_number(settings.listen.value_or(own_address), net::HostAddresses::to_listen_on, running_address());
    if (settings.metrics) settings.metrics = as_number(*settings.metrics, first_address);
    setenv(versions_variable, own_versions().c_str(), 1);
    setenv(address_variable, to_string(*settings.listen).c_str(), 1);
    return settings;
}

bool has_predecessor() { return running_address().has_value(); }

void check_takeover(const GatewaySettings& settings, const net::Endpoint& own_address,
                    const net::Credential& credential) {
    const char* running = std::getenv(versions_variable);
    if (running == nullptr || !std::string_view(running).ends_with(own_formats())) {
        throw std::runtime_error(
            fmt::format("{} can't take over from {} while the plant runs: stop all its parts and clients, and start "
                        "them again, as the changelog says",
                        own_versions(), running != nullptr ? running : "release 0.1"));
    }
    if (settings.metrics) as_number(*settings.metrics, first_address);
    net::Endpoint wanted = as_number(settings.listen.value_or(own_address), net::HostAddresses::to_listen_on);
    if (wanted.port == running_address().value_or(net::Endpoint{}).port) wanted.port = 0;  // The gateway has it.
    net::Loop loop;
    net::listen_tls(loop, credential, wanted, {});
}

}  // namespace punctual::live
// NOLINTEND(concurrency-mt-unsafe)
