#include "punctual/swarm/tag_checker.hpp"

#include <algorithm>
#include <utility>

namespace punctual::swarm {

bool TagChecker::ends_in_tag(std::size_t device, const Frame& frame) {
    ++frames_;
    if (frame.body.size() <= tag_bytes) return false;
    const FrameBody last = std::exchange(last_bodies_[device], frame.body);
    if (last.empty() || last == frame.body) return true;
    // Two tags are equal by chance once in 2^32, so the first such pair is let pass.
    const bool same_end = std::ranges::equal(view(last).last(tag_bytes), view(frame.body).last(tag_bytes));
    return !same_end || ++equal_ends_ == 1;
}

void TagChecker::on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) {
    if (transmission.seal || !ends_in_tag(place.device, transmission.frame))
        failures_.add("unsealed", fmt::format("device {} sent a frame without a tag {}", place.device, at_time(now)));
}

}  // namespace punctual::swarm
