#include "punctual/mesh/forwarder.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::mesh {
namespace {

/// A gateway's queue and memory of messages, against a device's.
constexpr std::size_t root_scale = 16;
constexpr std::size_t seen_messages = 256;
/// Below this chance of a signal, a failed try counts less and less as a sign of load.
constexpr double load_signal_chance = 0.33;
/// When every way down has faded, or has failed this often, a command goes back up.
constexpr int dead_end_failures = 8;
/// Two turns and a bare acknowledgement.
constexpr Duration acknowledging_time = 736us;
/// A neighbour that has sent within this time is alive, so failed tries show only that it is busy.
constexpr Duration busy_memory = 100ms;
constexpr int most_tries_to_stranger = 3 * dead_end_failures;

Direction direction_of(const Message& message) { return message.goes_down() ? Direction::down : Direction::up; }

bool answers(Instant now, const Way& way) {
    const bool only_busy = way.next->took_from_at > now - busy_memory;
    return !way.is_faded(now) && (only_busy || way.next->link.failures() < dead_end_failures);
}

Rank why_returned(Instant now, const Ways& ways) {
    if (ways.empty()) return no_way_left;
    return has_open_way(now, ways) ? all_ways_visited : all_ways_failing;
}

}  // namespace

bool has_open_way(Instant now, const Ways& ways) {
    return std::ranges::any_of(ways, [&](const Way& way) { return !way.shunned && answers(now, way); });
}

Forwarder::Forwarder(const StationConfig& config, Topology& topology, Radios& radios, HopWatch& watch, DropSink& drops,
                     Deliver deliver)
    : topology_(topology),
      radios_(radios),
      watch_(watch),
      drops_(drops),
      deliver_(std::move(deliver)),
      router_(make_router(config.router)),
      queue_(config.hardware.queue_messages * (topology.is_root() ? root_scale : 1), drops,
             [&watch](const Message& lost) { watch.on_loss(lost); }),
      seen_(seen_messages * (topology.is_root() ? root_scale : 1)) {}

void Forwarder::submit(Instant now, const Message& message) {
    seen_.add(now, message);
    if (message.goes_down()) {
        const bool others_work = has_open_way(now, ways_for(now, Direction::down, message.flow));
        topology_.downlinks().on_own_command(now, message.flow, others_work);
    }
    enqueue(now, message, broadcast);
}

void Forwarder::take_in(Instant now, const Reception& reception, const Packet& packet) {
    const Address sender = reception.frame.source;
    if (packet.asks_again) {
        for (const Queued& item : just_sent_.take(now, sender))
            queue_.push(item.arrived, item.message, item.turn, item.from);
    }
    if (!packet.messages.empty() && !packet.expected_rank)
        router_->on_received(now, now - reception.started_at + acknowledging_time);
    for (const Message& message : packet.messages) {
        const Downlinks::Route* route = message.goes_down() ? topology_.downlinks().find(message.flow) : nullptr;
        if (is_copy(now, message, sender, packet)) {
            drops_.on_drop(message.flow, DropReason::duplicate);
        } else if (message.goes_down() ? route != nullptr && route->own : topology_.is_root()) {
            if (message.goes_down()) router_->on_delivered(now, message);
            deliver_(now, watch_.on_delivery(now, message));
        } else {
            // A returned command that finds no route here must go further up, and not back into its dead end.
            enqueue(now, message, packet.returned && route == nullptr ? broadcast : sender);
        }
    }
}

bool Forwarder::is_copy(Instant now, const Message& message, Address sender, const Packet& packet) {
    const bool seen = !seen_.add(now, message);
    if (seen && queue_.holds(message)) return true;
    if (message.goes_down()) return !topology_.downlinks().on_command(now, message.flow, sender, packet, seen);
    // Receipts are few and a lost one is a miss, so a relay takes no risk with one that may have gone round a circle.
    if (message.kind == Kind::receipt && !topology_.is_root()) return false;
    // One that comes from no further out has been here before only if it is going round a fade.
    return seen && (topology_.is_root() || packet.advert.rank > topology_.rank());
}

void Forwarder::enqueue(Instant now, const Message& message, Address from) {
    queue_.push(now, message, router_->turn(now, message), from);
    router_->on_arrival(now, message, from == broadcast);
    if (message.goes_down() && !topology_.is_root()) radios_.make_way_for_command();
}

