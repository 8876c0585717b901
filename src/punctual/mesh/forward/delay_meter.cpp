#include "punctual/mesh/forward/delay_meter.hpp"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace punctual::mesh {
namespace {

/// The plan's word counts as this many samples. With fewer, one retry would decide a quiet hop's bound.
constexpr float plan_weight = 16;
/// Drops are taken over this many more messages than there were, so that one does not decide a quiet hop's bound.
constexpr float undropped_weight = 32;
/// After so many failures a sender takes another way.
constexpr int most_planned_retries = 3;
constexpr Duration meter_tick = 125ms;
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

void DelayMeter::age(Instant now) const {
    if (aged_at_ == never || now < aged_at_ + meter_tick) return;
    const auto ticks = (now - aged_at_) / meter_tick;
    aged_at_ += ticks * meter_tick;
    const auto fade = [&](Counts& counts, float kept) {
        const float left = std::pow(kept, static_cast<float>(ticks));
        // Denormal numbers are slow.
        for (float& count : counts) count = count * left > 1e-4F ? count * left : 0;
    };
    fade(long_run_, long_run_kept);
    fade(lately_, lately_kept);
    if (lately_.back() < least_drops) lately_.back() = 0;
    estimate_ = estimate();
}

void DelayMeter::add(Instant now, Duration delay, float weight) {
    age(now);
    aged_at_ = std::min(aged_at_, now);
    std::size_t bin = 0;
    while (bin < edges.size() && delay > edge(bin)) ++bin;
    lately_.at(bin) += weight;
    if (bin < edges.size()) long_run_.at(bin) += weight;
}

PathDelay DelayMeter::estimate() const {
    const float all_long = std::reduce(long_run_.begin(), long_run_.end()) + plan_weight;
    const float all_lately = std::reduce(lately_.begin(), lately_.end() - 1);
    const float dropped = lately_.back() / (all_lately + lately_.back() + undropped_weight);
    std::array<float, edges.size()> over{};
    float long_over = 0;
    float lately_over = 0;
    for (std::size_t bin = edges.size(); bin-- > 0;) {
        const float chance = (long_over + plan_weight * plan_.chance_over(edge(bin))) / all_long;
        over[bin] = dropped + (1 - dropped) * nearest_agreeing(chance, lately_over + agreeing_weight * chance,
                                                               all_lately + agreeing_weight);
        long_over += long_run_[bin];
        lately_over += lately_[bin];
    }
    const auto from_base = [&](std::size_t base) {
        return PathDelay::covering(edge(base), step_, [&](Duration time) {
            std::size_t bin = base;
            while (bin + 1 < edges.size() && edge(bin + 1) <= edge(base) + time) ++bin;
            return over[bin];
        });
    };
    // Any base gives a true cover. The usual spread is cheaper in the base, and rare delays as setbacks.
    PathDelay best = from_base(0);
    Duration least = best.mean(step_) + 2 * best.deviation(step_);
    for (std::size_t base = 1; base < edges.size() && edge(base) < least; ++base) {
        const PathDelay other = from_base(base);
        if (const Duration width = other.mean(step_) + 2 * other.deviation(step_); width < least)
            std::tie(best, least) = std::pair(other, width);
    }
    return best;
}

// A try is answered if both the frame and its acknowledgement arrive, and each lost acknowledgement brings a repeat.
float UnansweredTries::chance_arrived(float repeats) const {
    if (repeats <= 0) return 0;
    const float lost_acks = (1 - share_) * repeats / (1 - repeats);
    // The repeats may be another sender's. An acknowledgement is shorter than its frame, so it is lost no more often.
    return lost_acks / std::max(share_, 2 * lost_acks);
}

}  // namespace punctual::mesh
