#pragma once

#include "punctual/air/host_queue.hpp"
#include "punctual/air/medium.hpp"
#include "punctual/air/receivers.hpp"
#include "punctual/air/table_index.hpp"
#include "punctual/air/timers.hpp"

namespace punctual {

/// All that the transceivers of one site share.
struct Ether {
    struct Area {
        Hardware hardware;
        AirCounters counters;
    };

    Ether(const Site& site, const AirOptions& air_options, AirListener& listener);

    TrueTime now;
    AirOptions options;
    std::vector<Area> areas;
    Timing timing;
    Layout layout;
    Medium medium;
    Receivers receivers;
    TableIndex tables;
    Timers timers;
    HostQueue hosts;
    Random random;
};

}  // namespace punctual
