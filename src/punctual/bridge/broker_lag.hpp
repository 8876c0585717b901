#pragma once

#include <deque>
#include <optional>

#include "punctual/net/machine_clock.hpp"

namespace punctual::bridge {

/// How far a broker is behind, by the probes that it has yet to answer.
///
/// A message at QoS 0 gets no answer, and sockets hold megabytes, so a broker that has stalled looks like one at work.
class BrokerLag {
public:
    /// Each message waits for the next probe, so this is also the most that it waits for nothing.
    static constexpr Duration probe_gap = 10ms;
    /// Beyond the shortest round trip. It outlasts TCP's 200 ms before a lost segment is sent again.
    static constexpr Duration most_lag = 250ms;

    [[nodiscard]] bool wants_probe(net::MachineTime now) const { return now >= next_probe_; }
    [[nodiscard]] bool awaits_answer() const { return !unanswered_.empty(); }
    void on_probe(int id, net::MachineTime now);
    /// An answer also stands for the probes before its own. Returns when its own was sent.
    std::optional<net::MachineTime> on_answer(int id, net::MachineTime now);
    [[nodiscard]] Duration round_trip() const { return round_trip_.value_or(0us); }
    /// Whether to drop a message. A stall lasts until the broker has worked off all that it was sent before, so the
    /// next probe meets no backlog, and measures the route afresh.
    [[nodiscard]] bool stalled(net::MachineTime now);

private:
    struct Probe {
        int id = 0;
        net::MachineTime sent;
        bool meets_no_backlog = false;
    };

    std::deque<Probe> unanswered_;
    net::MachineTime next_probe_ = net::MachineTime::min();
    std::optional<Duration> round_trip_;
    std::optional<net::MachineTime> stalled_since_;
    bool just_drained_ = false;
};

}  // namespace punctual::bridge
