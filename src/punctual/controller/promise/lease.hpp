#pragma once

#include "punctual/controller/promise/terms.hpp"

namespace punctual::control {

/// A promise lasts only while the flow's device keeps showing that it is alive.
class Lease {
public:
    /// The device was alive at or after this instant.
    void renew(Instant alive) { heard_ = std::max(heard_, alive); }
    void forget() { heard_ = long_ago; }

    [[nodiscard]] Instant heard() const { return heard_; }
    [[nodiscard]] bool ever_heard() const { return heard_ != long_ago; }
    [[nodiscard]] Instant end() const { return heard_ + notice - drift_over(notice); }
    [[nodiscard]] bool fresh(Instant now) const { return now - heard_ <= timing::fresh_news; }

private:
    Instant heard_ = long_ago;
};

}  // namespace punctual::control
