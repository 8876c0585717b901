#include "punctual/mesh/old/link/backoff.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace punctual::mesh::old {
namespace {

constexpr double busy_gain = 0.03;
/// Failures count in full when this share of tries finds the channel busy.
constexpr double crowded_share = 0.4;
/// A busy channel takes no air, and a link that keeps failing is likelier to have faded than to be crowded.
constexpr double slight_failure = 0.3;
constexpr int failures_of_a_fade = 4;

constexpr double forgotten_per_s = 2;
/// Or a node that fails a little more than half the time would end up silent, beside others that never pause.
constexpr double share_forgotten_per_s = 0.4;
constexpr double free_failures = 8;
constexpr double failures_to_double = 4;
constexpr double most_doublings = 7;
constexpr Duration first_pause = 2ms;

}  // namespace

void Backoff::on_success(Instant now) { add(now, false, -failures_per_success_); }

void Backoff::on_busy_channel(Instant now) { add(now, true, slight_failure); }

void Backoff::on_no_answer(Instant now, int earlier) {
    add(now, false, earlier < failures_of_a_fade ? 1 : slight_failure);
}

void Backoff::add(Instant now, bool busy, double failures) {
    busy_share_ += busy_gain * ((busy ? 1 : 0) - busy_share_);
    if (failures > 0) failures *= std::min(1.0, busy_share_ / crowded_share);
    const double forgotten =
        (forgotten_per_s + share_forgotten_per_s * excess_) * to_seconds(now - std::exchange(added_at_, now));
    excess_ = std::clamp(std::max(0.0, excess_ - forgotten) + failures, 0.0,
                         free_failures + failures_to_double * most_doublings);
}

Duration Backoff::pause(Instant now, double share, Random& random) {
    if (excess_ <= free_failures) return {};
    const double growth = std::exp2((excess_ - free_failures) / failures_to_double) - 1;
    paused_until_ = std::max(paused_until_, now + scaled(first_pause, share * growth * random.uniform()));
    return paused_until_ - now;
}

}  // namespace punctual::mesh::old
