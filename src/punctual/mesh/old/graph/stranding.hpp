#pragma once

#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// Notices that a node's weak links up keep falling silent on their receivers' own channels. Their estimates don't
/// show it, since only the frames that arrive are measured.
class Stranding {
public:
    /// With a greater margin, neither a fade nor a bad channel explains a silence.
    static constexpr double weak_db = 10;

    /// The parent, with which the node has no appointment, has answered nothing for too long to be merely busy.
    void on_silence(Instant now, double margin_db) {
        if (margin_db >= weak_db || now < silent_at_ + one_fade) return;
        if (now < silent_at_ + memory) until_ = now + life;
        silent_at_ = now;
    }

    [[nodiscard]] bool holds(Instant now) const { return now < until_; }

private:
    static constexpr Duration one_fade = 2s;
    static constexpr Duration memory = 60s;
    /// An appointment ends the silences, so only time can show that it is no longer needed.
    static constexpr Duration life = 320s;

    Instant silent_at_ = Instant::min();
    Instant until_ = Instant::min();
};

}  // namespace punctual::mesh::old
