#pragma once

#include "punctual/controller/flow_table.hpp"
#include "punctual/controller/history/history_reader.hpp"

namespace punctual::control {

/// Checkpoints of 0.2.0 don't say when their controller exited. This dates each such exit by the first reading that the
/// controller was not handed, of its fastest flow.
class ExitDating {
public:
    ExitDating(Surroundings& around, FlowTable& flows, HistoryReader& history)
        : around_(around), flows_(flows), history_(history) {}

    /// Asks the gateways' disks for one exit's reading, if a sensor waits for that.
    void beat();

private:
    Surroundings& around_;
    FlowTable& flows_;
    HistoryReader& history_;
    Instant next_dating_ = long_ago;
    Duration dating_wait_ = 1s;  ///< It doubles with each try, since each reads all of a flow's rows.
};

}  // namespace punctual::control
