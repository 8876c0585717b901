#pragma once

#include <set>

#include "punctual/swarm/ledger.hpp"
#include "punctual/swarm/state_log.hpp"
#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// A trial played without its faults and what the mesh must shed, which shows what its plant can carry at best.
class CalmRun final : private RowSink {
public:
    /// Each `variant` has other luck on the same plant. 0 has the trial's own.
    /// The `commander` changes the load: the standby commands all valves at one instant, and the primary spreads them.
    CalmRun(const Trial& trial, std::uint64_t variant, Party commander);

    /// Admitted from 25 s to the end, with at most half the misses that its q allows.
    [[nodiscard]] bool holds_with_ease(FlowId id) const;
    /// Whether any of its messages arrives in this last stretch of the sending.
    [[nodiscard]] bool carries_in_last(FlowId id, Duration time) const;
    /// How many flows end shed that are at least this important.
    [[nodiscard]] std::size_t shed(std::uint8_t priority) const;

private:
    struct Carried {
        FlowSpec spec;
        std::size_t sent = 0;
        std::set<std::string> missing;
        TrueTime last_delivered;
    };

    void add(const StatusRow& row) override { states_.add(row); }
    void add(const MessageRow& row) override;
    void add(const PathRow& /*row*/) override {}
    void add(const StoredRow& /*row*/) override {}

    TrueTime end_;
    StateLog states_;
    std::vector<Carried> flows_;
};

}  // namespace punctual::swarm
