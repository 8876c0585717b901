#include "punctual/client/gateway_dialer.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/core/membership.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/net/credential_file.hpp"
#include "punctual/net/files.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::client {
namespace {

/// Longer than a gateway's planned restart, after which it must be found at once.
constexpr Duration turn = 500ms;

/// A file that is absent or damaged names none. The client then writes it again.
Addresses read_added(const std::filesystem::path& file) {
    try {
        return read_addresses(file);
    } catch (const BadInput&) {
        return {};
    }
}

}  // namespace

void GatewayDialer::start(const std::set<std::string>& at_once) {
    for (const auto& [gateway, endpoint] : access_.addresses.gateways)
        dial(gateway, endpoint, at_once.contains(gateway));
    if (const auto file = added_file()) {
        for (const auto& [gateway, endpoint] : read_added(*file).gateways) dial(gateway, endpoint, false);
    }
}

std::optional<std::filesystem::path> GatewayDialer::added_file() const {
    if (!own_name_.empty() || !access_.credential.file) return std::nullopt;
    return access_.credential.file->path().parent_path() / "added-gateways.toml";
}

void GatewayDialer::keep_added() {
    Addresses added;
    for (const auto& [gateway, text] : followed_.endpoints) {
        const auto endpoint = net::parse_endpoint(text);
        if (endpoint && !access_.addresses.gateways.contains(gateway)) added.gateways[gateway] = *endpoint;
    }
    const auto file = added_file();
    if (!file || (added_write_.is_done() && read_added(*file).gateways == added.gateways)) return;
    added_write_.start([path = *file, text = to_toml(added)] {
        try {
            net::write_private_file(path, text);
        } catch (const std::system_error& error) {
            host::log_line(
                fmt::format("the plant has gateways that this client's folder does not name, and it can't keep their "
                            "addresses ({}): copy {} from the state folder",
                            error.what(), addresses_file));
        }
    });
}

void GatewayDialer::follow(const Directory& directory) {
    if (followed_ == directory.membership) return;
    followed_ = directory.membership;
    const std::set<std::string> listed = gateway_names(directory);
    // The folder may be newer than these lists, so a name that they merely lack is still dialled.
    for (const Departure& left : directory.past.departures) {
        if (targets_.contains(left.name)) targets_.at(left.name)->has_left = !listed.contains(left.name);
    }
    for (const auto& [gateway, text] : followed_.endpoints) {
        if (const auto endpoint = net::parse_endpoint(text)) dial(gateway, *endpoint, false);
    }
    keep_added();
}

void GatewayDialer::dial(const std::string& gateway, const net::Endpoint& endpoint, bool at_once) {
    if (gateway == own_name_) return;
    const auto [place, is_new] = targets_.try_emplace(gateway, std::make_shared<Target>());
    auto& ways = place->second->ways;
    if (std::ranges::none_of(ways, [&](const auto& way) { return way.first == endpoint; }))
        ways.emplace_back(endpoint, gateway_connector(loop_, {{.gateways = {{gateway, endpoint}}}, access_.credential},
                                                      gateway, handshake_));
    if (!is_new) return;
    net::Connector in_turn = [target = place->second](net::OnConnect answer) {
        // An attempt that is never answered costs nothing, and the name may come back.
        if (target->has_left) return std::make_unique<net::Pending>();
        const net::MachineTime now = net::machine_now();
        if (target->failing_since && now >= *target->failing_since + turn) {
            target->ways.splice(target->ways.end(), target->ways, target->ways.begin());
            target->failing_since.reset();
        }
        target->failing_since = target->failing_since.value_or(now);
        return target->ways.front().second(
            [target, answer = std::move(answer)](std::unique_ptr<net::Link> link, const std::string& failure) {
                if (link) target->failing_since.reset();
                answer(std::move(link), failure);
            });
    };
    own_name_.empty() ? wire_.dial(std::move(in_turn)) : wire_.pair(own_name_, gateway, std::move(in_turn), at_once);
}

}  // namespace punctual::client
