#include "punctual/mesh/forwarder.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/mesh/frame/packing.hpp"
#include "punctual/mesh/knob.hpp"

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
/// With the seal and a whole counter.
constexpr std::size_t header_bits = 96;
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
    if (backbone_ != nullptr) {
        const Neighbour* parent = backbone_->parent();
        const bool mergeable = parent != nullptr && merging_.allows(now, parent->address, message);
        message.goes_down() ? backbone_->on_command(now) : backbone_->on_message(now, message, mergeable);
    }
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
        Ways ways = ways_for(now, direction, item.message.flow, item.from);
        if (up) {
            const Instant rested = std::max(rests_until_, radios_.paused_until(direction));
            const Instant release = rested > now ? rested : router_->hold_until(outlook(now, direction, ways));
            if (release > now) {
                held_until_ = std::min(held_until_, release);
                holds_readings = true;
                continue;
            }
            released_at_ = std::min(released_at_, now);
        }
        const std::size_t least_bytes = bytes_for(header_bits + (up ? std::max(encoded_bits(item.message), std::min<std::size_t>(bits_going_up(), KNOB(LEASTB, 230))) : encoded_bits(item.message)));
        if (radios_.calendar().clock().name() != 0) {
            for (Way& way : ways) {
                if (const auto chance = radios_.chance_for(now, way.next->channel, way.next, least_bytes, !up)) way.wait = chance->opening.at - now;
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
        const std::optional<Radios::Chance> chance = radios_.chance_for(now, channel, &next, least_bytes, !up);
        if (!chance) continue;
        if (chance->opening.at > now) {
            held_until_ = std::min(held_until_, chance->opening.at);
            holds_readings |= up;
            continue;
        }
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
        if (up && backbone_ != nullptr) backbone_->fill(now, next, false, false, packet);
        const std::size_t first_bytes = bytes_for(encoded_bits(packet) + encoded_bits(item.message) + 28);
        pack(now, next, place, chance->radio, std::max(chance->opening.body_bytes, first_bytes), packet);
        radios_.transmit(now, chance->radio, channel, &next, packet);
        return true;
    }
    return false;
}

bool Forwarder::has_readings() {
    return std::ranges::any_of(queue_.items(), [](const Queued& item) { return !item.message.goes_down(); });
}

std::size_t Forwarder::bits_going_up() {
    std::size_t bits = 0;
    for (const Queued& item : queue_.items()) bits += item.message.goes_down() ? 0 : encoded_bits(item.message, &item.message);
    return bits;
}

void Forwarder::depart(Instant now, const Advert& advert, const Backbone::Departure& departure) {
    const Duration least = from_ms(KNOB(HOPELESS, 0.504) * delay_of(*departure.to).mean + 2);
    for (std::size_t place = 0; place < queue_.size();) {
        const Message& message = queue_.items()[place].message;
        const bool hopeless = !message.goes_down() && (message.has_deadline() || message.is_spare()) && message.expires - now < least;
        hopeless ? queue_.give_up(place, DropReason::no_bound_fits) : void(++place);
    }
    Packet packet{.advert = advert, .short_counter = radios_.knows_counter(now, *departure.to), .home = topology_.listening().front()};
    backbone_->fill(now, *departure.to, true, bits_going_up() + header_bits > byte_bits * departure.body_bytes, packet);
    if (!KNOB(NOBOUND, 0)) {
        const Moments beyond = backbone_->place(now).beyond;
        queue_.put_last([&](const Message& message) { return message.has_deadline() && !message.goes_down() && to_ms(message.expires - now) < KNOB(FITM, 0.892) * beyond.mean + 3; });
    }
    const auto first = std::ranges::find_if(queue_.items(), [](const Queued& item) { return !item.message.goes_down(); });
    if (first != queue_.items().end()) pack(now, *departure.to, first - queue_.items().begin(), 0, departure.body_bytes, packet);
    radios_.transmit(now, 0, departure.appointed.channel, departure.to, packet, departure.appointed);
}

