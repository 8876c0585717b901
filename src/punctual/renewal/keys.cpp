#include "punctual/renewal/keys.hpp"

#include <fmt/format.h>

#include "punctual/host/entropy.hpp"
#include "punctual/live/gateway/restart.hpp"
#include "punctual/live/provisioning/device_files.hpp"
#include "punctual/live/provisioning/renewal_record.hpp"
#include "punctual/live/provisioning/started_settings.hpp"
#include "punctual/renewal/open_renewal.hpp"

namespace punctual::renewal {

using Stage = PlantKeys::Stage;

Keys::Keys(live::StateFolder state, GatewayPoll& gateways)
    : state_(std::move(state)), gateways_(gateways), keys_(state_) {
    if (!gateways_.hears_enough()) {
        throw std::runtime_error(
            "keys are renewed while the plant runs, and no majority of its gateways answers with disks that have "
            "caught up");
    }
    const GatewayPoll::Answers answers = gateways_.ask();
    const std::uint32_t authority = net::facts_of(net::Credential{net::read_file(state_.authority())}).authority;
    if (read_open_renewal(state_, authority) == OpenRenewal::after_theft) {
        throw Unfinished(
            "the stolen authority may still be able to read new keys. First run `punctual renew authority --stolen` "
            "again, until it succeeds");
    }
    PlantKeys newest = keys_.renewed;
    for (const auto& [gateway, answer] : answers) {
        newest = std::max(newest, answer.keys);
    }
    put_in_force(newest);
    // A command that was killed may have left the next version with a gateway that is off now. That version is used
    // up here, so that this command's own steps outrank it.
    ++newest.version;
    // The mesh is ahead if every gateway's folder has gone back.
    for (const auto& [gateway, answer] : answers)
        newest.hop_renewals = std::max(newest.hop_renewals, answer.mesh.value_or(KeyProgress{}).hop_renewals);
    put_in_force(newest);
}

void Keys::put_in_force(const PlantKeys& keys) {
    for (auto& [gateway, request] : gateways_.requests()) request.keys = keys;
    const std::string missing = gateways_.await([&](const GatewayPoll::Answers& answers) {
        std::set<std::string> behind;
        for (const auto& [gateway, request] : gateways_.requests()) {
            if (!answers.contains(gateway) || answers.at(gateway).folder.keys != keys) behind.insert(gateway);
        }
        return gateways_.is_majority_without(behind) ? "" : some_of(behind);
    });
    if (!missing.empty())
        throw Unfinished("no majority of the gateways has stored the keys. Run this again when " + missing + " can");
    live::record_keys(state_, keys_.renewed = keys);
    for (const auto& [gateway, request] : gateways_.requests()) {
        // One that runs from here writes that file itself.
        if (exists(state_.gateway(gateway)) && !live::gateway_runs(state_.gateway(gateway)))
            live::write_keys(state_.gateway(gateway), keys_.founding, keys);
    }
    // The operator copies these files, so they need the lists in force as well as the keys.
    const Directory& directory = gateways_.directory();
    Hardware hardware = live::provisioned_setup(state_).hardware;
    if (directory.band.changes > 0) hardware.channels = directory.band.channels;
    live::write_device_files(state_, directory, hardware, keys_);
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
    // The operator would copy it to the devices with their keys, and one that it removes would be shut out unnamed.
    if (gateways_.has_undeployed_edit()) {
        throw BadInput(
            "the state folder has an edit of the lists that is not in force, and the devices' new files would carry "
            "it. Make sure that the plant's files say what should run, and run `punctual apply` first");
    }
    // An earlier run may have gone on without some devices, and have ended before it could name them.
    std::set<std::string> left_out = keys_.renewed.stage == Stage::switched ? await_devices() : std::set<std::string>{};
    force |= keys_.renewed.stage == Stage::switched;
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
