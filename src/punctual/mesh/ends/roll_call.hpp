#pragma once

#include <vector>

#include "punctual/core/grant.hpp"
#include "punctual/mesh/ends/reporter.hpp"

namespace punctual::mesh {

/// Proves life once for all of a device's flows of readings. One of them sends a heartbeat, and the others are named in
/// it with their serials, so that the controller can still count each one's losses.
class RollCall {
public:
    struct Answer {
        Reporter* reporter = nullptr;
        Serial next_serial = 0;
        Verdict verdict = Verdict::fits;
        Grant grant;
    };

    /// The device will call the roll again by then, so a flow that can wait until then need not answer.
    explicit RollCall(Instant next) : next_(next) {}

    [[nodiscard]] Instant next() const { return next_; }
    void add(const Answer& answer) { answers_.push_back(answer); }
    void send(Instant now);

private:
    Instant next_;
    std::vector<Answer> answers_;
};

}  // namespace punctual::mesh
