#pragma once

#include <algorithm>

#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// Notices that commands can't reach a node on its channel. Its own frames go on its parent's channel, where the link
/// may be fine, so nothing else would. A node that has heard nothing from above for a while asks for a beacon each
/// second, and moves if none comes. A move costs its children a moment, so moves become ever rarer.
class Earshot {
public:
    enum class Step : std::uint8_t { none, ask, move };

    void on_heard_from_above() { quiet_seconds_ = 0; }

    /// Call this once a second. `at_risk` if the node carries commands, and hears its parent only faintly.
    Step on_second(bool at_risk) {
        quiet_seconds_ = at_risk ? quiet_seconds_ + 1 : 0;
        if (quiet_seconds_ <= patience_seconds_) return Step::none;
        if (quiet_seconds_ <= patience_seconds_ + asks_to_move) return Step::ask;
        quiet_seconds_ = 0;
        patience_seconds_ = std::min(2 * patience_seconds_, longest_patience_seconds);
        return Step::move;
    }

private:
    static constexpr int asks_to_move = 8;
    static constexpr int longest_patience_seconds = 300;

    int quiet_seconds_ = 0;
    int patience_seconds_ = 4;
};

}  // namespace punctual::mesh::old
