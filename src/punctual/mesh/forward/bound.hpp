#pragma once

#include <array>
#include <optional>

#include "punctual/mesh/forward/path_delay.hpp"

// Bounds on a path's delay that hold for any distribution. They assume that its hops are independent, and that the
// statistics are the true ones.
namespace punctual::mesh {

/// What is known of a random delay X, in milliseconds. Every field adds along a path.
struct Delay {
    float mean = 0;
    float variance = 0;
    /// ln E exp(theta X) / theta. It is the mean of a steady delay, and rises towards the longest of an unsteady one.
    float tail_mean = 0;
    float drop = 0;  ///< The share of messages that never arrive.

    static Delay fixed(Duration time);
    friend Delay operator+(const Delay& first, const Delay& second);
    /// Of so many such hops.
    friend Delay operator*(int hops, const Delay& delay);
};

/// For each millisecond. Chernoff's bound is tightest for delays of a few times its inverse.
struct Theta {
    float per_ms = 0;
};

/// Cantelli's one-sided form: P(X >= mean + k deviations) <= 1 / (1 + k^2). Nothing if the drops alone exceed 1 - q.
std::optional<Duration> chebyshev_bound(const Delay& delay, double q);
/// P(X >= t) <= E exp(theta X) / exp(theta t).
std::optional<Duration> chernoff_bound(const Delay& delay, Theta theta, double q);
/// The lesser of the two.
std::optional<Duration> delay_bound(const Delay& delay, Theta theta, double q);

/// The probability at which a flow's bound must fit, for its verdict to be `fits`. A path is feasible too if the flow's
/// own messages prove it, which a fast flow's do within a second or two. So that is held out only if half would be
/// late.
double verdict_q(double q, Duration pace);

/// Whether relays can bound its messages at its own q. No other flow is admitted, and its messages travel as spare.
inline bool has_q_class(const FlowSpec& flow) { return miss_budget(flow.q) >= miss_budget(q_classes.back()); }

/// A path's bound for each of the `q_classes`.
class ClassBounds {
public:
    /// Stands for no bound. No message lives so long.
    static constexpr Duration none = 1h;

    /// Of a path that does not work.
    ClassBounds() { bounds_.fill(none); }
    explicit ClassBounds(const LateChances& chances);
    /// Of the same path with so much more base.
    [[nodiscard]] ClassBounds plus(Duration base) const;
    [[nodiscard]] Duration of(const Message& message) const { return bounds_.at(message.q_class); }
    [[nodiscard]] bool is_none() const { return bounds_.front() == none; }

private:
    std::array<Duration, q_classes.size()> bounds_{};
};

/// Weighted samples of a delay.
class DelaySamples {
public:
    void add(Duration delay, Theta theta, double weight = 1);
    void add_drop() { ++drops_; }
    DelaySamples& operator+=(const DelaySamples& more);
    [[nodiscard]] double weight() const { return weight_; }
    /// Zero without samples.
    [[nodiscard]] Delay delay(Theta theta) const;

private:
    double weight_ = 0;
    double sum_ = 0;
    double squares_ = 0;
    double exponentials_ = 0;
    double drops_ = 0;
};

/// A hop that takes `first` if its first try succeeds, and `gap` more for each that fails.
DelaySamples planned_hop(Duration first, Duration gap, double success, Theta theta);

/// One hop's delay over the last few seconds. It forgets in steps, since one long delay would outlast any exponential
/// forgetting of exp(theta X).
class HopMeter {
public:
    /// What the plan expects. It counts as a few samples, so it speaks only for a hop that is little used.
    void set_prior(const DelaySamples& prior, Theta theta) {
        prior_ = prior;
        theta_ = theta;
    }
    /// A meter with the same prior and no samples.
    [[nodiscard]] HopMeter unused() const {
        HopMeter meter;
        meter.set_prior(prior_, theta_);
        return meter;
    }
    void add(Instant now, Duration delay) { present(now).add(delay, theta_); }
    void add_drop(Instant now) { present(now).add_drop(); }
    [[nodiscard]] DelaySamples samples(Instant now) const;
    [[nodiscard]] Delay delay(Instant now) const { return samples(now).delay(theta_); }

private:
    DelaySamples& present(Instant now);

    Theta theta_{1};
    DelaySamples prior_;
    DelaySamples older_;
    DelaySamples newer_;
    Instant newer_since_ = Instant::min();
};

}  // namespace punctual::mesh
