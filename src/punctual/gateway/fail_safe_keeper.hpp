#pragma once

#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/replicator.hpp"
#include "punctual/gateway/valve_memory.hpp"
#include "punctual/gateway/wired_side.hpp"

namespace punctual {

/// Gets the fail-safe actions that valves report onto two disks, and only then tells the valve and the clients.
class FailSafeKeeper {
public:
    struct Ports {
        const GatewayConfig& config;
        const DirectoryKeeper& directory;
        const PlantClock& clock;
        Replicator& replicator;
        ValveMemory& valves;
        const Clients& clients;
        MeshSide& mesh;
    };

    explicit FailSafeKeeper(const Ports& ports) : ports_(ports) {}

    /// Takes the items of one report, which are all of one kind.
    void on_reported(Instant now, const std::vector<FailSafeEvidence>& actions);

private:
    [[nodiscard]] wire::HistoryRow row_of(Instant now, const FailSafeEvidence& item) const;
    /// Empty if the valve sent only a digest, and the lists give it another value.
    [[nodiscard]] Payload value_of(const FailSafeEvidence& action) const;
    void announce(Instant now, const wire::FailSafes& news) const;
    void answer(Instant now, const FailSafeEvidence& last) const;

    Ports ports_;
};

}  // namespace punctual
