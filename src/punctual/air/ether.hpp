#pragma once

#include "punctual/air/host_queue.hpp"
#include "punctual/air/medium.hpp"
#include "punctual/air/receivers.hpp"
#include "punctual/air/table_index.hpp"
#include "punctual/air/timers.hpp"

namespace punctual {

/// All that the transceivers of one plant share.
struct Ether {
    Ether(const Plant& plant, const AirOptions& air_options, AirListener& listener);

    TrueTime now;
    AirOptions options;
    Hardware hardware;
    Timing timing;
    Layout layout;
    Medium medium;
    Receivers receivers;
    TableIndex tables;
    Timers timers;
    HostQueue hosts;
    AirCounters counters;
    Random random;
};

}  // namespace punctual
