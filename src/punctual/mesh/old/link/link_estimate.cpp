#include "punctual/mesh/old/link/link_estimate.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace punctual::mesh::old {
namespace {

// What we assume of fading. A site that differs costs tries, and the failures correct the estimate.
constexpr double fading_db = 3;
constexpr Duration fading_time = 2s;
/// Frames near the sensitivity lose bits to the faintest interference.
constexpr double needed_margin_db = 1;

/// A first margin comes from another channel, so it counts for little.
constexpr double first_weight = 0.35;
constexpr double longest_memory = 24;

/// What a link does under load. A higher guess would make every untried link look better than those in use.
constexpr double first_free = 0.65;
/// What it does on a quiet plant.
constexpr double idle_free = 0.92;
constexpr double free_gain = 0.045;
constexpr Duration free_memory = 30s;
constexpr double forgiving_gain = 0.05;
/// Hopeful, so that a sender in a bad place soon tries the others.
constexpr double first_clearness = 0.8;
constexpr double clearness_gain = 0.06;
constexpr double busy_channel_weight = 3;
/// A channel that stays busy for longer than this, with no try getting through, may be jammed.
constexpr Duration longest_rivalry = 300ms;
constexpr double time_gain = 0.03;
constexpr double first_try_ms = 3;

/// However strong the signal, the neighbour may be dead or jammed: about 1 in 100.
constexpr double most_log_odds = 7;
constexpr Duration doubt_memory = 700ms;
/// What made one try fail is often still there for the next.
constexpr Duration busy_time = 6ms;
constexpr double blocked_factor = 0.85;
/// A command asks again with no rest. If the channel stays busy, another way is soon the quicker.
constexpr double blocked_growth = 0.5;
constexpr std::uint8_t most_blocks = 20;
/// Even a try right after a failure says this much about the signal, as a chance of success.
constexpr double least_evidence = 0.3;
constexpr double busy_growth = 0.7;
constexpr double busy_factor = 0.7;

constexpr int failures_without_rest = 5;
constexpr Duration rest_per_failure = 2ms;
constexpr Duration longest_rest = 50ms;

/// A link that is tried seldom fails half a dozen times running by chance, where many frames are lost.
constexpr int failures_to_break = 14;
constexpr int tries_of_another_chance = 3;
constexpr Duration time_to_break = 700ms;

float logistic(double log_odds) { return 1 / (1 + std::exp(static_cast<float>(-log_odds))); }

/// The normal distribution function is within 0.01 of a logistic one this steep.
double normal_log_odds(double deviations) { return 1.7 * deviations; }

/// Falls from 1 like exp(-elapsed / memory), at a fraction of the cost.
double fade(Duration elapsed, Duration memory) {
    const double x = static_cast<double>(elapsed.count()) / static_cast<double>(memory.count());
    return 1 / (1 + x + 0.5 * x * x);
}

}  // namespace

double outage_of(double margin_db, double samples) {
    return logistic(
        -normal_log_odds((margin_db - needed_margin_db) / (fading_db * std::sqrt(1 + 0.5 / (samples + 0.5)))));
}

LinkEstimate::LinkEstimate(Instant now, double margin_db)
    : tried_at_(now - 1min),
      sampled_at_(now - 1min),
      blocked_at_(now - 1min),
      margin_(static_cast<float>(margin_db)),
      last_margin_(margin_),
      weight_(static_cast<float>(first_weight)),
      outage_(static_cast<float>(outage_of(margin_, weight_))),
      free_(static_cast<float>(first_free)),
      clearness_(static_cast<float>(first_clearness)),
      try_ms_(static_cast<float>(first_try_ms)),
      try_variance_(1) {}

void LinkEstimate::add_margin(Instant now, double margin_db) {
    // Samples within one fade say the same thing, so they share a sample's weight.
    const double weight = 1 - fade(now - sampled_at_, fading_time);
    weight_ = static_cast<float>(std::min(weight_ + weight, longest_memory));
    margin_ += static_cast<float>((margin_db - margin_) * weight / weight_);
    outage_ = static_cast<float>(outage_of(margin_, weight_));
    last_margin_ = static_cast<float>(margin_db);
    sampled_at_ = now;
}

