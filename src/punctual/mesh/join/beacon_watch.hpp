#pragma once

#include "punctual/mesh/join/join_state.hpp"

namespace punctual::mesh {

/// Opens a receive window for the beacons that a node needs after the survey: its parent's for the time, and those of
/// its plan's other neighbours for their clocks.

class BeaconWatch {
public:
    explicit BeaconWatch(JoinState& state) : state_(state) {}

    Instant run(Instant now);

private:
    struct Watched {
        Address neighbour{};
        std::size_t radio = 0;
        ReceiveWindow window;
    };

    /// The first of this neighbour's beacons that the node should and can hear, unless that is after `until`.
    [[nodiscard]] std::optional<Watched> next_of(Instant now, Address neighbour, Instant until,
                                                 const WantedClock* wanted) const;

    JoinState& state_;
    std::optional<Watched> next_;
    Instant rests_until_ = Instant::min();
};

}  // namespace punctual::mesh
