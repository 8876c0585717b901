#include "punctual/mesh/old/backbone/shares.hpp"

#include "punctual/mesh/old/backbone/costs.hpp"

namespace punctual::mesh::old {
namespace {

/// A link with no appointment contends, which is as good as this share of one.
constexpr double contending_room = 0.25;
/// Giving one back and booking another costs tries, so one that is held counts for more.
constexpr double holding_weight = 1.2;
/// All that the children bring must go on, whatever has been measured so far.
constexpr double least_own_load = 0.3;

}  // namespace

Shares::Shares(std::optional<Claim> own, const Demands& demands, std::size_t radio, const Bookings& bookings,
               Address asker)
    : links_{{.claim = own ? Claim{std::max(own->load, least_own_load), own->held} : Claim{}}} {
    for (const Demands::Child& child : demands.children()) {
        if (child.radio != radio) continue;
        const int held = bookings.count(child.address);
        // A light child asks only if it is stranded. By its load, it would get nothing even from an idle relay.
        const double load = std::max<double>(child.demand.planned, least_appointed_load());
        if (held > 0 || child.address == asker || child.demand.planned >= least_appointed_load())
            links_.push_back({child.address, {slots_filled(load, !own), held}});
    }
    const auto need = [](const Link& link) {
        return link.claim.load / std::max<double>(link.share, contending_room) *
               (link.share < link.claim.held ? holding_weight : 1);
    };
    // A full gateway can't be reached by contention, so a relay that lost its last would cut its whole subtree off.
    int given = 0;
    for (Link& link : links_) {
        link.share = !own && link.claim.held > 0 ? 1 : 0;
        given += link.share;
    }
    for (; given < slots_per_cycle - 1; ++given) ++std::ranges::max_element(links_, {}, need)->share;
}

int Shares::of(Address child) const {
    const auto link = std::ranges::find(links_, child, &Link::child);
    // One that has told no demand gets what nobody else claims.
    return link != links_.end() ? link->share : static_cast<int>(links_.size() == 1);
}

void Shares::enforce(Bookings& bookings, int lead) const {
    for (const Link& link : std::span(links_).subspan(1)) bookings.allow(link.child, link.claim.load, link.share, lead);
}

}  // namespace punctual::mesh::old
