#pragma once

#include <array>
#include <optional>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::control {

/// A flow's recent delays from sending to hand-over, as a histogram that forgets.
class DelayEstimate {
public:
    /// A promised miss has no delay.
    void add(Instant now, const FlowSpec& spec, std::optional<Duration> delay);
    /// A delay, at most D, that at least `q` of the next messages should be within. Until there are enough samples to
    /// tell, it is no less than the router's own bound.
    [[nodiscard]] std::optional<Duration> bound(Duration deadline, double q, std::optional<Duration> routers) const;
    /// The one-sided Chebyshev bound from the mean and variance of the delays that were on time, for comparison.
    [[nodiscard]] std::optional<Duration> chebyshev_bound(Duration deadline, double q) const;
    /// Whether the samples show that `q` of the messages take no more than `limit`.
    [[nodiscard]] bool shows(Duration deadline, double q, Duration limit) const;

private:
    /// Each is 6% narrower than the one before, from D down to D / 250.
    static constexpr std::size_t bins = 96;

    /// The least delay that no more than the share `tail` of the samples exceed, if that is within D.
    [[nodiscard]] std::optional<Duration> exceeded_by(Duration deadline, double tail) const;
    [[nodiscard]] double samples() const { return total_ / weight_; }

    std::array<float, bins> weights_{};
    float missed_ = 0;
    float total_ = 0;
    /// Grows with each sample, which fades all earlier ones at no cost.
    float weight_ = 1;
    /// How many more messages may exceed the bound, and the bound that they are held against.
    double credit_ = 0;
    Duration stated_{};
    Instant stated_at_ = long_ago;
    std::optional<Instant> last_;
};

}  // namespace punctual::control
