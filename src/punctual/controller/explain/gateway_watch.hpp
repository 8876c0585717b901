#pragma once

#include <vector>

#include "punctual/controller/gateway_links.hpp"
#include "punctual/controller/gateway_status.hpp"
#include "punctual/core/directory.hpp"

namespace punctual::control {

/// A sound disk takes 1 or 2 ms. A reading waits for up to two syncs, so from here on a deadline of 60 ms feels it.
inline constexpr Duration slow_sync = 10ms;

/// Gives each listed gateway a state, from what its link shows.
///
/// A new state has to be seen at several beats running. Beats are counted, and time is not, so a controller that was
/// paused does not find every gateway lost when it wakes.
class GatewayWatch {
public:
    void set_directory(Instant now, const Directory& directory);
    /// Call at each beat. Gives the gateways whose state has changed.
    std::vector<GatewayStatus> beat(Instant now, const GatewayLinks& links);

    /// In the directory's order.
    [[nodiscard]] std::vector<GatewayStatus> all() const;
    /// Those that don't answer just now or whose disks have failed, whether or not that has lasted long enough to
    /// count.
    [[nodiscard]] std::vector<Address> without_disk(Instant now, const GatewayLinks& links) const;
    /// Those that were lost or not ready at the last beat, likewise, but for one that has had no time to start.
    [[nodiscard]] std::vector<Address> out_of_service() const;

private:
    struct Watched {
        std::string name;
        GatewayStatus status;
        GatewayState seen = GatewayState::unknown;
        int beats = 0;  ///< For which it has been seen.
        Instant refused_at = long_ago;
        int silent_beats = 0;  ///< Since it last had a prompt link, or turned the controller away.
    };

    std::vector<Watched> watched_;
};

/// A change as the history keeps it, with the gateway's address in the place of a flow.
wire::HistoryRow history_row(const GatewayStatus& status, UtcTime at);

}  // namespace punctual::control
