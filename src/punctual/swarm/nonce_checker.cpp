#include "punctual/swarm/nonce_checker.hpp"

#include <algorithm>
#include <utility>

namespace punctual::swarm {

bool NonceChecker::ends_in_tag(std::size_t device, const Frame& frame) {
    ++host_tags_;
    if (frame.body.size() <= tag_bytes) return false;
    const FrameBody last = std::exchange(last_bodies_[device], frame.body);
    if (last.empty() || last == frame.body) return true;
    // Two tags are equal by chance once in 2^32, so the first such pair is let pass.
    const bool same_end = std::ranges::equal(view(last).last(tag_bytes), view(frame.body).last(tag_bytes));
    return !same_end || ++equal_ends_ == 1;
}

void NonceChecker::on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) {
    const bool tagged = radios_seal_ ? transmission.seal.has_value()
                                     : !transmission.seal && ends_in_tag(place.device, transmission.frame);
    if (!tagged)
        failures_.add("unsealed", fmt::format("device {} sent a frame without a tag {}", place.device, at_time(now)));
    if (!transmission.seal) return;
    const Nonce& nonce = transmission.seal->nonce;
    std::string& bytes = under_way_[{place.device, place.radio}];
    bytes.assign(nonce.begin(), nonce.end());
    if (!used_.insert(bytes).second || transmission.retries > 0) {
        failures_.add("nonce_reused",
                      fmt::format("device {} {}: {:02x}", place.device, at_time(now), fmt::join(nonce, "")));
    }
}

void NonceChecker::on_transmit_done(TrueTime /*now*/, RadioPlace place, TransmitResult& result) {
    if (result.transmissions == 0) used_.erase(under_way_[{place.device, place.radio}]);
}

}  // namespace punctual::swarm
