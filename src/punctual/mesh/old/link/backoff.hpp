#pragma once

#include "punctual/core/random.hpp"
#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// Keeps a crowd of nodes from jamming each other with their retries.
///
/// Each failure lengthens the pause after the next one by a factor, and each success shortens it. So the pauses grow
/// until about half of all tries succeed, however many nodes compete, and stay at nothing while more do. A node listens
/// during a pause, and its next frame is the fuller for it. Failures count only as far as the channels are often busy:
/// waiting does not help a weak link.
class Backoff {
public:
    /// A success makes up for this many failures.
    explicit Backoff(double failures_per_success = 1) : failures_per_success_(failures_per_success) {}

    void on_success(Instant now);
    void on_busy_channel(Instant now);
    /// `earlier` tries on the same link have failed in a row before this one.
    void on_no_answer(Instant now, int earlier);
    /// Starts this share of the pause that a failure calls for now, and returns it.
    Duration pause(Instant now, double share, Random& random);
    void pause_until(Instant until) { paused_until_ = until; }
    [[nodiscard]] double busy_share() const { return busy_share_; }
    [[nodiscard]] Instant paused_until() const { return paused_until_; }

private:
    void add(Instant now, bool busy, double failures);

    double failures_per_success_;
    double busy_share_ = 0;
    double excess_ = 0;  ///< Failures that no success has made up for.
    Instant added_at_;
    Instant paused_until_ = Instant::min();
};

}  // namespace punctual::mesh::old
