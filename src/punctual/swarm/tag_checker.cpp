#include "punctual/swarm/tag_checker.hpp"

#include <algorithm>
#include <cmath>
#include <string>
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

bool TagChecker::repeats_too_many_tags(ByteView body) {
    const std::size_t hash = std::hash<std::string>{}({body.begin(), body.end()});
    const auto known = body_hashes_.try_emplace(ByteReader(body.last(tag_bytes)).take_uint(tag_bytes), hash).first;
    if (known->second == hash) return false;
    repeated_tags_.insert(known->first);
    // Chance exceeds twice its mean by ten in fewer than one run of a million.
    const double mean = std::pow(static_cast<double>(body_hashes_.size()), 2) / 2 / std::pow(256, tag_bytes);
    return static_cast<double>(repeated_tags_.size()) > 2 * mean + 10;
}

void TagChecker::on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) {
    const Frame& frame = transmission.frame;
    if (transmission.seal || !ends_in_tag(place.device, frame) || repeats_too_many_tags(view(frame.body)))
        failures_.add("unsealed", fmt::format("device {} sent a frame without a tag {}", place.device, at_time(now)));
}

}  // namespace punctual::swarm
