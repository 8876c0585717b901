#pragma once

#include <map>

#include "punctual/sim/tap.hpp"
#include "punctual/swarm/failures.hpp"

namespace punctual::swarm {

/// Every frame ends in a tag that its host has made, so frames that differ must differ in their last bytes.
class TagChecker final : public sim::Tap {
public:
    explicit TagChecker(Failures& failures) : failures_(failures) {}

    void on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) override;

    [[nodiscard]] std::size_t frames() const { return frames_; }

private:
    bool ends_in_tag(std::size_t device, const Frame& frame);

    Failures& failures_;
    std::map<std::size_t, FrameBody> last_bodies_;
    std::size_t frames_ = 0;
    int equal_ends_ = 0;
};

}  // namespace punctual::swarm
