#pragma once

#include "punctual/controller/flow_table.hpp"
#include "punctual/controller/history/history_reader.hpp"
#include "punctual/migration/exit_dating.hpp"

namespace punctual::control {

/// Asks the gateways' disks when readings were sent, for the sensors that assumed misses keep out.
class DiskEvidence {
public:
    DiskEvidence(Surroundings& around, FlowTable& flows, HistoryReader& history)
        : around_(around), flows_(flows), history_(history) {}

    /// Starts the queries that have waited longest.
    void beat();

private:
    Surroundings& around_;
    FlowTable& flows_;
    HistoryReader& history_;
    std::size_t under_way_ = 0;
    ExitDating exit_dating_{around_, flows_, history_};
};

}  // namespace punctual::control
