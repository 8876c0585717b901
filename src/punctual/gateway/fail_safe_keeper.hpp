#pragma once

#include <map>

#include "punctual/gateway/arrival_memory.hpp"
#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/replicator.hpp"
#include "punctual/gateway/wired_side.hpp"

namespace punctual {

/// Gets the fail-safe actions that valves report onto two disks, and only then tells the valve and the clients.
class FailSafeKeeper {
public:
    struct Ports {
        const GatewayConfig& config;
        const PlantClock& clock;
        Replicator& replicator;
        const ArrivalMemory& arrivals;
        const Clients& clients;
        Outlet<wire::ToController>& to_clients;
        MeshSide& mesh;
    };

    explicit FailSafeKeeper(const Ports& ports) : ports_(ports) {}

    /// Takes the items of one report, which are all of one kind.
    void on_reported(Instant now, const std::vector<FailSafeEvidence>& actions);
    /// A peer has just had this gateway store the batch.
    void add_copies(const wire::Batch& batch);
    /// Tells a new client each listed valve's last action and receipt, as far as this start of the gateway knows them.
    void on_hello(const Clients::Client& client, const Directory& lists) const;

private:
    [[nodiscard]] wire::HistoryRow row_of(Instant now, const FailSafeEvidence& item) const;
    void announce(const wire::FailSafes& news);
    void answer(Instant now, const FailSafeEvidence& last) const;
    void remember(const wire::HistoryRow& action);
    void tell(const Clients::Client& client, wire::FailSafes news) const;

    Ports ports_;
    std::map<FlowId, wire::HistoryRow> last_;
};

}  // namespace punctual