bool Forwarder::send(Instant now, const Advert& advert) {
    held_until_ = never;
    bool holds_readings = false;
    for (std::size_t place = 0; place < queue_.size(); ++place) {
        const Queued& item = queue_.items()[place];
        const Direction direction = direction_of(item.message);
        const bool up = direction == Direction::up;
        if (item.radio != Queued::waiting || (up && (topology_.rank() == no_rank || holds_readings))) continue;
        const Ways ways = ways_for(now, direction, item.message.flow, item.from);
        if (up) {
            const Instant rested = std::max(rests_until_, radios_.paused_until(direction));
            const Instant release = rested > now ? rested : router_->hold_until(outlook(now, direction, ways));
            if (release > now) {
                held_until_ = std::min(held_until_, release);
                holds_readings = true;
                continue;
            }
        }
        Neighbour* back = up ? nullptr : way_back(now, item, ways);
        const Way* way = back == nullptr ? choose(now, item, ways) : nullptr;
        if (way != nullptr && way->next->stranger && item.tries >= most_tries_to_stranger) way = nullptr;
        if (back == nullptr && way == nullptr) {
            queue_.give_up(place--, ways.empty() ? DropReason::no_route : DropReason::no_bound_fits);
            continue;
        }
        const Neighbour& next = back != nullptr ? *back : *way->next;
        if (const Instant rested = std::max(radios_.paused_until(direction), next.link.rests_until());
            !up && rested > now) {
            held_until_ = std::min(held_until_, rested);
            continue;
        }
        const bool only_way = way != nullptr && is_only_way(now, ways, next);
        const Channel channel = radios_.channel_to(now, next, only_way);
        const std::optional<std::uint8_t> radio = radios_.free_for(channel);
        if (!radio) continue;
        Packet packet{.advert = advert,
                      .returned = back != nullptr,
                      .short_counter = radios_.knows_counter(now, next),
                      .home = topology_.listening().front()};
        packet.only_way = only_way;
        if (!up) {
            packet.expected_rank = way != nullptr
                                       ? way->advert.rank
                                       : why_returned(now, ways_for(now, direction, item.message.flow, next.address));
            topology_.downlinks().on_forwarded(item.message.flow, next.address);
        }
        pack(now, next, place, *radio, packet);
        radios_.transmit(now, *radio, channel, &next, packet);
        return true;
    }
    return false;
}

/// Packs the message at `first`, and as many after it as fit and can go the same way.
void Forwarder::pack(Instant now, const Neighbour& to, std::size_t first, std::uint8_t radio, Packet& packet) {
    const Direction direction = direction_of(queue_.items()[first].message);
    std::size_t room = max_body_bits - encoded_bits(packet);
    for (Queued& item : queue_.items().subspan(first)) {
        if (item.radio != Queued::waiting || direction_of(item.message) != direction) continue;
        Message message = item.message;
        watch_.stamp(now, message);
        const std::size_t size = encoded_bits(message, packet.messages.empty() ? nullptr : &packet.messages.back());
        if (size > room) continue;
        if (direction == Direction::down && !packet.messages.empty()) {
            const Ways ways = ways_for(now, direction, item.message.flow, item.from);
            const Way* way = choose(now, item, ways);
            if (way == nullptr || way->next != &to) continue;
        }
        room -= size;
        item.radio = radio;
        ++item.tries;
        packet.messages.push_back(message);
        if (packet.messages.size() == most_messages || packet.returned) break;
    }
    // The way up rides on every frame that has room for it, if its receiver could use it.
    packet.has_advert =
        direction == Direction::up && room >= advert_bits && to.advert.rank + rank_per_hop / 2 > packet.advert.rank;
}

/// Where a command goes back to, if this node is a dead end for it.
Neighbour* Forwarder::way_back(Instant now, const Queued& item, const Ways& ways) {
    // Try once first, or a fade that is over would never be noticed.
    const bool goes_on = !ways.empty() && !ways.front().visited &&
                         (item.tries == 0 || std::ranges::any_of(ways, [&](const Way& way) {
                              return answers(now, way) || (!way.is_faded(now) && item.tries < dead_end_failures);
                          }));
    if (goes_on || topology_.is_root()) return nullptr;
    const Downlinks::Route* route = topology_.downlinks().find(item.message.flow);
    const std::optional<Address> above = route != nullptr ? route->came_from : item.from;
    Neighbour* back = above ? topology_.neighbours().likeliest(now, *above) : nullptr;
    if (back != nullptr && back->link.signal_chance(now) >= least_signal_chance) return back;
    // The link that it came by may work one way only. Any parent is nearer to where there are other ways.
    for (const Way& way : ways_for(now, Direction::up, item.message.flow)) {
        if (back == nullptr || (!way.detour && way.next->link.chance(now) > back->link.chance(now))) back = way.next;
    }
    return back;
}

