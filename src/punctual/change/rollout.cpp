#include "punctual/change/rollout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "punctual/client/controller_client.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/gateway_setup.hpp"
#include "punctual/live/plant_numbers.hpp"
#include "punctual/live/provision.hpp"

namespace punctual::change {
namespace {

constexpr Duration patience = 2s;

/// A client for each gateway, since one that has them all hears only of the first to have a change.
class EachGateway {
public:
    EachGateway(net::Loop& loop, const client::Access& access) : loop_(loop) {
        for (const auto& address : access.addresses.gateways) {
            const client::Access one{{.gateways = {address}}, access.credential};
            clients.try_emplace(address.first, loop, one, client::ControllerOptions{.role = ControllerRole::observer});
        }
        await([](std::uint64_t version) { return version > 0; });
    }

    void await(const std::function<bool(std::uint64_t)>& done) {
        const auto is_done = [&](const auto& entry) {
            return entry.second.unreachable() || done(entry.second.directory().version);
        };
        loop_.run_until([&] { return std::ranges::all_of(clients, is_done); }, patience);
    }

    std::map<std::string, client::ControllerClient> clients;

private:
    net::Loop& loop_;
};

}  // namespace

Directory ask_gateways(net::Loop& loop, const client::Access& access) {
    const EachGateway gateways(loop, access);
    Directory all{.version = 0};
    std::vector<std::string> agreeing;
    for (const auto& [name, gateway] : gateways.clients) {
        if (const std::string words = merge(all, gateway.directory()); !words.empty()) {
            throw BadInput(
                fmt::format("unlike at {}, at {} {}. Stop whichever began with an empty disk, run this again, and "
                            "start that one from its new folder, with no disk",
                            fmt::join(agreeing, ", "), name, words));
        }
        if (gateway.directory().version > 0) agreeing.push_back(name);
    }
    return all;
}

bool catch_up_with_gateways(const live::StateFolder& state, const client::Addresses& addresses) {
    const Numbering known = live::known_numbering(state);
    if (!std::filesystem::exists(state.authority())) return false;
    // Any client that the folder has may have been revoked since it was backed up, and one from elsewhere may be
    // another plant's. This one only reads, and is never written down.
    const net::Identity reader{fmt::format("provision-{:016x}", host::random_value<std::uint64_t>()),
                               net::Rights::reader};
    net::Loop loop;
    const Directory running = ask_gateways(loop, {addresses, net::issue({net::read_file(state.authority())}, reader)});
    if (running.version > 0) live::save_numbering(state, catch_up(known, running));
    return running.version > 0;
}

Rollout roll_out(net::Loop& loop, const live::StateFolder& state, const client::Access& access, Plant loaded) {
    const auto started = host::read_setup<live::GatewaySetup>(state.gateway(access.addresses.gateways.begin()->first) /
                                                              live::gateway_setup_file);
    loaded.radio.hardware = started.hardware;
    loaded.radio.gateway_radios = started.radios;

    // First, so that devices and gateways change together.
    EachGateway gateways(loop, access);

    live::provision(state, loaded, started.router, access.addresses);
    Rollout rollout{loaded.directory.version};
    for (auto& [name, gateway] : gateways.clients) {
        if (gateway.directory().version < rollout.version) gateway.propose(loaded.directory);
    }
    // One that has not answered by now is not waited for again.
    gateways.await([&](std::uint64_t version) { return version == 0 || version >= rollout.version; });
    for (const auto& [name, gateway] : gateways.clients) {
        const bool told = gateway.directory().version >= rollout.version;
        if (told && !same_lists(gateway.directory(), loaded.directory))
            throw std::runtime_error(fmt::format("{} has taken another change at the same time. Run this again", name));
        (told && !gateway.lists_unsaved() ? rollout.told : rollout.silent).push_back(name);
    }
    return rollout;
}

}  // namespace punctual::change
