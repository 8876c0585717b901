#include "punctual/mesh/old/admission/unheard_grants.hpp"

#include <algorithm>

namespace punctual::mesh::old {
namespace {

/// Longer than a shed flow is silent, and shorter than a gateway waits before it repeats a grant.
constexpr Duration longest_wait = 6s;
/// A child that has missed the acknowledgement tries again within this time.
constexpr Duration retry_time = 50ms;
/// Where nobody knows who sends next, the grants take turns of this length.
constexpr Duration turn = 25ms;
constexpr std::size_t most_waiting = 16;

}  // namespace

void UnheardGrants::add(Instant now, const ChildGrant& unheard) {
    if (waiting_.size() == most_waiting) waiting_.erase(waiting_.begin());
    waiting_.push_back({unheard, now + longest_wait});
}

void UnheardGrants::drop(FlowId flow) {
    std::erase_if(waiting_, [&](const Waiting& old) { return old.unheard.grant.flow == flow; });
}

std::optional<ChildGrant> UnheardGrants::load(Instant now, std::size_t radio, bool has_room,
                                              std::optional<Address> child) {
    if (waiting_.empty()) return std::nullopt;
    loaded_.erase(radio);
    std::erase_if(waiting_, [&](const Waiting& old) { return now > old.until; });
    const auto first = static_cast<std::size_t>(now.time_since_epoch() / turn);
    for (std::size_t step = 0; has_room && step < waiting_.size(); ++step) {
        const ChildGrant& unheard = waiting_[(first + step) % waiting_.size()].unheard;
        if (child.value_or(unheard.child) == unheard.child) return loaded_[radio] = unheard;
    }
    return std::nullopt;
}

void UnheardGrants::on_frame(Instant now, std::size_t radio, Address sender) {
    const auto told = loaded_.find(radio);
    if (told == loaded_.end() || told->second.child != sender) return;
    const auto waiting = std::ranges::find(waiting_, told->second, &Waiting::unheard);
    if (waiting != waiting_.end()) waiting->until = std::min(waiting->until, now + retry_time);
}

}  // namespace punctual::mesh::old
