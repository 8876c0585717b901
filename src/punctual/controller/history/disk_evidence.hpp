#pragma once

#include "punctual/controller/flow_table.hpp"
#include "punctual/controller/history/history_reader.hpp"

namespace punctual::control {

/// Asks the gateways' disks when readings were sent, for the sensors that assumed misses keep out.
class DiskEvidence {
public:
    DiskEvidence(Surroundings& around, FlowTable& flows, HistoryReader& history)
        : around_(around), flows_(flows), history_(history) {}

    /// Starts the queries that have waited longest.
    void beat();

private:
    /// Dates the exit of a controller of 0.2.0 by the first reading that it was not handed, of its fastest flow.
    void date_an_exit();

    Surroundings& around_;
    FlowTable& flows_;
    HistoryReader& history_;
    std::size_t under_way_ = 0;
    Instant next_dating_ = long_ago;
    Duration dating_wait_ = 1s;  ///< It doubles with each try, since each reads all of a flow's rows.
};

}  // namespace punctual::control
