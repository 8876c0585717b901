#include "punctual/mesh/old/evidence/prober.hpp"

namespace punctual::mesh::old {
namespace {

HopWatch::Outcome outcome_of(const Try& ended) {
    using enum HopWatch::Outcome;
    if (!ended.went) return channel_busy;
    if (!ended.arrived) return ended.in_turns ? unanswered_in_turns : unanswered;
    return ended.at_risk ? barely_arrived : arrived;
}

}  // namespace

bool Prober::on_try(Instant now, const Try& ended) {
    HopWatch::Hop hop = ended.valve;
    const bool is_probe = under_way_ && under_way_->radio == ended.radio;
    if (is_probe) hop = std::exchange(under_way_, std::nullopt)->hop;
    if (ended.to == nullptr) return is_probe;
    // Tries that a dead gateway left unanswered, or the rush after it, say nothing of the hop that takes its place.
    if (!hop && topology_.uplinks().news().to_pass_on(now).gateway != 0) {
        watch_.forget_way_up();
        return is_probe;
    }
    if (ended.advert || ended.ack_damaged) watch_.on_tag(now, !ended.ack_damaged);
    if (is_probe) {
        watch_.on_probe(now, hop, outcome_of(ended));
    } else if (hop || ended.appointed || ended.load == Try::Load::readings) {
        watch_.on_try(now, hop, outcome_of(ended));
    }
    return is_probe;
}

bool Prober::send(Instant now, const Advert& advert) {
    const HopWatch::Hop hop = watch_.take_probe(now);
    const Ways ways = ways_of(now, hop);
    if (ways.empty()) return false;
    const Neighbour& next = *std::ranges::max(ways, {}, [&](const Way& way) {
                                 return std::pair(!way.detour, way.next->link.chance(now));
                             }).next;
    Packet packet{.advert = advert, .only_way = is_only_way(now, ways, next), .home = topology_.listening().front()};
    const Channel channel = radios_.channel_to(now, next, packet.only_way);
    under_way_ = {radios_.free_for(channel).value(), hop};
    radios_.transmit(now, under_way_->radio, channel, &next, packet);
    return true;
}

Ways Prober::ways_of(Instant now, HopWatch::Hop hop) {
    if (!hop) return topology_.uplinks().ways();
    const Downlinks::Route* route = topology_.downlinks().find(*hop);
    return route == nullptr ? Ways() : topology_.downlinks().ways(now, *route, route->came_from.value_or(broadcast));
}

}  // namespace punctual::mesh::old