void Forwarder::on_try(Instant now, const Try& ended) {
    const bool up = ended.load == Try::Load::readings;
    if (ended.rest > 0us) rests_until_ = now + ended.rest;
    if (!up && ended.load != Try::Load::commands) return;
    if (up && ended.went) router_->on_sent(now, ended.took);
    if (ended.to == nullptr) return queue_.finish(ended.radio, false);
    if (!ended.arrived) {
        // No estimate of a stranger's link would notice that it is gone.
        for (const Queued& item : queue_.items()) {
            if (ended.to->stranger && item.radio == ended.radio && item.tries >= dead_end_failures)
                topology_.downlinks().shun(now, item.message.flow, ended.to->address);
        }
        const double blame = std::min(1.0, ended.to->link.signal_chance(now) / load_signal_chance);
        if (!ended.on_second && !ended.in_turns) router_->on_wasted(now, scaled(ended.took + ended.rest, blame));
        return queue_.finish(ended.radio, false);
    }
    const Rank rank = ended.advert.value_or(ended.to->advert).rank;
    if (up && rank >= topology_.rank()) {
        // Messages that have gone no nearer may come this way again, and must not be taken for copies.
        for (const Queued& item : queue_.items()) {
            if (item.radio == ended.radio) seen_.forget(item.message);
        }
    }
    // A neighbour without a route has the messages all the same, but may hold them until they expire.
    const bool stranded = up && ended.advert && rank == no_rank;
    for (const Queued& item : queue_.items()) {
        if (item.radio == ended.radio && !stranded && !ended.refused) just_sent_.add(now, ended.to->address, item);
    }
    const std::size_t before = queue_.size();
    queue_.finish(ended.radio, !stranded && !ended.refused);
    if (up && queue_.size() < before) router_->on_forwarded(before - queue_.size());
}

Ways Forwarder::ways_for(Instant now, Direction direction, FlowId flow, Address avoid) {
    if (direction == Direction::up) return topology_.rank() == no_rank ? Ways() : topology_.uplinks().ways();
    const Downlinks::Route* route = topology_.downlinks().find(flow);
    return route == nullptr ? Ways() : topology_.downlinks().ways(now, *route, avoid);
}

Outlook Forwarder::outlook(Instant now, Direction direction, const Ways& ways) {
    return {.now = now,
            .direction = direction,
            .ways = {ways.data(), ways.size()},
            .queue = queue_.items(),
            .is_valve = topology_.downlinks().has_own()};
}

const Way* Forwarder::choose(Instant now, const Queued& item, const Ways& ways) {
    return ways.empty() ? nullptr : router_->choose(outlook(now, direction_of(item.message), ways), item);
}

Advert Forwarder::summarise(Instant now, Direction direction, const Ways& ways) {
    if (ways.empty()) return {};
    router_->on_late(queue_.take_late_readings());
    Outlook seen = outlook(now, direction, ways);
    seen.gateway_died = !topology_.uplinks().news().gone(now).empty();
    return {.rank = static_cast<Rank>(std::min(std::round(rank_through(ways.front())), no_rank - 1.0)),
            .hops = std::min<std::uint8_t>(ways.front().advert.hops + 1, max_hops),
            .state = router_->summarise(seen)};
}

std::optional<PathReport> Forwarder::assess(Instant now, const FlowSpec& flow, std::optional<Offered> offered) {
    const Ways ways = ways_for(now, flow.direction, flow.id);
    if (ways.empty()) return std::nullopt;
    Outlook seen = outlook(now, flow.direction, ways);
    seen.offered = offered;
    PathReport report = router_->assess(seen, flow);
    report.hops = ways.front().advert.hops + 1;
    report.via = ways.front().next->address;
    return report;
}

}  // namespace punctual::mesh