/// Packs the message at `first`, and as many after it as fit and can go the same way.
void Forwarder::pack(Instant now, const Neighbour& to, std::size_t first, std::uint8_t radio, std::size_t body_bytes, Packet& packet) {
    const Direction direction = direction_of(queue_.items()[first].message);
    const std::size_t body_bits = std::min(byte_bits * body_bytes, max_body_bits);
    packet.last_hop = direction == Direction::up && to.advert.rank == 0;
    for (Queued& item : queue_.items().subspan(first)) {
        if (item.radio != Queued::waiting || direction_of(item.message) != direction) continue;
        Message message = item.message;
        watch_.stamp(now, message);
        message.merged = packet.last_hop && merging_.allows(now, to.address, message);
        if (direction == Direction::down && !packet.messages.empty()) {
            const Ways ways = ways_for(now, direction, item.message.flow, item.from);
            const Way* way = choose(now, item, ways);
            if (way == nullptr || way->next != &to) continue;
        }
        if (!add_message(packet, message, body_bits)) continue;
        item.radio = radio;
        ++item.tries;
        if (packet.messages.size() == most_messages || packet.returned) break;
    }
    part_tags_if_room(packet, body_bits);
    // The way up rides on every frame that has room for it, if its receiver could use it.
    packet.has_advert = direction == Direction::up && to.advert.rank + rank_per_hop / 2 > packet.advert.rank &&
                        encoded_bits(packet) + advert_bits <= body_bits;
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
    if (up && ended.went && !ended.appointed && radios_.calendar().page(0).sends != 0) spilt_until_ = std::max(spilt_until_, now) + from_ms(KNOB(SPGAP, 76.7));
    if (up && ended.went) router_->on_sent(now, ended.took);
    if (ended.to == nullptr) return queue_.finish(ended.radio, false);
    if (!ended.arrived) {
        // No estimate of a stranger's link would notice that it is gone.
        for (const Queued& item : queue_.items()) {
            if (ended.to->stranger && item.radio == ended.radio && item.tries >= dead_end_failures)
                topology_.downlinks().shun(now, item.message.flow, ended.to->address);
        }
        const double blame = std::min(1.0, ended.to->link.signal_chance(now) / load_signal_chance);
        if (!ended.on_second && !ended.appointed) router_->on_wasted(now, scaled(ended.took + ended.rest, blame));
        return queue_.finish(ended.radio, false);
    }
    if (up && backbone_ != nullptr) {
        const bool appointed = radios_.calendar().page(0).sends != 0;
        for (const Queued& item : queue_.items()) {
            if (item.radio == ended.radio && (item.message.has_deadline() || !appointed)) backbone_->on_hop(now - (appointed ? std::min(radios_.calendar().departure_after(item.arrived + 400us), now - ended.took) : std::max(item.arrived, std::min(released_at_, now - ended.took))));
        }
        released_at_ = never;
    }
    for (const Queued& item : queue_.items()) {
        if (item.radio == ended.radio && ended.to->advert.rank == 0) merging_.on_taken(now, ended.to->address, item.message);
    }
    if (ended.objection) merging_.on_objection(now, *ended.objection);
    const Rank rank = ended.advert.value_or(ended.to->advert).rank;
    if (up && rank >= topology_.rank()) {
        // Messages that have gone no nearer may come this way again, and must not be taken for copies.
        for (const Queued& item : queue_.items()) {
            if (item.radio == ended.radio) seen_.forget(item.message);
        }
    }
    // A neighbour without a route has the messages all the same, but may hold them until they expire.
    const bool stranded = up && ended.advert && rank == no_rank;
    // A gateway that asks for single tags may have had to drop this frame too.
    const bool spoilt = ended.objection && !ended.objection->flow;
    queue_.finish(ended.radio, !stranded && !ended.refused && !spoilt);
}

Ways Forwarder::ways_for(Instant now, Direction direction, FlowId flow, Address avoid) {
    if (direction == Direction::up) {
        if (topology_.rank() == no_rank) return {};
        Ways ways = topology_.uplinks().ways();
        if (Neighbour* parent = backbone_ != nullptr ? backbone_->parent() : nullptr) {
            const auto listed = std::ranges::find(ways, parent, &Way::next);
            if (listed != ways.end() || ways.size() == ways.capacity()) ways.erase(std::min(listed, ways.end() - 1));
            ways.insert(ways.begin(), {.next = parent, .advert = parent->advert});
        }
        return ways;
    }
    const Downlinks::Route* route = topology_.downlinks().find(flow);
    return route == nullptr ? Ways() : topology_.downlinks().ways(now, *route, avoid);
}

Outlook Forwarder::outlook(Instant now, Direction direction, const Ways& ways) {
    return {.now = now,
            .direction = direction,
            .ways = {ways.data(), ways.size()},
            .queue = queue_.items(),
            .is_valve = topology_.downlinks().has_own(),
 .place = backbone_ != nullptr ? backbone_->place(now) : BackbonePlace(),
 .may_spill_at = spilt_until_ - from_ms(KNOB(SPGAP, 76.7) * KNOB(SPBURST, 3))};
}

const Way* Forwarder::choose(Instant now, const Queued& item, const Ways& ways) {
    return ways.empty() ? nullptr : router_->choose(outlook(now, direction_of(item.message), ways), item);
}

Advert Forwarder::summarise(Instant now, Direction direction, const Ways& ways) {
    if (ways.empty()) return {};
    const std::size_t late = queue_.take_late_readings();
    if (backbone_) backbone_->lates += late;  // DBG
    router_->on_late(late);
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
    if (backbone_ != nullptr && flow.direction == Direction::up)
        backbone_->on_own_flow(now, flow, report.verdict == Verdict::shed ? std::nullopt : std::optional(offered ? offered->pace : flow.period));
    report.hops = ways.front().advert.hops + 1;
    report.via = ways.front().next->address;
    return report;
}

}  // namespace punctual::mesh
