#pragma once

#include <span>

#include "punctual/air/drifting_clock.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual {

/// A receive window in true time.
struct TrueWindow {
    TrueTime turn_at;
    TrueTime until;
    Channel channel = 11;
};

/// The endless series of windows that a table stands for, numbered from 0. Any one is found without those before it.
class RepeatingWindows {
public:
    /// The table has windows. Throws std::logic_error if their times break the contract in radio.hpp.
    RepeatingWindows(WindowTable table, const DriftingClock& clock, Duration turnaround, TrueTime now);

    [[nodiscard]] TrueWindow operator[](std::int64_t serial) const;
    /// The last window whose turn has come by `time`, or -1.
    [[nodiscard]] std::int64_t last_begun(TrueTime time) const;

    [[nodiscard]] std::int64_t per_period() const { return std::ssize(table_.windows); }
    [[nodiscard]] std::chrono::duration<double, std::micro> true_period() const {
        return table_.period / (1 + clock_.drift_ppm() * 1e-6);
    }
    /// What it keeps behind a pointer.
    [[nodiscard]] std::span<const std::byte> memory() const { return std::as_bytes(std::span(table_.windows)); }

private:
    WindowTable table_;
    const DriftingClock& clock_;
    Duration turnaround_;
};

}  // namespace punctual
