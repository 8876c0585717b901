#include "punctual/mesh/old/admission/grant_carrier.hpp"

#include <algorithm>

namespace punctual::mesh::old {
namespace {

/// Between frames. It keeps grants to a few percent of a radio's time, and lets them gather.
constexpr Duration frame_gap = 60ms;
constexpr Duration retry_gap = 30ms;
/// For a frame of several grants. Acknowledgements take over then, and at once for a lone one: they have room for one.
constexpr int most_tries = 3;
/// A gateway repeats no grant so soon.
constexpr Duration passing_memory = 1s;
constexpr std::size_t most_passed = 64;

}  // namespace

void GrantCarrier::on_message(FlowId flow, Child from) {
    const auto place = std::ranges::lower_bound(ways_back_, flow, {}, &WayBack::flow);
    if (place != ways_back_.end() && place->flow == flow) {
        place->child = from;
        return;
    }
    ways_back_.insert(place, {flow, from});
    if (ways_back_.size() > capacity_)
        ways_back_.erase(ways_back_.begin() + static_cast<std::ptrdiff_t>(next_evicted_++ % capacity_));
}

void GrantCarrier::carry(Instant now, const Grant& grant) {
    const auto way = std::ranges::lower_bound(ways_back_, grant.flow, {}, &WayBack::flow);
    if (way == ways_back_.end() || way->flow != grant.flow) return;
    unheard_.drop(grant.flow);
    if (waiting_.empty()) due_ = std::max(due_, now + random_.between(0ms, frame_gap));
    std::erase_if(waiting_, [&](const Waiting& old) { return old.grant.flow == grant.flow; });
    if (waiting_.size() == capacity_) waiting_.erase(waiting_.begin());
    waiting_.push_back({grant, way->child});
}

void GrantCarrier::pass_on(Instant now, const Grant& grant) {
    std::erase_if(passed_, [&](const Passed& old) {
        return old.at < now - passing_memory || (old.grant.flow == grant.flow && old.grant != grant);
    });
    if (std::ranges::count(passed_, grant, &Passed::grant) > 0) return;
    if (passed_.size() == most_passed) passed_.erase(passed_.begin());
    passed_.push_back({grant, now});
    carry(now, grant);
}

GrantCarrier::Child GrantCarrier::fill(Packet& packet) {
    const Child child = waiting_.front().child;
    for (Waiting& waiting : waiting_) {
        waiting.in_flight = waiting.child == child && packet.grants.size() < most_grants;
        if (waiting.in_flight) packet.grants.push_back(waiting.grant);
    }
    in_flight_ = true;
    return child;
}

void GrantCarrier::on_try(Instant now, bool arrived) {
    in_flight_ = false;
    const bool lone = std::ranges::count_if(waiting_, &Waiting::in_flight) <= 1;
    const bool over = arrived || lone || ++tries_ == most_tries;
    due_ = now + (over ? frame_gap : random_.between(retry_gap / 2, retry_gap));
    if (!over) return;
    tries_ = 0;
    for (const Waiting& waiting : waiting_) {
        if (waiting.in_flight && !arrived) unheard_.add(now, {waiting.child.address, waiting.grant});
    }
    std::erase_if(waiting_, [](const Waiting& waiting) { return waiting.in_flight; });
}

}  // namespace punctual::mesh::old
