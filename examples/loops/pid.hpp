#pragma once

#include <algorithm>
#include <optional>

#include "punctual/core/time.hpp"

namespace loops {

/// Pressures are in percent of the transmitter's span, and positions in percent open.
inline constexpr double setpoint = 50;

/// A PID in velocity form, whose output can't wind up past the valve's travel.
/// It is tuned for the model in field.hpp with commands every 250 ms.
class Pid {
public:
    /// `elapsed` is the time since the last call.
    double update(double pressure, punctual::Duration elapsed) {
        const double seconds = punctual::to_seconds(elapsed);
        const double change = pressure - last_pressure_.value_or(pressure);
        const double slope = change / seconds;
        const double step =
            -change + (setpoint - pressure) * seconds / integral_s - derivative_s * (slope - last_slope_);
        last_pressure_ = pressure;
        last_slope_ = slope;
        return output_ = std::clamp(output_ + gain * step, 0.0, 100.0);
    }

    /// The next output is a step from this one.
    void continue_from(double position) { output_ = position; }

    /// After a gap in the measurements, whose jump says nothing of the trend.
    void forget_trend() {
        last_pressure_.reset();
        last_slope_ = 0;
    }

private:
    static constexpr double gain = 3;
    static constexpr double integral_s = 2;
    static constexpr double derivative_s = 0.2;

    double output_ = setpoint;
    std::optional<double> last_pressure_;
    double last_slope_ = 0;
};

}  // namespace loops