void LinkEstimate::on_success(Instant now, double margin_db) {
    const double kept = fade(now - tried_at_, free_memory);
    guessed_ = static_cast<float>((1 - kept * (1 - guessed_)) * (1 - free_gain));
    const double free = first_free + (free_ - first_free) * kept;
    free_ = static_cast<float>(free + free_gain * (1 - free));
    const double clearness = first_clearness + (clearness_ - first_clearness) * kept;
    clearness_ = static_cast<float>(clearness + clearness_gain * (1 - clearness));
    // A fade ends gradually, so a strong signal shows that the failures before it had another cause.
    const double restored = std::min<double>(margin_ + std::exchange(unheard_db_, 0), margin_db);
    if (margin_db > needed_margin_db + fading_db) margin_ = std::max(margin_, static_cast<float>(restored));
    add_margin(now, margin_db);
    tried_at_ = now;
    doubt_ = 0;
    failures_ = 0;
    broken_ = false;
}

void LinkEstimate::on_failure(Instant now) {
    if (failures_++ == 0) failing_since_ = now;
    doubt_ = static_cast<float>(doubt(now) -
                                std::log(1 - std::clamp(chance(now) / signal_chance(now), least_evidence, 0.8)));
    tried_at_ = now;
    const double signal = signal_chance(now);
    // The longer a run of failures, the likelier that it has one cause, and the less each says of other times.
    const double blame = signal / std::max(1, failures_ - 2);
    clearness_ *= static_cast<float>(1 - clearness_gain * blame);
    const auto kept = static_cast<float>(1 - free_gain * blame);
    free_ *= kept;
    guessed_ *= kept;
    // Acknowledgements are heard only above the sensitivity, so their mean alone would flatter a weak link.
    if (signal < 0.5 && !broken_ && now - sampled_at_ > fading_time / 4) {
        const float before = margin_;
        add_margin(now, std::min(-1.5, margin_ - fading_db));
        unheard_db_ += before - margin_;
    }
    broken_ = failures_ >= failures_to_break && now - failing_since_ >= time_to_break;
}

void LinkEstimate::on_channel_busy(Instant now, bool is_command) {
    blocks_ = is_command && now - blocked_at_ < busy_time ? std::min<std::uint8_t>(blocks_ + 1, most_blocks) : 1;
    blocked_at_ = now;
    if (!is_command && now - sampled_at_ < longest_rivalry)
        clearness_ += static_cast<float>(busy_channel_weight * clearness_gain * (1 - clearness_));
}

void LinkEstimate::on_try_time(Duration time) {
    const double error = to_ms(time) - try_ms_;
    try_ms_ += static_cast<float>(time_gain * error);
    try_variance_ += static_cast<float>(time_gain * (error * error - try_variance_));
}

void LinkEstimate::forgive(Instant now, double free_chance) {
    // A link that has been tried little has nothing to be forgiven, and keeps its modest first guess.
    if (now - tried_at_ >= fading_time && guessed_ < 0.5 && free_ < free_chance)
        free_ += static_cast<float>(forgiving_gain * (free_chance - free_));
}

void LinkEstimate::give_another_chance() {
    if (!broken_) return;
    broken_ = false;
    failures_ = failures_to_break - tries_of_another_chance;
}

Instant LinkEstimate::rests_until() const {
    return tried_at_ + std::clamp(rest_per_failure * (failures_ - failures_without_rest), Duration{}, longest_rest);
}

LinkEstimate::Forecast LinkEstimate::forecast(Instant now) const {
    const double kept = fade(now - sampled_at_, fading_time);
    return {.margin_db = margin_ + kept * (last_margin_ - margin_),
            .deviation_db = fading_db * std::sqrt(0.05 + (1 - kept * kept) * (1 + 0.5 / weight_))};
}

double LinkEstimate::doubt(Instant now) const { return doubt_ * fade(now - tried_at_, doubt_memory); }

double LinkEstimate::hoped_outage() const {
    return unheard_db_ > 0 ? outage_of(margin_ + unheard_db_, weight_) : outage_;
}

double LinkEstimate::hoped_free_chance() const { return free_ + guessed_ * (idle_free - first_free); }

double LinkEstimate::signal_chance(Instant now) const {
    const Forecast signal = forecast(now);
    const double log_odds = normal_log_odds((signal.margin_db - needed_margin_db) / signal.deviation_db);
    return std::max(logistic(std::min(log_odds, most_log_odds) - doubt(now)), 1e-3F);
}

double LinkEstimate::chance(Instant now) const {
    const bool just_failed = failures_ > 0 && now - tried_at_ < busy_time;
    const bool just_blocked = now - blocked_at_ < busy_time;
    return signal_chance(now) * free_ *
           (just_failed    ? busy_factor / (1 + busy_growth * std::min(failures_ - 1, 4))
            : just_blocked ? blocked_factor / (1 + blocked_growth * (blocks_ - 1))
                           : 1);
}

double LinkEstimate::safe_margin_db(Instant now) const {
    const Forecast signal = forecast(now);
    return signal.margin_db - 2 * signal.deviation_db;
}

}  // namespace punctual::mesh::old
