#include "punctual/mesh/admission/home.hpp"

#include <cmath>
#include <utility>

#include "punctual/mesh/admission/average.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration recent_memory = 2s;
constexpr Duration usual_memory = 10s;
constexpr Duration away_memory = 5min;
/// Until then, paths are still being found.
constexpr Duration settling_time = 20s;
/// The first word of another gateway often comes with a hop count that is out of date.
constexpr Duration time_to_adopt = 5s;
constexpr double longer_hops = 0.5;
constexpr double new_path_hops = 2.5;

}  // namespace

bool Home::follow(Instant now, GatewayName gateway, int hops) {
    const Duration elapsed = now - std::exchange(followed_at_, now);
    if (recent_hops_ == 0) {
        recent_hops_ = usual_hops_ = hops;
        tied_at_ = now;
        return false;
    }
    known_for_ += elapsed;
    const bool was_away = away_;
    const double change = hops - recent_hops_;
    if (std::abs(change) >= new_path_hops) recent_hops_ = hops;
    follow_average(recent_hops_, hops, elapsed, recent_memory);
    if (gateway != 0) {
        away_ = known_for_ > settling_time && gateway != gateway_ && hops > usual_hops_ + longer_hops;
        if (gateway == gateway_ || away_) tied_at_ = now;
        if (gateway == gateway_) bereft_ = false;
        if (now - tied_at_ >= time_to_adopt) gateway_ = gateway;
    }
    follow_average(usual_hops_, hops, elapsed, away_ ? away_memory : usual_memory);
    // In a collapse, paths also change by several hops, and are none the better for it.
    return was_away && change <= -new_path_hops;
}

}  // namespace punctual::mesh
