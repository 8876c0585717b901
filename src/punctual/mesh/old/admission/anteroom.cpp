#include "punctual/mesh/old/admission/anteroom.hpp"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <utility>

namespace punctual::mesh::old {
namespace {

/// An ample ration has room for a usual command every 10 ms.
constexpr Duration asking_gap = 5ms;

}  // namespace

void Anteroom::add(Instant now, const Message& command, Address from) {
    Guest guest{command, from, now + (command.expires - now) / 2};
    // A valve takes no command that is older than its last.
    for (const Guest& other : guests_) {
        if (other.command.flow == command.flow) guest.leaves_by = std::max(guest.leaves_by, other.leaves_by);
    }
    if (guests_.empty()) due_ = now + asking_gap;
    guests_.insert(std::ranges::upper_bound(guests_, guest.leaves_by, {}, &Guest::leaves_by), guest);
    if (guests_.size() <= capacity_) return;
    const auto least = std::ranges::max_element(
        guests_, {}, [](const Guest& some) { return std::pair(some.command.priority, some.leaves_by); });
    drops_.on_drop(least->command.flow, DropReason::shed);
    guests_.erase(least);
}

bool Anteroom::holds(FlowId flow) const {
    return std::ranges::any_of(guests_, [&](const Guest& guest) { return guest.command.flow == flow; });
}

void Anteroom::release(Instant now, const std::function<bool(const Guest&)>& takes) {
    if (now < due()) return;
    due_ = now + asking_gap;
    boost::container::flat_set<FlowId> refused;
    for (auto guest = guests_.begin(); guest != guests_.end();) {
        const FlowId flow = guest->command.flow;
        if (now > guest->leaves_by) {
            drops_.on_drop(flow, DropReason::shed);
        } else if (refused.contains(flow) || !takes(*guest)) {
            refused.insert(flow);
            ++guest;
            continue;
        }
        guest = guests_.erase(guest);
    }
}

}  // namespace punctual::mesh::old
