#pragma once

#include "punctual/sim/simulation.hpp"

namespace punctual {

/// Takes a simulated plant through a renewal of its plant key, in the steps of `punctual renew`.
class KeyRenewer {
public:
    explicit KeyRenewer(sim::Simulation& simulation) : simulation_(simulation) {}

    /// One gateway is told, and tells the others, but all that run store the switch. Devices read their files within
    /// 4 s, but for the one `left_out`.
    void next_stage(std::optional<std::size_t> left_out = std::nullopt) {
        keys_ = keys_.next_stage(Key{0x5e, static_cast<std::uint8_t>(keys_.version)});
        const DeviceIndexes running = running_gateways();
        for (const std::size_t gateway : running) {
            if (gateway == running.back() || keys_.stage == PlantKeys::Stage::switched)
                simulation_.gateway(gateway).give_keys(keys_);
        }
        const std::vector<DeviceEntry>& devices = simulation_.plant().directory.devices;
        for (std::size_t index = 0; index < devices.size(); ++index) {
            if (devices[index].role == Role::gateway || index == left_out) continue;
            simulation_.at(simulation_.now() + random_.between(100ms, 4s),
                           [&node = simulation_.device(index), keys = keys_] { node.give_keys(keys); });
        }
    }

    /// Runs until the stage is done, or that time is over. Returns whether it is.
    bool await(Duration patience) {
        const TrueTime limit = simulation_.now() + patience;
        simulation_.run_for(4s);
        while (!is_done() && simulation_.now() < limit) simulation_.run_for(100ms);
        return is_done();
    }

private:
    [[nodiscard]] DeviceIndexes running_gateways() const {
        DeviceIndexes gateways = simulation_.gateways();
        std::erase_if(gateways, [this](std::size_t index) { return !simulation_.gateway(index).running(); });
        return gateways;
    }

    [[nodiscard]] bool is_done() const {
        std::set<Address> renewed;
        for (const std::size_t index : running_gateways()) {
            const KeyProgress progress = simulation_.gateway(index).gateway().key_progress().value();
            if (progress.hop_renewals < keys_.hop_renewals) return false;
            renewed.insert(progress.renewed.begin(), progress.renewed.end());
        }
        return keys_.stage != PlantKeys::Stage::issued ||
               renewed.size() + simulation_.gateways().size() == simulation_.plant().directory.devices.size();
    }

    sim::Simulation& simulation_;
    PlantKeys keys_;
    Random random_{1};
};

}  // namespace punctual
