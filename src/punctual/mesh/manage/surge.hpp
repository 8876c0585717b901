#pragma once

#include <algorithm>
#include <utility>

#include "punctual/core/fading_rate.hpp"

namespace punctual::mesh {

/// Tells an alarm by a gateway's traffic rising above its usual level. The relays are then full even if the gateway,
/// with its many radios, is not.
class Surge {
public:
    void on_frame(Instant now, std::size_t body_bytes) {
        traffic_.add(now, static_cast<double>(body_bytes));
        began_at_ = std::min(began_at_, now);
        const double rate = traffic_.at(now);
        const Duration memory = rate > usual_ ? rising_memory : falling_memory;
        const double weight = to_ms(std::min<Duration>(now - std::exchange(heard_at_, now), 1s)) / to_ms(memory);
        usual_ = now < began_at_ + warming_up ? rate / first_ratio_ : std::lerp(usual_, rate, weight);
    }

    /// Another plan gives the gateway other devices, so the usual level is learnt anew. An alarm goes on meanwhile.
    /// A gateway that has had no traffic yet takes its peers' word for that.
    void on_new_plan(Instant now, bool peers_have_an_alarm) {
        first_ratio_ = at(now) > 0 ? ratio(now) : usual_ == 0 && peers_have_an_alarm ? full_ratio : 1;
        began_at_ = never;
    }

    /// From 0 in usual traffic to 1.
    [[nodiscard]] double at(Instant now) const {
        return std::clamp((ratio(now) - least_ratio) / (full_ratio - least_ratio), 0.0, 1.0);
    }

private:
    [[nodiscard]] double ratio(Instant now) const { return usual_ > 0 ? traffic_.at(now) / usual_ : 0; }

    /// Flows are still starting for this long after the first frame.
    static constexpr Duration warming_up = 8s;
    /// An alarm that outlasts the first of these has become usual.
    static constexpr Duration rising_memory = 10min;
    static constexpr Duration falling_memory = 1min;
    static constexpr double least_ratio = 1.15;
    static constexpr double full_ratio = 1.5;

    FadingRate traffic_{1s};
    double usual_ = 0;
    double first_ratio_ = 1;
    Instant began_at_ = never;
    Instant heard_at_;
};

}  // namespace punctual::mesh
