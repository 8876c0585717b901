#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "punctual/sim/tap.hpp"
#include "punctual/swarm/failures.hpp"

namespace punctual::swarm {

/// Every frame ends in a tag that its host has made, so frames that differ must differ in their last bytes.
/// That holds across all nodes and restarts of a run, but for as many pairs as chance explains.
class TagChecker final : public sim::Tap {
public:
    explicit TagChecker(Failures& failures) : failures_(failures) {}

    void on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) override;

    [[nodiscard]] std::size_t frames() const { return frames_; }

private:
    bool ends_in_tag(std::size_t device, const Frame& frame);
    bool repeats_too_many_tags(ByteView body);

    Failures& failures_;
    std::map<std::size_t, FrameBody> last_bodies_;
    std::unordered_map<std::uint64_t, std::size_t> body_hashes_;  ///< By tag.
    std::set<std::uint64_t> repeated_tags_;
    std::size_t frames_ = 0;
    int equal_ends_ = 0;
};

}  // namespace punctual::swarm
