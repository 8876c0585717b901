#include "punctual/mesh/old/forwarder.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/mesh/old/frame/packing.hpp"

namespace punctual::mesh::old {
namespace {

/// A gateway's queue and memory of messages, against a device's.
constexpr std::size_t root_scale = 16;
constexpr std::size_t seen_messages = 256;
constexpr std::size_t waiting_commands = 16;
/// Below this chance of a signal, a failed try counts less and less as a sign of load.
constexpr double load_signal_chance = 0.33;
/// Two turns and a bare acknowledgement.
constexpr Duration acknowledging_time = 736us;
constexpr Duration ordering_time = 400us;
/// An opening must hold this many bits of messages, if so many wait.
constexpr std::size_t least_opening_bits = 250;
/// At a departure, a message with under this share of the mean ahead, the wait at the parent included, goes last.
constexpr double unfit_share = 0.76;
/// A frame may survey a channel if its messages would still have this much to spare after failing.
constexpr Duration waiting_margin = 45ms;

}  // namespace

Forwarder::Forwarder(const StationConfig& config, Router& router, Topology& topology, Radios& radios, HopWatch& watch,
                     DropSink& drops, Deliver deliver)
    : topology_(topology),
      radios_(radios),
      watch_(watch),
      drops_(drops),
      deliver_(std::move(deliver)),
      router_(&router),
      ration_(router.ration()),
      queue_(config.hardware.queue_messages * (topology.is_root() ? root_scale : 1), drops,
             [&watch](const Message& lost) { watch.on_loss(lost); }),
      anteroom_(waiting_commands * (topology.is_root() ? root_scale : 1), drops),
      seen_(seen_messages * (topology.is_root() ? root_scale : 1)),
      descent_(topology, radios, watch, *router_, queue_) {}

void Forwarder::submit(Instant now, const Message& message) {
    seen_.add(now, message);
    if (message.goes_down()) {
        const bool others_work = has_open_way(now, ways_for(now, Direction::down, message.flow));
        topology_.downlinks().on_own_command(now, message.flow, others_work);
    }
    enqueue(now, message, broadcast);
}

bool Forwarder::admits_own(Instant now, const Message& message) {
    if (ration_ == nullptr) return true;
    const Ways ways = ways_up(now);
    const bool has_relay = !ways.empty() && ways.front().advert.rank != 0;
    if ((!has_relay && !is_lesser(now, message)) || ration_->admits_given_up(now, message)) return true;
    drops_.on_drop(message.flow, DropReason::shed);
    return false;
}

void Forwarder::on_promise(Instant now, FlowId flow, std::uint8_t priority) {
    if (ration_ != nullptr) ration_->on_promise(now, flow, priority);
}

/// A gateway takes a reading's branch from its `sender`.
void Forwarder::note_strain(Instant now, const Message& message, Instant arrived, Address sender) {
    if (ration_ == nullptr || !Ration::is_strained(now, message, arrived)) return;
    ration_->on_strain(now, message, topology_.is_root() && !message.goes_down() ? sender : branch_of(now, message));
}

bool Forwarder::is_lesser(Instant now, const Message& message) const {
    return ration_ != nullptr && ration_->is_lesser(now, message);
}

Address Forwarder::branch_of(Instant now, const Message& message) {
    if (!topology_.is_root()) return broadcast;
    const Ways ways = ways_for(now, Direction::down, message.flow);
    return ways.empty() ? broadcast : ways.front().next->address;
}

void Forwarder::drop_unaffordable(Instant now, std::uint8_t radio) {
    queue_.drop_if(DropReason::shed, [&](const Queued& item) {
        return item.radio == radio && is_lesser(now, item.message) &&
               !ration_->admits_retry(now, item.message, branch_of(now, item.message));
    });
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
        note_strain(now, message, now, sender);
        if (message.goes_down() && !packet.returned && !descent_.is_lesser(now, message))
            vigil_.on_command(now, message, packet.only_way, packet.lag);
        if (is_copy(now, message, sender, packet)) {
            drops_.on_drop(message.flow, DropReason::duplicate);
        } else if (message.goes_down() ? route != nullptr && route->own : topology_.is_root()) {
            if (message.goes_down()) router_->on_delivered(now, message);
            if (message.kind == Kind::command) on_promise(now, message.flow, message.priority);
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
    if (message.has_deadline()) on_promise(now, message.flow, message.priority);
    const bool lesser = is_lesser(now, message);
    const bool may_wait = message.kind == Kind::command;
    if (may_wait && anteroom_.holds(message.flow)) {
        if (lesser) ration_->on_offer(now, message, branch_of(now, message));
        return anteroom_.add(now, message, from);
    }
    if (!lesser || ration_->admits(now, message, branch_of(now, message))) return push(now, message, from);
    may_wait ? anteroom_.add(now, message, from) : drops_.on_drop(message.flow, DropReason::shed);
}

void Forwarder::admit_waiting(Instant now) {
    anteroom_.release(now, [&](const Anteroom::Guest& guest) {
        const Message& command = guest.command;
        if (is_lesser(now, command) && !ration_->admits_waiting(now, command, branch_of(now, command))) return false;
        push(now, command, guest.from);
        return true;
    });
}

void Forwarder::push(Instant now, const Message& message, Address from) {
    queue_.push(now, message, router_->turn(now, message), from, router_->yields(message));
    router_->on_arrival(now, message, from == broadcast);
    if (backbone_ != nullptr) {
        const Neighbour* parent = backbone_->parent();
        const bool mergeable = parent != nullptr && merging_.allows(now, parent->address, message);
        if (message.goes_down()) {
            backbone_->on_command(now);
        } else if (!message.is_spare() || !router_->must_listen(now)) {
            backbone_->on_message(now, message, mergeable);
        }
    }
    if (message.goes_down() && !is_lesser(now, message) && !topology_.is_root()) radios_.make_way_for_command();
}

void Forwarder::expire(Instant now) {
    for (const Queued& item : queue_.items()) note_strain(now, item.message, item.arrived, item.from);
    queue_.expire(now);
}

bool Forwarder::send(Instant now, const Advert& advert) {
    admit_waiting(now);
    held_until_ = never;
    bool holds_readings = topology_.rank() == no_rank || yields(now);
    for (std::size_t place = 0; place < queue_.size(); ++place) {
        const Queued& item = queue_.items()[place];
        const bool down = item.message.goes_down();
        if (item.radio != Queued::waiting || (!down && holds_readings)) continue;
        const Step step = down ? descent_.send(now, place, advert) : send_up(now, place, advert);
        if (step.kind == Step::Kind::sent) return true;
        if (step.kind == Step::Kind::given_up) --place;
        holds_readings |= !down && step.kind == Step::Kind::held;
        held_until_ = std::min(held_until_, step.until);
    }
    return false;
}

Step Forwarder::send_up(Instant now, std::size_t place, const Advert& advert) {
    const Queued& item = queue_.items()[place];
    Ways ways = ways_up(now);
    const Instant rested = std::max(rests_until_, radios_.paused_until(Direction::up));
    const Instant release = rested > now ? rested : router_->hold_until(outlook(now, Direction::up, ways));
    if (release > now) return {Step::Kind::held, release};
    released_at_ = std::min(released_at_, now);
    const std::size_t least_bytes =
        bytes_for(usual_header_bits +
                  std::max(message_bits(item.message), std::min<std::size_t>(bits_going_up(), least_opening_bits)));
    if (radios_.calendar().clock().name() != 0) {
        for (Way& way : ways) {
            if (const auto chance = radios_.chance_for(now, way.next->channel, way.next, least_bytes))
                way.wait = chance->opening.at - now;
        }
    }
    const Way* way = ways.empty() ? nullptr : router_->choose(outlook(now, Direction::up, ways), item);
    if (way == nullptr) {
        queue_.give_up(place, ways.empty() ? DropReason::no_route : DropReason::no_bound_fits);
        return {Step::Kind::given_up};
    }
    const Neighbour& next = *way->next;
    const bool only_way = is_only_way(now, ways, next);
    const Channel channel = radios_.channel_to(now, next, only_way);
    const std::optional<Radios::Chance> chance = radios_.chance_for(now, channel, &next, least_bytes);
    if (!chance) return {Step::Kind::no_radio};
    if (chance->opening.at > now) return {Step::Kind::held, chance->opening.at};
    Packet packet{.advert = advert,
                  .short_counter = radios_.knows_counter(now, next),
                  .only_way = only_way,
                  .home = topology_.listening().front()};
    if (backbone_ != nullptr) backbone_->fill(now, next, false, false, packet);
    const std::size_t first_bytes = bytes_for(encoded_bits(packet) + message_bits(item.message) + 28);
    pack(now, *way, place, chance->radio, std::max(chance->opening.body_bytes, first_bytes), packet);
    radios_.transmit(now, chance->radio, channel, &next, packet);
    return {Step::Kind::sent};
}

bool Forwarder::yields(Instant now) const {
    if (!vigil_.watches()) return false;
    return vigil_.is_kept() || std::ranges::any_of(queue_.items(), [&](const Queued& item) {
               return item.message.kind == Kind::command && item.message.expires - now <= Vigil::last_stretch;
           });
}

bool Forwarder::has_readings() {
    return std::ranges::any_of(queue_.items(), [](const Queued& item) { return !item.message.goes_down(); });
}

std::size_t Forwarder::bits_going_up() {
    std::size_t bits = 0;
    for (const Queued& item : queue_.items())
        bits += item.message.goes_down() ? 0 : message_bits(item.message, &item.message);
    return bits;
}

void Forwarder::depart(Instant now, const Advert& advert, Neighbour& to) {
    const Way way{.next = &to, .advert = to.advert};
    // One that only another neighbour fits stays, and may contend.
    const Ways others = ways_up(now);
    for (std::size_t index = 0; index < queue_.size();) {
        const Message& message = queue_.items()[index].message;
        const auto fits = [&](const Way& by) { return router_->fits(now, by, message); };
        const bool hopeless = !message.goes_down() && !fits(way) && std::ranges::none_of(others, fits);
        hopeless ? queue_.give_up(index, DropReason::no_bound_fits) : void(++index);
    }
    const BackbonePlace place = backbone_->place(now);
    const Moments beyond = place.beyond;
    const Duration roomy = place.cycle + from_ms(beyond.mean) + waiting_margin;
    const bool can_wait =
        2 * bits_going_up() < place.largest_bits && std::ranges::all_of(queue_.items(), [&](const Queued& item) {
            const Message& message = item.message;
            return message.goes_down() || (message.expires - now > roomy && !message.urgent && item.tries == 0);
        });
    const Backbone::Departure departure = backbone_->take_departure(now, can_wait);
    Packet packet{
        .advert = advert, .short_counter = radios_.knows_counter(now, to), .home = topology_.listening().front()};
    backbone_->fill(now, to, true, bits_going_up() + usual_header_bits > byte_bits * departure.body_bytes, packet);
    queue_.put_last([&](const Message& message) {
        return message.has_deadline() && !message.goes_down() &&
               to_ms(message.expires - now) < unfit_share * beyond.mean + 3;
    });
    const auto first =
        std::ranges::find_if(queue_.items(), [](const Queued& item) { return !item.message.goes_down(); });
    if (first != queue_.items().end()) pack(now, way, first - queue_.items().begin(), 0, departure.body_bytes, packet);
    radios_.transmit(now, 0, departure.appointed.channel, &to, packet, departure.appointed);
}

/// Packs the messages from `first` on that may go this way, while there is room.
void Forwarder::pack(Instant now, const Way& way, std::size_t first, std::uint8_t radio, std::size_t body_bytes,
                     Packet& packet) {
    const Neighbour& to = *way.next;
    const std::size_t body_bits = std::min(byte_bits * body_bytes, max_body_bits);
    packet.last_hop = to.advert.rank == 0;
    for (Queued& item : queue_.items().subspan(first)) {
        if (item.radio != Queued::waiting || item.message.goes_down() || !router_->fits(now, way, item.message))
            continue;
        Message message = item.message;
        watch_.stamp(now, message);
        message.merged = packet.last_hop && merging_.allows(now, to.address, message);
        if (!add_message(packet, message, body_bits)) continue;
        item.radio = radio;
        ++item.tries;
        if (packet.messages.size() == most_messages) break;
    }
    if (backbone_ != nullptr && !packet.messages.empty()) backbone_->on_packed(packet);
    part_tags_if_room(packet, body_bits);
    // The way up rides on every frame that has room for it, if its receiver could use it.
    packet.has_advert =
        to.advert.rank + rank_per_hop / 2 > packet.advert.rank && encoded_bits(packet) + advert_bits <= body_bits;
}

void Forwarder::on_try(Instant now, const Try& ended) {
    const bool up = ended.load == Try::Load::readings;
    if (ended.rest > 0us) rests_until_ = now + ended.rest;
    if (!up && ended.load != Try::Load::commands) return;
    if (up && ended.went && !ended.appointed && radios_.calendar().page(0).sends != 0) spills_.on_try(now);
    if (up && ended.went) router_->on_sent(now, ended.took);
    if (ended.to == nullptr) return queue_.finish(ended.radio, false);
    if (!up) descent_.on_try(now, ended);
    for (const Queued& item : queue_.items()) {
        if (item.radio == ended.radio) note_strain(now, item.message, item.arrived, item.from);
    }
    if (!ended.arrived) {
        const auto hurried = [&](const Queued& item) {
            return item.radio == ended.radio && item.from == broadcast && item.message.has_deadline() &&
                   item.message.expires - item.arrived <= eight_tries;
        };
        if (up && ended.went && !ended.appointed && std::ranges::any_of(queue_.items(), hurried))
            watch_.doubt_way_up(now);
        const double blame = std::min(1.0, ended.to->link.signal_chance(now) / load_signal_chance);
        if (!ended.on_second && !ended.appointed && !ended.in_turns)
            router_->on_wasted(now, scaled(ended.took + ended.rest, blame));
        if (ended.went && !ended.appointed) drop_unaffordable(now, ended.radio);
        return queue_.finish(ended.radio, false);
    }
    if (up && backbone_ != nullptr) time_hop(now, ended);
    if (up && backbone_ != nullptr && !ended.appointed)
        backbone_->on_spilt(now, std::ranges::count(queue_.items(), ended.radio, &Queued::radio));
    for (const Queued& item : queue_.items()) {
        if (item.radio == ended.radio && ended.to->advert.rank == 0)
            merging_.on_taken(now, ended.to->address, item.message);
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
    for (const Queued& item : queue_.items()) {
        if (item.radio == ended.radio && !stranded && !ended.refused && !spoilt)
            just_sent_.add(now, ended.to->address, item);
    }
    queue_.finish(ended.radio, !stranded && !ended.refused && !spoilt);
}

/// A hop's time counts from when its message could first have left, so holding and the wait for a departure are no part
/// of it.
void Forwarder::time_hop(Instant now, const Try& ended) {
    Calendar& calendar = radios_.calendar();
    const bool appointed = calendar.page(0).sends != 0;
    const Instant began = now - ended.took;
    for (const Queued& item : queue_.items()) {
        if (item.radio != ended.radio || item.yields || (appointed && !item.message.has_deadline())) continue;
        const Instant from = appointed ? std::min(calendar.departure_after(item.arrived + ordering_time), began)
                                       : std::max(item.arrived, std::min(released_at_, began));
        backbone_->on_hop(now - from);
    }
    released_at_ = never;
}

Ways Forwarder::ways_for(Instant now, Direction direction, FlowId flow) {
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
    return descent_.ways(now, flow);
}

Outlook Forwarder::outlook(Instant now, Direction direction, const Ways& ways) {
    return {.now = now,
            .direction = direction,
            .ways = {ways.data(), ways.size()},
            .queue = queue_.items(),
            .is_valve = topology_.downlinks().has_own(),
            .place = backbone_ != nullptr ? backbone_->place(now) : BackbonePlace(),
            .may_spill_at = spills_.next_at(),
            .spills_rested_at = spills_.rested_at()};
}

Advert Forwarder::summarise(Instant now, Direction direction, const Ways& ways) {
    if (ways.empty()) return {};
    router_->on_late(queue_.take_late_readings());
    Outlook seen = outlook(now, direction, ways);
    seen.gateway_died = !topology_.uplinks().news().gone(now).empty();
    if (backbone_ != nullptr) backbone_->set_needed_capacity(router_->needed_capacity());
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
    if (backbone_ != nullptr && flow.direction == Direction::up) {
        const Offered own = offered.value_or(Offered{flow.period});
        // A light flow may be spare only for want of an appointment.
        const bool books =
            report.verdict != Verdict::shed && !own.thinned && !(own.spare && own.heavy && router_->must_listen(now));
        backbone_->on_own_flow(now, flow, books ? std::optional(own.pace) : std::nullopt);
        if (report.verdict == Verdict::shed) backbone_->on_shed(now);
    }
    report.hops = ways.front().advert.hops + 1;
    report.via = ways.front().next->address;
    return report;
}

}  // namespace punctual::mesh::old
