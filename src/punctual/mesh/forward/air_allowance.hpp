#pragma once

#include <algorithm>

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// A token bucket for the tries in windows that deliver no message. Each one that does pays for two that do not.
///
/// A failure brings retries, probes and questions, which in a crowd bring more failures. This holds the air that a
/// whole crowd wastes to a share at which most tries succeed again (journal/mesh-crowds.md).
class AirAllowance {
public:
    /// One try may be wasted in each `gap`. Zero sets no limit.
    void set_gap(Duration gap) { gap_ = gap; }

    void on_try(Instant now, bool delivered) { paid_until_ = std::max(paid_until_, now) + (delivered ? -2 : 1) * gap_; }
    [[nodiscard]] Instant open_to_messages_at() const { return paid_until_ - saved_tries * gap_; }
    [[nodiscard]] Instant open_to_errands_at() const { return paid_until_ - saved_tries / 2 * gap_; }

private:
    /// With 3, an ordinary run of failures held readings up, and cost a calm crowd 0.1 of its share.
    static constexpr int saved_tries = 12;

    Duration gap_{};
    Instant paid_until_ = Instant::min() + 24h;
};

}  // namespace punctual::mesh
