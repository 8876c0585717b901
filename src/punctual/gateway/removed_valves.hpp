#pragma once

#include <map>

#include "punctual/gateway/replicator.hpp"
#include "punctual/gateway/valve_memory.hpp"

namespace punctual {

/// A valve that leaves the lists fails safe, and may never report that: its device may have left too, or may restart
/// without it. So if its last receipt has no action after it, history warns from that receipt on, until one is
/// reported.
///
/// Any gateway may have that receipt or action, so they all tell each other what they have of such valves.
class RemovedValves {
public:
    struct Ports {
        BatchLog& log;
        Ring& ring;
        Replicator& replicator;
        const DirectoryKeeper& directory;
        const PlantClock& clock;
        ValveMemory& valves;
    };

    RemovedValves(const Notes& notes, const Ports& ports);

    void on_peer(Instant now, const wire::RemovedValveRows& theirs);
    /// Call it at each beat.
    void tick(Instant now, bool can_store);

private:
    /// A link, the lists that its peer had, and a checksum of what it was told.
    using Told = std::tuple<LinkId, std::uint64_t, std::uint32_t>;

    void tell_peers(const wire::RemovedValveRows& known);
    /// Returns the warnings and withdrawals to store.
    std::vector<wire::HistoryRow> review(Instant now, const std::vector<wire::HistoryRow>& known);
    void save();

    Ports ports_;
    std::vector<wire::HistoryRow> warnings_;  ///< Those that stand, whichever gateway has stored them.
    std::map<FlowId, Instant> warn_at_;
    std::map<Address, Told> told_;
    Instant review_at_ = Instant::min();
};

}  // namespace punctual
