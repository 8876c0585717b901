#include "punctual/mesh/admission/congestion.hpp"

#include <utility>

#include "punctual/mesh/admission/average.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration passing_memory = 170ms;
constexpr Duration lasting_memory = 3s;
constexpr Duration alarm_memory = 6s;

constexpr double overload_waste = 1.15;
/// With no alarm to explain it, a peak is likelier to be one fade, so it must last too.
constexpr double lasting_overload_waste = 0.9;
constexpr Duration wary_time = 10s;
constexpr double busy_waste = 0.15;
constexpr double room_below_waste = 0.186;

}  // namespace

void Congestion::observe(Instant now, double waste, bool overloaded_ahead) {
    const Duration elapsed = now - std::exchange(observed_at_, now);
    follow_average(passing_waste_, waste, elapsed, passing_memory);
    follow_average(lasting_waste_, waste, elapsed, lasting_memory);
    const bool alarm = in_alarm(now);
    const bool begins = passing_waste_ > overload_waste && (alarm || lasting_waste_ > lasting_overload_waste);
    const bool goes_on = now < wary_until_ && alarm && lasting_waste_ > busy_waste;
    if (begins || goes_on) wary_until_ = now + wary_time;
    overloaded_ = now < wary_until_ || overloaded_ahead;
}

void Congestion::on_alarm(Instant now) { alarm_until_ = now + alarm_memory; }

void Congestion::forget() {
    passing_waste_ = lasting_waste_ = 0;
    wary_until_ = Instant::min();
}

bool Congestion::has_room() const { return passing_waste_ < room_below_waste; }

}  // namespace punctual::mesh
