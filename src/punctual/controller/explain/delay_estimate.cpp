#include "punctual/controller/explain/delay_estimate.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::control {
namespace {

constexpr float log_bin_ratio = 0.058F;
// The histogram remembers about this long, but no fewer than 3 and no more than 10 times 1 / (1 - q) samples.
constexpr Duration memory = 60s;
// A sample quantile covers its level only on average, so aim at less than the allowed tail, and add a little.
constexpr double tail_share = 0.6;
constexpr double allowance = 1.08;
constexpr double allowance_when_unsure = 1.25;
// No history shows a change of load in time. So the bound earns credit at the tail's rate and pays one for each message
// that exceeds it, and is widened for as long as it is in debt.
constexpr double most_credit = 0.5;
constexpr double most_debt = 3;
constexpr double widening_per_debt = 2;
constexpr Duration restate_after = 500ms;
constexpr float rescale_at = 1e12F;

}  // namespace

void DelayEstimate::add(Instant now, const FlowSpec& spec, std::optional<Duration> delay) {
    if (now >= stated_at_ + restate_after) {
        stated_ = bound(spec.deadline, spec.q, std::nullopt).value_or(spec.deadline);
        stated_at_ = now;
    }
    const bool covered = delay && *delay <= stated_;
    credit_ = std::clamp(credit_ + (1 - spec.q) * tail_share - (covered ? 0 : 1), -most_debt, most_credit);

    const double elapsed = last_ ? to_seconds(now - *last_) / to_seconds(memory) : 0;
    last_ = now;
    weight_ *= static_cast<float>(1 + std::clamp(elapsed, (1 - spec.q) / 10, (1 - spec.q) / 3));
    total_ += weight_;
    if (delay) {
        const float ratio =
            static_cast<float>(spec.deadline.count()) / static_cast<float>(std::max(*delay, 1us).count());
        const float bin = std::clamp(std::log(ratio) / log_bin_ratio, 0.0F, float{bins - 1});
        weights_[static_cast<std::size_t>(bin)] += weight_;
    } else {
        missed_ += weight_;
    }
    if (weight_ < rescale_at) return;
    for (float& weight : weights_) weight /= weight_;
    missed_ /= weight_;
    total_ /= weight_;
    weight_ = 1;
}

std::optional<Duration> DelayEstimate::bound(Duration deadline, double q, std::optional<Duration> routers) const {
    if (total_ == 0) return routers ? std::optional(std::min(*routers, deadline)) : std::nullopt;
    const Duration measured = scaled(exceeded_by(deadline, (1 - q) * tail_share).value_or(deadline),
                                     1 + widening_per_debt * std::max(0.0, -credit_));
    if (samples() * (1 - q) >= 1) return std::min(deadline, scaled(measured, allowance));
    return std::min(deadline, std::max(scaled(measured, allowance_when_unsure), routers.value_or(0us)));
}

std::optional<Duration> DelayEstimate::chebyshev_bound(Duration deadline, double q) const {
    const double narrower = std::exp(-log_bin_ratio);
    double delay_ms = to_ms(deadline) * std::sqrt(narrower);
    double total = 0;
    double sum = 0;
    double squares = 0;
    for (const float weight : weights_) {
        total += weight;
        sum += weight * delay_ms;
        squares += weight * delay_ms * delay_ms;
        delay_ms *= narrower;
    }
    if (total == 0) return std::nullopt;
    const double mean = sum / total;
    return from_ms(mean + std::sqrt(std::max(0.0, squares / total - mean * mean) * q / (1 - q)));
}

bool DelayEstimate::shows(Duration deadline, double q, Duration limit) const {
    constexpr double fewest_samples = 5;
    const auto measured = exceeded_by(deadline, (1 - q) * tail_share);
    return samples() >= fewest_samples && measured && *measured <= limit;
}

std::optional<Duration> DelayEstimate::exceeded_by(Duration deadline, double tail) const {
    double room = tail * total_ - missed_;
    if (room < 0) return std::nullopt;
    std::size_t bin = 0;
    for (; bin + 1 < bins && weights_[bin] <= room; ++bin) room -= weights_[bin];
    const double into_bin = weights_[bin] > room ? room / weights_[bin] : 0;
    return scaled(deadline, std::exp(-log_bin_ratio * (static_cast<double>(bin) + into_bin)));
}

}  // namespace punctual::control
