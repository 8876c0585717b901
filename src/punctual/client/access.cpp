#include "punctual/client/access.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "punctual/net/credential_file.hpp"
#include "punctual/net/tls.hpp"
#include "punctual/net/trunk.hpp"
#include "punctual/plant/complex.hpp"
#include "punctual/plant/toml_section.hpp"
#include "punctual/plant/unreadable_file.hpp"

namespace punctual::client {
namespace {

constexpr int addresses_version = 1;

std::optional<net::Endpoint> endpoint_in(const TomlValue& value) {
    const auto text = value.text();
    if (!text) return std::nullopt;
    auto endpoint = net::parse_endpoint(*text);
    if (!endpoint) value.place().blame(fmt::format("{} is not an address: write HOST:PORT", shown(*text)));
    return endpoint;
}

Addresses addresses_in(const toml::table& table, const Place& place) {
    Addresses addresses;
    TomlSection top(table, place);
    static_cast<void>(top.optional("version").whole({1, addresses_version}));
    addresses.air = endpoint_in(top.optional("air"));
    if (const toml::table* gateways = top.required("gateways").table()) {
        TomlSection section(*gateways, place);
        for (const auto& [name, value] : *gateways) {
            if (const auto endpoint = endpoint_in(section.required(name))) addresses.gateways.emplace(name, *endpoint);
        }
    }
    top.finish();
    return addresses;
}

/// A part's folder is one or two levels down in the state folder, which has its own addresses.
bool is_drill(const std::filesystem::path& folder) {
    std::error_code unreadable;
    const auto is_marked = [&](const std::filesystem::path& top) {
        return is_regular_file(top / drill_file, unreadable) && exists(top / addresses_file, unreadable);
    };
    return is_marked(folder) || is_marked(folder / "..") || is_marked(folder / "../..");
}

}  // namespace

Addresses read_addresses(const std::filesystem::path& file) {
    Mistakes mistakes;
    const std::string name = file.string();
    const auto text = read_text(file, mistakes);
    const auto table = text ? parse_toml(*text, name, mistakes) : std::nullopt;
    Addresses addresses = table ? addresses_in(*table, {mistakes, name}) : Addresses{};
    mistakes.throw_if_any();
    return addresses;
}

std::string to_toml(const Addresses& addresses) {
    // toml++ 3.3 leaves a key with an apostrophe unquoted. Every JSON string is a TOML string.
    const auto quoted = [](const std::string& text) { return nlohmann::json(text).dump(); };
    std::string text = fmt::format("version = {}\n", addresses_version);
    if (addresses.air) text += fmt::format("air = {}\n", quoted(to_string(*addresses.air)));
    text += "\n[gateways]\n";
    for (const auto& [name, endpoint] : addresses.gateways)
        text += fmt::format("{} = {}\n", quoted(name), quoted(to_string(endpoint)));
    return text;
}

Access read_access(const std::filesystem::path& folder) {
    refuse_complex(folder);
    const auto file = folder / credential_file;
    try {
        Access access{read_addresses(folder / addresses_file), {.file = std::make_shared<net::CredentialFile>(file)}};
        access.credential = access.credential.current();
        access.credential.is_drill = is_drill(folder);
        return access;
    } catch (const BadInput&) {
        throw;
    } catch (const std::system_error& error) {
        const std::string text = fmt::format("{}: {}", file.string(), error.code().message());
        if (is_fault_of_machine(error.code())) throw UnreadableFile(text);
        throw BadInput(text);
    } catch (const std::runtime_error& error) {
        throw BadInput(fmt::format("{}: {}", file.string(), error.what()));
    }
}

net::Connector gateway_connector(net::Loop& loop, const Access& access, const std::string& gateway,
                                 net::Handshake handshake) {
    return net::tls_connector(loop, access.credential, access.addresses.gateways.at(gateway),
                              {gateway, net::Rights::gateway}, handshake);
}

net::Connector air_connector(net::Loop& loop, const Access& access) {
    if (!access.addresses.air) throw BadInput(fmt::format("{} has no address for the air", addresses_file));
    const net::Connector air =
        net::tls_connector(loop, access.credential, *access.addresses.air, {std::string(air_name), net::Rights::air});
    const bool hosts_devices = net::facts_of(access.credential).holder.rights == net::Rights::device_host;
    return hosts_devices ? net::trunk_connector(loop, air) : air;
}

}  // namespace punctual::client
