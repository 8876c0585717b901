#include "punctual/mesh/old/forward/descent.hpp"

#include <algorithm>
#include <utility>

#include "punctual/mesh/old/forward/vigil.hpp"
#include "punctual/mesh/old/frame/packing.hpp"

namespace punctual::mesh::old {
namespace {

/// When every way down has faded, or has failed this often, a command goes back up.
constexpr int dead_end_failures = 8;
constexpr int most_tries_to_stranger = 3 * dead_end_failures;
/// Just after a gateway's death, to a neighbour that does not answer.
constexpr int tries_in_a_turnover = 2;
/// A neighbour that has sent within this time is alive, so failed tries show only that it is busy.
constexpr Duration busy_memory = 100ms;
/// A relay is away for about this long after it has taken a command.
constexpr Duration relaying_time = 3ms;
/// A guess, while another of a gateway's radios sends on the way's channel.
constexpr Duration channel_in_use_wait = 1500us;
constexpr Duration worth_of_joining = 6ms;
/// With less than this for each hop and one more, a command is worth the readings of an appointment.
constexpr Duration ample_hop_time = 7ms;
/// A way that has failed on both its channels for this long is not merely busy or faded.
constexpr Duration longest_insistence = 400ms;
/// From when a radio is handed a command to its first bit.
constexpr Duration sending_lead = 1ms;
/// With less, a command can't go two hops back and find another way.
constexpr Duration time_for_long_detour = 60ms;
/// Tries that fail on such a link have most likely found the neighbour busy.
constexpr double unfading_margin_db = 10;
/// A gateway's appointments hold full frames. Whatever the hurry, it waits this long before it takes one that is
/// dispensable, and this long before it takes any.
constexpr Duration gateway_patience = 6ms;
constexpr Duration longest_gateway_patience = 14ms;
/// With room for no more tries in a cycle than this, they keep falling at the same places, where the neighbour may
/// well have appointments. Only an acknowledgement would tell of those.
constexpr int few_places = 2;

std::size_t frame_bytes(const Message& command) { return bytes_for(usual_header_bits + message_bits(command)); }

bool is_sending(Instant now, const Neighbour& next) { return next.took_from_at > now - busy_memory; }

bool answers(Instant now, const Way& way) {
    return !way.is_faded(now) && (is_sending(now, *way.next) || way.next->link.failures() < dead_end_failures);
}

/// Whether the command would have too little time left after waiting for this way.
bool is_pressed(Instant now, const Way& way, const Message& command) {
    return command.expires - now - way.wait < ample_hop_time * (way.advert.hops + 2);
}

bool is_worth_insisting(const Way& way) { return way.next->link.failing_for() < longest_insistence; }

/// The one way that is worth a try, if there is only one. Its failures would make a hopeless link look the better.
const Way* sole_way(Instant now, const Ways& ways, const Way& chosen) {
    const Way& strongest =
        *std::ranges::max_element(ways, {}, [](const Way& way) { return way.next->link.margin_db(); });
    const bool sound = strongest.next->link.margin_db() >= safe_margin_db || &strongest == &chosen;
    const bool sole = sound && !strongest.detour && is_only_way(now, ways, *strongest.next);
    return sole && is_worth_insisting(strongest) ? &strongest : nullptr;
}

/// Whether a command had better stay, if the node before has no other way either.
bool should_stay(const Ways& ways, Duration left) {
    if (ways.empty() || ways.front().visited || !is_worth_insisting(ways.front())) return false;
    return left < time_for_long_detour || ways.front().next->link.margin_db() >= unfading_margin_db;
}

Rank why_returned(Instant now, const Ways& ways) {
    if (ways.empty()) return no_way_left;
    return has_open_way(now, ways) ? all_ways_visited : all_ways_failing;
}

}  // namespace

bool has_open_way(Instant now, const Ways& ways) {
    return std::ranges::any_of(ways, [&](const Way& way) { return !way.shunned && answers(now, way); });
}

Ways Descent::ways(Instant now, FlowId flow, Address avoid) const {
    const Downlinks::Route* route = topology_.downlinks().find(flow);
    return route == nullptr ? Ways() : topology_.downlinks().ways(now, *route, avoid);
}

std::optional<Radios::Chance> Descent::chance_for(Instant now, Channel channel, const Neighbour& to, const Queued& item,
                                                  Waived waived) const {
    const Instant from = router_.plans() ? std::max(now, to.relays_until) : now;
    return radios_.chance_for(from, channel, &to, frame_bytes(item.message), true, waived);
}

Ways Descent::timed_ways(Instant now, const Queued& item, Waived waived) const {
    Ways found = ways(now, item.message.flow, item.from);
    if (!router_.plans()) return found;
    for (Way& way : found) {
        const std::optional<Radios::Chance> chance = chance_for(now, way.next->channel, *way.next, item, waived);
        way.wait = chance ? chance->opening.at - now : channel_in_use_wait;
    }
    return found;
}

Outlook Descent::outlook(Instant now, const Ways& ways) const {
    return {.now = now, .direction = Direction::down, .ways = {ways.data(), ways.size()}, .queue = queue_.items()};
}

const Way* Descent::choose(Instant now, const Queued& item, const Ways& ways) {
    return ways.empty() ? nullptr : router_.choose(outlook(now, ways), item);
}

Step Descent::send(Instant now, std::size_t place, const Advert& advert) {
    const Queued& item = queue_.items()[place];
    const FlowId flow = item.message.flow;
    const bool lesser = is_lesser(now, item.message);
    Waived waived = Waived::none;
    Ways found = timed_ways(now, item, waived);
    const bool shut_out = !lesser && is_shut_out(now, item.message, found);
    if (shut_out) found = timed_ways(now, item, waived = Waived::all);
    Neighbour* back = way_back(now, item, found, shut_out);
    const Way* way = back == nullptr ? choose(now, item, found) : nullptr;
    lesser ? void(lesser_.insert(flow)) : void(lesser_.erase(flow));
    const Way* sole = way != nullptr && !lesser ? sole_way(now, found, *way) : nullptr;
    if (sole != nullptr && router_.fits(now, *sole, item.message) && keeps_vigils(*sole->next) &&
        radios_.paused_until(Direction::down) <= now) {
        const Instant last_stretch = item.message.expires - Vigil::last_stretch;
        if (now >= last_stretch) return insist(now, place, advert, *sole);
        if (now + sole->wait > last_stretch) return {Step::Kind::held, last_stretch};
        way = sole;
    }
    const auto waive = [&](Waived more, Duration patience) {
        if (way == nullptr || lesser || way->wait <= patience || !is_pressed(now, *way, item.message)) return;
        found = timed_ways(now, item, waived = more);
        way = choose(now, item, found);
    };
    if (topology_.is_root()) waive(Waived::dispensable, gateway_patience);
    waive(Waived::all, topology_.is_root() ? longest_gateway_patience : 0us);
    // A node is deaf while it tries, and a whole cell may be calling it.
    if (way != nullptr && now < topology_.uplinks().turnover().listens_out_until() &&
        item.tries >= tries_in_a_turnover && way->next->answered_at < now - busy_memory)
        way = nullptr;
    if (way != nullptr && way->next->stranger && item.tries >= most_tries_to_stranger) way = nullptr;
    if (back == nullptr && way == nullptr) {
        queue_.give_up(place, found.empty() ? DropReason::no_route : DropReason::no_bound_fits);
        return {Step::Kind::given_up};
    }
    const Neighbour& next = back != nullptr ? *back : *way->next;
    if (const Instant rested = std::max(radios_.paused_until(Direction::down), next.link.rests_until()); rested > now)
        return {Step::Kind::held, rested};
    const bool only_way = way != nullptr && is_only_way(now, found, next);
    const Channel channel = radios_.channel_to(now, next, only_way && keeps_vigils(next));
    const std::optional<Radios::Chance> chance = chance_for(now, channel, next, item, waived);
    if (!chance) return {Step::Kind::no_radio};
    if (chance->opening.at > now) return {Step::Kind::held, chance->opening.at};

    const Rank expected = way != nullptr ? way->advert.rank : why_returned(now, ways(now, flow, next.address));
    return transmit(now, place, next, channel, *chance, waived,
                    {.advert = advert, .returned = back != nullptr, .only_way = only_way, .expected_rank = expected});
}

bool Descent::is_lesser(Instant now, const Message& command) const {
    return command.is_spare() || (ration_ != nullptr && ration_->is_lesser(now, command));
}

bool Descent::is_shut_out(Instant now, const Message& command, const Ways& ways) const {
    if (topology_.is_root() || ways.empty() || ways.front().visited) return false;
    const Neighbour& next = *ways.front().next;
    return next.link.failures() > few_places && is_sending(now, next) && is_only_way(now, ways, next) &&
           radios_.calendar().room_for(now, next, frame_bytes(command)) <= few_places;
}

bool Descent::keeps_vigils(const Neighbour& next) const {
    const auto flows = std::ranges::count_if(topology_.downlinks().routes(), [&](const Downlinks::Route& route) {
        return route.went_to == next.address && !lesser_.contains(route.flow);
    });
    return std::cmp_less_equal(flows, Vigil::most_watched);
}

/// The receiver keeps a vigil by now, so the command goes without pause, whatever either end has booked.
Step Descent::insist(Instant now, std::size_t place, const Advert& advert, const Way& way) {
    const Queued& item = queue_.items()[place];
    const Neighbour& next = *way.next;
    const bool has_failed = item.tries > 0 || next.link.failures() > 0;
    const Channel channel = has_failed && Vigil::is_second_turn(item.message.expires - now - sending_lead)
                                ? radios_.second_channel_of(next)
                                : next.channel;
    const std::optional<std::uint8_t> radio = radios_.free_for(channel);
    if (!radio) return {Step::Kind::no_radio};
    return transmit(now, place, next, channel, {*radio, {now}}, Waived::all,
                    {.advert = advert, .only_way = true, .expected_rank = way.advert.rank});
}

Step Descent::transmit(Instant now, std::size_t first, const Neighbour& to, Channel channel,
                       const Radios::Chance& chance, Waived waived, Packet packet) {
    packet.short_counter = radios_.knows_counter(now, to);
    packet.home = topology_.listening().front();
    pack(now, first, to, chance, waived, packet);
    radios_.transmit(now, chance.radio, channel, &to, packet);
    return {Step::Kind::sent};
}

/// A command that joins a frame goes at once and saves one, which is worth a dearer way.
bool Descent::would_join(Instant now, const Queued& item, const Neighbour& to, Waived waived) {
    Ways found = timed_ways(now, item, waived);
    for (Way& way : found) way.wait = way.next == &to ? 0us : way.wait + worth_of_joining;
    const Way* way = choose(now, item, found);
    return way != nullptr && way->next == &to;
}

void Descent::pack(Instant now, std::size_t first, const Neighbour& to, const Radios::Chance& chance, Waived waived,
                   Packet& packet) {
    const std::size_t most_bits = std::min(byte_bits * chance.opening.body_bytes, max_body_bits);
    const auto take = [&](Queued& item) {
        Message command = item.message;
        watch_.stamp(now, command);
        if (!add_message(packet, command, packet.messages.empty() ? max_body_bits : most_bits)) return;
        item.radio = chance.radio;
        ++item.tries;
        topology_.downlinks().on_forwarded(item.message.flow, to.address);
    };
    take(queue_.items()[first]);
    for (Queued& item : queue_.items()) {
        if (packet.returned || packet.messages.size() == most_messages) break;
        // A longer frame is likelier to fail, and slower to try again.
        const bool burdens = is_lesser(now, item.message) && !is_lesser(now, packet.messages.front());
        if (item.radio == Queued::waiting && item.message.goes_down() && !burdens && would_join(now, item, to, waived))
            take(item);
    }
}

/// Where a command goes back to, if this node is a dead end for it.
Neighbour* Descent::way_back(Instant now, const Queued& item, const Ways& ways, bool shut_out) {
    // Try once first, or a fade that is over would never be noticed.
    const bool goes_on = !ways.empty() && !ways.front().visited &&
                         (item.tries == 0 || std::ranges::any_of(ways, [&](const Way& way) {
                              return answers(now, way) || (!way.is_faded(now) && item.tries < dead_end_failures);
                          }));
    if (goes_on || topology_.is_root()) return nullptr;
    const Downlinks::Route* route = topology_.downlinks().find(item.message.flow);
    if (route != nullptr && route->came_by_only_way && (shut_out || should_stay(ways, item.message.expires - now)))
        return nullptr;
    const std::optional<Address> above = route != nullptr ? route->came_from : item.from;
    Neighbour* back = above ? topology_.neighbours().likeliest(now, *above) : nullptr;
    if (back != nullptr && back->link.signal_chance(now) >= least_signal_chance) return back;
    if (topology_.rank() == no_rank) return back;
    // The link that it came by may work one way only. Any parent is nearer to where there are other ways.
    for (const Way& way : topology_.uplinks().ways()) {
        if (back == nullptr || (!way.detour && way.next->link.chance(now) > back->link.chance(now))) back = way.next;
    }
    return back;
}

void Descent::on_try(Instant now, const Try& ended) {
    Downlinks& downlinks = topology_.downlinks();
    for (const Queued& item : queue_.items()) {
        if (item.radio != ended.radio) continue;
        if (ended.arrived) {
            const Downlinks::Route* route = downlinks.find(item.message.flow);
            const auto is_valve = [&](const Downlinks::Hop& hop) {
                return hop.next == ended.to->address && hop.advert.rank == 0;
            };
            if (route != nullptr && std::ranges::none_of(route->hops, is_valve))
                ended.to->relays_until = now + relaying_time;
        } else if (ended.to->stranger && item.tries >= dead_end_failures) {
            // No estimate of a stranger's link would notice that it is gone.
            downlinks.shun(now, item.message.flow, ended.to->address);
        }
    }
}

}  // namespace punctual::mesh::old
