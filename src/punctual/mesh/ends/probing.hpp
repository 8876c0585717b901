#pragma once

#include <optional>

#include "punctual/core/evidence.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::mesh {

/// Says when a slow sensor sends probes. A path whose bound does not fit must be proved by messages that are on time,
/// and the sensor's own readings would take 20 periods or more (journal/path-proofs.md).
///
/// Only a path that the sensor has lately moved to is probed. An old one mostly comes into doubt as an overload begins,
/// when hundreds of sensors would probe at once.
class Probing {
public:
    /// Takes the router's word as it is now. `may_probe` is false if the flow is fast or given up, or air is short.
    void follow(Instant now, const FlowSpec& flow, const PathReport& path, bool may_probe);
    /// There is no way up just now.
    void pause() { is_wanted_ = false; }
    /// The probe that is due, if any.
    std::optional<PathProbe> take(Instant now, const FlowSpec& flow);
    [[nodiscard]] Instant due() const { return is_wanted_ ? next_at_ : never; }

private:
    struct Path {
        Address via{};
        std::uint8_t hops = 0;
        Instant probed_until = Instant::min();
        std::uint16_t probes = 0;

        [[nodiscard]] bool is(const PathReport& path) const { return via == path.via && hops == path.hops; }
    };

    Path present_;
    Path former_;  ///< A sensor whose parent fails for a moment comes back.
    bool is_wanted_ = false;
    Instant next_at_ = Instant::min();
    Instant paid_until_ = Instant::min();  ///< When the probes so far would have gone, at their long-run pace.
};

/// A probe's payload is as long as the flow's readings, so that it needs as much room.
Payload encode(const PathProbe& probe, const FlowSpec& flow);
PathProbe decode_probe(const Payload& payload);

}  // namespace punctual::mesh
