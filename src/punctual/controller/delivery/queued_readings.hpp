#pragma once

#include <algorithm>

#include "punctual/controller/promise/missed_readings.hpp"

namespace punctual::control {

/// The last readings of a flow that were handed over, while they wait in the application's queue. They count as on
/// time, but may yet expire there, or end with the program.
class QueuedReadings {
public:
    void set(int readings) { count_ = std::max(readings, 0); }
    void on_handed_over(Serial serial, bool promised) {
        if (count_ > 0 && count_ < window_messages) ++count_;
        if (promised && !first_promised_) first_promised_ = serial;
        since_promised_ = promised ? 0 : since_promised_ + 1;
    }
    void forget_serials() { first_promised_.reset(); }

    [[nodiscard]] int count() const { return count_; }
    /// How many serials before `next` a successor must answer for: the promised readings that wait, and the misses
    /// among them, which it would else take for the same readings.
    [[nodiscard]] Serial owed(Serial next, const MissedReadings& missed) const {
        if (count_ <= since_promised_ || !first_promised_) return 0;
        const auto promised = static_cast<Serial>(count_ - since_promised_);
        const Serial most = next - std::min(next, *first_promised_);
        for (Serial span = 0;;) {
            const Serial wider = std::min(most, promised + static_cast<Serial>(missed.count_in(next - span, next)));
            if (wider <= span) return span;
            span = wider;
        }
    }

private:
    int count_ = 0;
    std::optional<Serial> first_promised_;
    std::int64_t since_promised_ = 0;
};

}  // namespace punctual::control
