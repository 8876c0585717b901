#include "punctual/renewal/keys.hpp"

#include <fmt/format.h>

#include "punctual/core/quorum.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/gateway/restart.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::renewal {

using Stage = PlantKeys::Stage;

Keys::Keys(live::StateFolder state, GatewayPoll& gateways)
    : state_(std::move(state)), gateways_(gateways), keys_(state_) {
    const GatewayPoll::Answers answers = gateways_.ask();
    if (answers.size() < majority_of(gateways_.requests().size()))
        throw std::runtime_error("keys are renewed while the plant runs, and no majority of its gateways answers");
    PlantKeys newest = keys_.renewed;
    for (const auto& [gateway, answer] : answers) {
        newest = std::max(newest, answer.keys);
    }
    put_in_force(newest);
}

void Keys::put_in_force(const PlantKeys& keys) {
    for (auto& [gateway, request] : gateways_.requests()) request.keys = keys;
    const std::string missing = gateways_.await([&](const GatewayPoll::Answers& answers) {
        std::set<std::string> behind;
        for (const auto& [gateway, request] : gateways_.requests()) {
            if (!answers.contains(gateway) || answers.at(gateway).folder.keys != keys) behind.insert(gateway);
        }
        const std::size_t listed = gateways_.requests().size();
        return listed - behind.size() >= majority_of(listed) ? "" : some_of(behind);
    });
    if (!missing.empty())
        throw Unfinished("no majority of the gateways has stored the keys. Run this again when " + missing + " can");
    live::write_keys(state_.root, keys_.founding, keys_.renewed = keys);
    for (const auto& [gateway, request] : gateways_.requests()) {
        // One that runs from here writes that file itself.
        if (exists(state_.gateway(gateway)) && !live::gateway_runs(state_.gateway(gateway)))
            live::write_keys(state_.gateway(gateway), keys_.founding, keys);
    }
    write_devices();
}

void Keys::write_devices() const {
    for (const DeviceEntry& device : gateways_.directory().devices) {
        if (device.role == Role::gateway) continue;
        const live::Path file = state_.device(device.name);
        if (!exists(file)) throw BadInput(fmt::format("{} is missing: run `punctual apply` first", file.string()));
        auto setup = client::read_device_setup(file);
        const std::string before = host::setup_text(setup);
        keys_.give_to(setup, gateways_.directory());
        if (const std::string text = host::setup_text(setup); text != before) net::write_private_file(file, text);
    }
}

std::set<std::string> Keys::await_devices() {
    std::map<Address, std::string> unheard;
    for (const DeviceEntry& device : gateways_.directory().devices) {
        if (device.role != Role::gateway) unheard[device.address] = device.name;
    }
    std::set<std::string> names;
    gateways_.await([&](const GatewayPoll::Answers& answers) {
        for (const auto& [gateway, answer] : answers) {
            const KeyProgress progress = answer.mesh.value_or(KeyProgress{});
            for (const Address device : progress.renewed) unheard.erase(device);
        }
        names.clear();
        for (const auto& [device, name] : unheard) names.insert(name);
        return some_of(names);
    });
    return names;
}

void Keys::await_hop_key() {
    const std::string missing = gateways_.await([&](const GatewayPoll::Answers& answers) {
        const auto has_it = [&](const auto& answer) {
            return answer.second.mesh.value_or(KeyProgress{}).hop_renewals >= keys_.renewed.hop_renewals;
        };
        return !answers.empty() && std::ranges::all_of(answers, has_it)
                   ? ""
                   : "the mesh is still delivering the new hop key";
    });
    if (!missing.empty()) throw Unfinished(missing + ". Run this again, or give it a longer --watch");
}

void Keys::renew_hop_key() {
    put_in_force(keys_.renewed.with_new_hop_key());
    await_hop_key();
}

std::set<std::string> Keys::renew_plant_key(bool force) {
    std::set<std::string> left_out;
    do {
        if (keys_.renewed.stage == Stage::issued) left_out = await_devices();
        if (!left_out.empty() && !force) {
            throw Unfinished(fmt::format(
                "no gateway has heard {} under the new key. Copy each one's file from {} to its host, and run this "
                "again. Until then both keys work. --force goes on without them",
                some_of(left_out), state_.devices().string()));
        }
        if (keys_.renewed.stage == Stage::switched) {
            // What was sealed with the old key may still be on its way.
            gateways_.pause(longest_life);
            await_hop_key();
        }
        put_in_force(keys_.renewed.next_stage(host::random_value<Key>()));
    } while (keys_.renewed.stage != Stage::settled);
    return left_out;
}

}  // namespace punctual::renewal
