#include "punctual/mesh/forward/delay_meter.hpp"

#include <algorithm>
#include <numeric>

namespace punctual::mesh {
namespace {

/// The plan's word counts as this many samples. With fewer, one retry would decide a quiet hop's bound.
constexpr float plan_weight = 16;
/// Drops are taken over this many more messages than there were, so that one does not decide a quiet hop's bound.
/// Several count for as much as they prove.
constexpr float undropped_weight = 32;
/// After so many failures a sender takes another way.
constexpr int most_planned_retries = 3;
/// What a tick leaves of the counts: they last for about 16 s and 2 s.
constexpr float long_run_kept = 1 - 1.0F / 128;
constexpr float lately_kept = 1 - 1.0F / 16;
/// Fading alone would leave a trace of an outage for ever. This is reached after 3 s by one drop, and after 8 s by 100.
constexpr float least_drops = 0.2F;
/// The long run must be within so many standard errors of the last seconds.
constexpr float agreeing_errors = 2;
/// Those seconds count as so many more samples that agree, since a quiet hop has only two or three.
constexpr float agreeing_weight = 8;

/// The nearest chance to `chance` that agrees with so many `hits` of so many `samples`, by Wilson's score interval.
float nearest_agreeing(float chance, float hits, float samples) {
    constexpr float square = agreeing_errors * agreeing_errors;
    const float surplus = hits - samples * chance;
    if (surplus * surplus <= square * samples * chance * (1 - chance)) return chance;
    const float reach = agreeing_errors * std::sqrt(std::max(hits * (samples - hits), 0.0F) / samples + square / 4);
    return (hits + square / 2 - std::copysign(reach, surplus)) / (samples + square);
}

}  // namespace

float PlannedHop::chance_over(Duration time) const {
    float chance = 1;
    for (int retries = 0; first + retries * gap <= time; ++retries) {
        if (retries == most_planned_retries) return 0;
        chance *= 1 - success;
    }
    return chance;
}

PathDelay PlannedHop::delay(Duration step) const {
    return PathDelay::covering(first, step, [&](Duration time) { return chance_over(first + time); });
}

void DelayMeter::age(Instant now) {
    if (aged_at_ == never || now < aged_at_ + tick) return;
    const auto ticks = (now - aged_at_) / tick;
    aged_at_ += ticks * tick;
    // Denormal numbers are slow.
    const auto fade = [](float count, float left, float least = 1e-4F) {
        return count * left > least ? count * left : 0;
    };
    const float long_left = std::pow(long_run_kept, static_cast<float>(ticks));
    const float lately_left = std::pow(lately_kept, static_cast<float>(ticks));
    for (float& count : long_run_) count = fade(count, long_left);
    for (float& count : lately_) count = fade(count, lately_left);
    outliers_ = fade(outliers_, lately_left, least_drops);
    drops_ = fade(drops_, lately_left, least_drops);
}

void DelayMeter::add(Instant now, Duration delay, float weight) {
    age(now);
    aged_at_ = std::min(aged_at_, now);
    const HopChances bins{step_};
    for (std::size_t bin = 0; bin < lately_.size(); ++bin) {
        if (delay > bins.edge(bin)) continue;
        lately_[bin] += weight;
        long_run_[bin] += weight;
        return;
    }
    outliers_ += weight;
    drops_ += delay > stall_steps * step_ ? weight : 0;
}

HopChances DelayMeter::chances(Instant now) const {
    DelayMeter aged = *this;
    aged.age(now);
    const float all_long = std::reduce(aged.long_run_.begin(), aged.long_run_.end(), plan_weight);
    const float all_lately = std::reduce(aged.lately_.begin(), aged.lately_.end());
    const float offered = all_lately + aged.outliers_;
    const float dropped = std::max(aged.outliers_ / (offered + undropped_weight),
                                   nearest_agreeing(0, std::max(aged.outliers_ - 1, 0.0F), offered));
    HopChances hop{.step = step_, .has_drops = aged.drops_ > 0};
    float long_over = 0;
    float lately_over = 0;
    float longer = 0;
    for (std::size_t bin = hop.over.size(); bin-- > 0;) {
        const float chance = (long_over + plan_weight * plan_.chance_over(hop.edge(bin))) / all_long;
        const float hits = lately_over + agreeing_weight * chance;
        longer = std::max(longer, nearest_agreeing(chance, hits, all_lately + agreeing_weight));
        hop.over[bin] = std::min(dropped + (1 - dropped) * longer, 1.0F);
        long_over += aged.long_run_[bin];
        lately_over += aged.lately_[bin];
    }
    return hop;
}

PathDelay HopChances::as_setbacks() const {
    // Setbacks cover a delay closely only if most messages have none, so the base is the median of those that arrive.
    std::size_t median = 0;
    while (median + 1 < edges.size() && over[median] > (1 + over.back()) / 2) ++median;
    PathDelay delay = PathDelay::covering(edge(median), step, [&](Duration time) {
        std::size_t bin = median;
        while (bin + 1 < edges.size() && edge(bin + 1) <= edge(median) + time) ++bin;
        return over[bin];
    });
    delay.has_drops = has_drops;
    return delay;
}

// A try is answered if both the frame and its acknowledgement arrive, and each lost acknowledgement brings a repeat.
float UnansweredTries::chance_arrived(float repeats) const {
    if (repeats <= 0) return 0;
    const float lost_acks = (1 - share_) * repeats / (1 - repeats);
    // The repeats may be another sender's. An acknowledgement is shorter than its frame, so it is lost no more often.
    return lost_acks / std::max(share_, 2 * lost_acks);
}

}  // namespace punctual::mesh
