#include "punctual/mesh/manage/courier.hpp"

#include <algorithm>

#include "punctual/mesh/frame/sizes.hpp"
#include "punctual/mesh/manage/plan_codec.hpp"

namespace punctual::mesh {
namespace {

/// In cycles: a second, for the pieces' way down and the confirmation's way up. It doubles, up to half a minute.
constexpr int retry_gap = 30;
constexpr int most_retry_doublings = 5;
constexpr int tries_for_a_doubling = 3;
constexpr int tries_of_the_dead = 3 * tries_for_a_doubling;
/// After a plan's start, relays that were late for it ask for their neighbours' clocks, and pieces would hold that up.
constexpr int settling_cycles = 90;
/// Without a plan, the first relays must receive a piece and send it on, and they contend with each other. So a
/// gateway's radio sends for this share of its time, and more radios than these only crowd the same relays.
constexpr double contending_share = 0.55;
constexpr std::size_t most_useful_radios = 4;
// Beside a plan, a piece makes both ends of its hop deaf to readings and commands. So pieces get only these shares of
// a gateway's radios, and of each of its neighbours. More is no quicker, since pieces then queue up and contend
// (journal/mesh-changing-plans.md).
constexpr double gateway_share = 0.08;
constexpr double branch_share = 0.05;
/// Multiplies those shares. It slides from `calm` to `full` as frames come to fill `full_traffic` of a gateway's time.
struct Pace {
    double calm = 1;
    double full = 1;
};
/// By `DeliveryList::Need`. While devices lack a plan that works, speed gains more than it costs. But full gateways
/// have no room for a dead one's cell.
constexpr std::array<Pace, 5> paces{{{5, 1.25}, {5, 1.25}, {5, 0.25}, {1, 0.25}, {1, 0.25}}};
/// Multiplies the pace of plans that only stand by, and so may never be needed.
constexpr double standby_pace_in_an_alarm = 0.05;
constexpr double light_traffic = 0.1;
constexpr double full_traffic = 0.3;
/// A relay holds as many pieces as the most.
constexpr std::size_t least_credit = 4;
constexpr std::size_t most_credit = 16;
/// Of a bypass's best channel. Parcels contend on any channel, and over a weaker link they only hold up the others.
constexpr double bypass_margin_db = 9;
constexpr int traffic_memory_cycles = 8;
constexpr std::size_t most_backlog_for_a_radio = 8;
/// A delivery that is put off takes no air, so nothing else limits how many are due at once.
constexpr int most_served_in_a_turn = 32;

}  // namespace

Courier::Courier(const PlantView& view, Joining& joining, std::size_t radios, std::uint64_t random_seed)
    : view_(view),
      joining_(joining),
      radios_(radios),
      timing_(view.hardware),
      random_(random_seed, number(view.time.epoch)),
      traffic_(traffic_memory_cycles * timing_.cycle()),
      list_(view) {}

bool Courier::has_hop_key(Address device) const {
    return view_.has_a_plan(device) ||
           std::ranges::any_of(view_.deployment.layout().standing(), [&](const Region& region) {
               const Part* part = view_.deployment.find(region.planned, device);
               return part != nullptr && view_.holds(*part);
           });
}

/// A device that has lost its parent is reached through a neighbour that it sends to instead.
std::optional<Address> Courier::live_parent(Instant now, Address node, std::optional<Address> parent) const {
    const auto is_dead = [&](Address relay) { return now >= view_.dead_since(relay); };
    const std::optional<NodePlan> plan = parent && view_.is_parted(now, node, *parent) ? plan_of(node) : std::nullopt;
    for (const Link& link : plan ? std::span(plan->links) : std::span<const Link>()) {
        std::vector<Address> onward = view_.way_in_force(now, link.neighbour);
        onward.insert(onward.begin(), link.neighbour);
        if (link.use != Link::Use::down && link.neighbour != parent && view_.starts_here(onward) &&
            std::ranges::none_of(onward, is_dead))
            return link.neighbour;
    }
    return parent;
}

/// As `usual_way`, but round the relays that seem dead.
std::vector<Address> Courier::way_by_bypasses(Instant now, Address device, Edition edition) const {
    if (!view_.deployment.region_of(view_.self)) {
        if (std::vector<Address> way = way_from_idle_gateway(now, view_, device, edition); view_.starts_here(way))
            return way;
    }
    return ancestors(device, [&](Address node) -> std::optional<Address> {
        if (const auto bypass = bypasses_.find(node); bypass != bypasses_.end()) return bypass->second;
        const std::vector<Address> way = view_.way_in_force(now, node);
        const bool is_dead_end = way.empty() || (way.size() > 1 && view_.health.is_silent(now, way.front()));
        return live_parent(now, node, is_dead_end ? view_.deployment.planned_parent(edition, node) : way.front());
    });
}

void Courier::reconsider(Instant now) {
    list_.on_plans();
    list_at_ = std::min(list_at_, now);
}

bool Courier::list_deliveries(Instant now) {
    if (!is_listing_ && list_.empty()) bypasses_.clear();
    is_listing_ = !list_.revise(now);
    if (is_listing_) return false;
    list_at_ = never;
    due_at_ = now;
    const Part* own = view_.deployment.find(view_.self);
    if (own != nullptr && std::exchange(surge_edition_, own->edition()) != own->edition())
        surge_.on_new_plan(now,
                           std::ranges::any_of(view_.loads, [](const auto& load) { return load.second.has_an_alarm; }));
    if (!view_.is_ready(view_.self)) return true;
    for (const Region& region : view_.deployment.layout().regions) {
        const std::int64_t cycles_left = region.notice.start_cycle - view_.cycle_at(now);
        if (cycles_left > 0) list_at_ = std::min(list_at_, now + cycles_left * timing_.cycle());
    }
    return true;
}

void Courier::on_asked(Instant now, Address device) {
    // Devices that restart together are listed together.
    list_at_ = std::min(list_at_, now + timing_.cycle());
    std::optional<DeliveryList::Entry> entry = list_.find(device, in_force);
    if (!entry) return;
    list_.remove(*entry);
    Delivery& asked = entry->delivery;
    if (asked.due > now + retry_gap * timing_.cycle()) asked.due = now;
    // The usual way and bypasses still take turns.
    asked.tries = std::min(asked.tries, 2 - asked.tries % 2);
    list_.put(*entry);
}

void Courier::on_traffic(Instant now, std::size_t body_bytes) {
    traffic_.add(now, to_ms(timing_.frame_time(body_bytes)));
    surge_.on_frame(now, body_bytes);
}

double Courier::fullness(Instant now) const {
    const double busy = traffic_.at(now) / static_cast<double>(radios_);
    return std::clamp((busy - light_traffic) / (full_traffic - light_traffic), 0.0, 1.0);
}

/// If the usual way keeps failing, a relay may be dead.
std::vector<Address> Courier::choose_way(Instant now, const Part& part, int tries) {
    const Address device = part.node;
    bypasses_.erase(device);
    if (tries >= 2 && tries % 2 == 0) {
        std::vector<LinkReport> reached;
        std::ranges::copy_if(view_.survey.links_of(device), std::back_inserter(reached), [&](const LinkReport& link) {
            if (link.best_dbm() < view_.hardware.sensitivity_dbm + bypass_margin_db) return false;
            if (link.from == view_.self) return true;
            const Part* other = view_.deployment.find(part.edition(), link.from);
            if (other == nullptr || !view_.holds(*other)) return false;
            const std::vector<Address> way = way_by_bypasses(now, link.from, part.edition());
            return view_.starts_here(way) && std::ranges::count(way, device) == 0;
        });
        std::ranges::stable_sort(reached, std::greater(), &LinkReport::best);
        const auto choices = static_cast<std::uint32_t>(std::min<std::size_t>(reached.size(), tries));
        if (choices > 0) bypasses_[device] = reached[random_.below(choices)].from;
    }
    std::vector<Address> way = way_by_bypasses(now, device, part.edition());
    return view_.starts_here(way) ? way : usual_way(now, view_, device, part.edition());
}

Parcel Courier::seal(Instant now, Address device, const std::vector<Address>& way, const ParcelKey& key,
                     const ToDevice& contents) const {
    Parcel parcel{.direction = Direction::down, .device = device, .route = {way.begin(), way.end() - 1}};
    key.seal(view_.time.mapping.to_network(now), encode_contents(contents), parcel);
    return parcel;
}

std::optional<NodePlan> Courier::plan_of(Address node) const {
    const Part* part = view_.deployment.find(node);
    return part != nullptr ? decode_plan(part->assignment.plan, node, most_radios, view_.hardware) : std::nullopt;
}

/// For the hops that have no link, or whose receiver lacks a patch.
Few<Opening, most_openings> Courier::choose_openings(Address device, const std::vector<Address>& way) {
    std::vector<NodePlan> receivers;
    for (std::size_t hop = 0; hop < way.size(); ++hop) {
        const Address receiver = hop > 0 ? way[hop - 1] : device;
        const Buffer* held = list_.held_plan(receiver);
        if (!view_.has_a_plan(receiver) || held == nullptr) continue;
        const std::optional<NodePlan> sender = plan_of(way[hop]);
        if (sender && view_.is_current(receiver) && std::ranges::count(sender->links, receiver, &Link::neighbour) > 0)
            continue;
        std::optional<NodePlan> plan = decode_plan(*held, receiver, most_radios, view_.hardware);
        const auto is_planned = [&](const Link& link) {
            return link.neighbour == receiver && link.use == Link::Use::down &&
                   std::ranges::all_of(link.windows, [&](const FarWindow& far) {
                       return std::ranges::count(plan->windows, far.start, &Window::start) > 0;
                   });
        };
        if (plan && !plan->windows.empty() && !(sender && std::ranges::any_of(sender->links, is_planned)))
            receivers.push_back(std::move(*plan));
    }
    std::ranges::stable_sort(receivers, std::greater(), [](const NodePlan& plan) { return plan.windows.size(); });
    Few<Opening, most_openings> openings;
    while (openings.size() < std::min(most_openings, 2 * receivers.size())) {
        const NodePlan& plan = receivers[openings.size() % receivers.size()];
        const Window& window = plan.windows[random_.below(plan.windows.size())];
        openings.push_back({plan.node, window.start, window.channel});
    }
    return openings;
}

/// Whether it and its relays run the plan in force. Until then, other plans' pieces would hold up their parts.
bool Courier::is_settled(Instant now, Address device) const {
    const std::optional<std::size_t> region = view_.deployment.region_of(device);
    const auto is_current = [&](Address node) { return node == view_.self || view_.is_current(node); };
    return region &&
           view_.cycle_at(now) >= view_.deployment.layout().regions[*region].notice.start_cycle + settling_cycles &&
           is_current(device) && std::ranges::all_of(view_.way_in_force(now, device), is_current);
}

/// A piece that is too long for a link's windows would have to contend.
std::size_t Courier::content_room(Address device, const std::vector<Address>& way, std::size_t header_hops) const {
    const auto room_in = [&](Tick length) {
        const std::size_t body = timing_.body_bytes_in(length);
        const std::size_t bytes = std::min(body - std::min(body, bytes_for(data_overhead_bits + 1)), most_parcel_bytes);
        return ParcelKey::room(way.size() - 1 + header_hops, bytes);
    };
    const std::size_t most = room_in(cycle_ticks);
    std::size_t room = most;
    for (std::size_t hop = 0; hop < way.size(); ++hop) {
        const std::optional<NodePlan> plan = plan_of(way[hop]);
        for (const Link& link : plan ? std::span(plan->links) : std::span<const Link>()) {
            if (link.use != Link::Use::down || link.neighbour != (hop > 0 ? way[hop - 1] : device)) continue;
            std::size_t clear = 0;
            std::size_t longest = 0;
            for (const FarWindow& window : link.windows) {
                clear = std::max(clear, room_in(window.clear_length));
                longest = std::max(longest, room_in(window.longest));
            }
            // Many small pieces on every hop would cost more than pre-emption or contention on one.
            if (3 * longest >= most) room = std::min(room, 2 * clear >= most ? clear : longest);
        }
    }
    return room;
}

bool Courier::has_credit(Instant now, Branch& branch) const {
    std::size_t pieces = 0;
    std::erase_if(branch.flights, [&](const Flight& flight) {
        const Part* part = view_.deployment.find(flight.edition, flight.device);
        if (part == nullptr || view_.holds(*part)) {
            branch.credit = std::min(branch.credit + 1, most_credit);
        } else if (now >= flight.lost_at) {
            branch.credit = std::max(branch.credit / 2, least_credit);
        } else {
            pieces += flight.pieces;
            return false;
        }
        return true;
    });
    return pieces < branch.credit;
}

void Courier::load(Instant now, Branch& branch, const Part& part, Need need, int tries) {
    // Pieces for a device that is dead would each contend dozens of times.
    const bool may_contend = (need != standing_by && now < view_.dead_since(part.node)) || tries % 4 == 2;
    const std::vector<Address> way = choose_way(now, part, may_contend ? tries : 0);
    const std::optional<ParcelKey> key = view_.key_of(part.node);
    SealedAssignment assignment = part.assignment;
    const Layout& layout = view_.deployment.layout();
    const Key& hop_key = layout.hop_key_of(part.edition());
    // A device that has been replaced since the part was made has another key.
    if (key) assignment.wrapped_key = key->wrap(hop_key, part.version);
    if (hop_key == layout.hop_key.key && has_hop_key(part.node) && tries < tries_for_a_doubling) {
        assignment.wrapped_key.reset();
        assignment.key_name = name_of(hop_key);
    }
    const Buffer bytes = encode_assignment(assignment);
    // A long route leaves no room for them.
    const auto openings = may_contend && 2 * way.size() < most_route_hops ? choose_openings(part.node, way)
                                                                          : Few<Opening, most_openings>();
    const std::size_t header_hops = Opening::as_hops * openings.size() + (may_contend ? 0 : 1);
    const std::size_t contents = view_.starts_here(way) ? content_room(part.node, way, header_hops) : 0;
    const std::size_t room = PlanPiece::room(contents, bytes.size() <= PlanPiece::room(contents, true));
    if (!key || room == 0 || bytes.size() >> PlanPiece::size_bits != 0) return;
    branch.need = need;
    PlanPiece piece{.version = part.version, .total_bytes = static_cast<std::uint16_t>(bytes.size())};
    if (const std::optional<std::size_t> place = view_.deployment.region_of(part.node); place && need == in_force) {
        const std::int64_t start = view_.deployment.layout().regions[*place].notice.start_cycle;
        piece.starts_in = std::clamp<std::int64_t>(start - view_.cycle_at(now), 0, UINT8_MAX);
    }
    const auto holding = view_.holdings.find(part.node);
    const bool is_planless = need == in_force && (holding == view_.holdings.end() || holding->second.confirmed.empty());
    // Pieces of even size are shorter, and so fit more slots.
    const std::size_t pieces = (bytes.size() + room - 1) / room;
    for (std::size_t index = 0; index < pieces; ++index) {
        const auto edge = [&](std::size_t count) { return static_cast<std::uint16_t>(bytes.size() * count / pieces); };
        piece.offset = edge(index);
        piece.bytes = {bytes.begin() + edge(index), bytes.begin() + edge(index + 1)};
        branch.pieces.push_back(seal(now, part.node, way, *key, piece));
        branch.pieces.back().is_for_planless = is_planless;
        branch.pieces.back().openings = openings;
        branch.pieces.back().keeps_to_slots = !may_contend;
    }
}

void Courier::send_grant(Instant now, Address device, const Grant& grant) {
    const std::int64_t cycle = view_.cycle_at(now);
    const std::vector<Address> way = ancestors(
        device, [&](Address node) { return live_parent(now, node, view_.deployment.parent_at(node, cycle)); });
    const std::optional<ParcelKey> key = view_.key_of(device);
    if (!key || !view_.starts_here(way)) return;
    const auto openings =
        way != view_.way_in_force(now, device) ? choose_openings(device, way) : Few<Opening, most_openings>();
    if (PlanPiece::room(ParcelKey::room(way.size() - 1 + Opening::as_hops * openings.size())) == 0) return;
    Parcel parcel = seal(now, device, way, *key, grant);
    parcel.openings = openings;
    joining_.send(now, parcel);
}

Instant Courier::Branch::due_at(Need wanted, const std::set<Delivery>& queue) const {
    if (!pieces.empty() && need == wanted) return rests_until;
    return queue.empty() ? never : std::max(queue.begin()->due, rests_until);
}

/// Pieces would pile up before that relay, and keep its own from it. One that has had several tries may be dead.
bool Courier::awaits_relay(Instant now, Address neighbour, Address device) const {
    return std::ranges::any_of(view_.way_in_force(now, device), [&](Address relay) {
        if (relay == view_.self || view_.is_current(relay)) return false;
        const std::optional<DeliveryList::Entry> entry = list_.find(relay, in_force);
        return entry && entry->neighbour == neighbour && entry->delivery.tries <= tries_for_a_doubling;
    });
}

void Courier::serve(Instant now, Address neighbour, Need need) {
    Branch& branch = branches_[neighbour];
    const bool is_beside_a_plan = !view_.deployment.layout().regions.empty();
    const double pace = paces.at(need).calm * std::pow(paces.at(need).full / paces.at(need).calm, fullness(now)) *
                        (need == standing_by ? std::pow(standby_pace_in_an_alarm, surge_.at(now)) : 1);
    if (branch.pieces.empty()) {
        if (is_beside_a_plan && !has_credit(now, branch)) return void(branch.rests_until = now + timing_.cycle() / 2);
        DeliveryList::Entry entry{neighbour, need, *list_.by_neighbour().at(neighbour).at(need).begin()};
        list_.remove(entry);
        Delivery& delivery = entry.delivery;
        const Part* part = view_.deployment.find(delivery.edition, delivery.device);
        if (part == nullptr || list_.is_delivered(*part, need)) return;
        if (need == in_force && awaits_relay(now, neighbour, delivery.device)) {
            delivery.due = now + 2 * timing_.cycle();
            return list_.put(entry);
        }
        if (need == standing_by && is_beside_a_plan && !is_settled(now, delivery.device)) {
            delivery.due = now + retry_gap * timing_.cycle();
            return list_.put(entry);
        }
        load(now, branch, *part, need, delivery.tries);
        // A dead relay asks for its part when it is back.
        if (now >= view_.dead_since(part->node)) delivery.tries = std::max(delivery.tries, tries_of_the_dead);
        const int doublings = std::min(delivery.tries++ / tries_for_a_doubling, most_retry_doublings);
        delivery.due = now + (retry_gap << doublings) * timing_.cycle() * (need > fallback && is_beside_a_plan ? 3 : 1);
        list_.put(entry);
        if (branch.pieces.empty()) return;
        if (is_beside_a_plan) {
            branch.flights.push_back(
                {delivery.edition, delivery.device, branch.pieces.size(), now + retry_gap * timing_.cycle()});
        }
    }
    const Duration slot = timing_.slot_ticks(bytes_for(encoded_bits(branch.pieces.front()))) * timing_.tick;
    joining_.send(now, branch.pieces.front());
    branch.pieces.pop_front();
    if (!is_beside_a_plan) {
        rests_until_ = now + scaled(slot, 1 / contending_share) / std::min(radios_, most_useful_radios);
        branch.rests_until = now + scaled(slot, 2 / contending_share);
        return;
    }
    // The gateways of one region share its air.
    const std::optional<std::size_t> region = view_.deployment.region_of(view_.self);
    const std::size_t sharers = region ? view_.deployment.layout().regions[*region].members.gateways.size() : 1;
    rests_until_ = now + scaled(slot, 1 / (pace * gateway_share)) * sharers / radios_;
    branch.rests_until = now + scaled(slot, 1 / (pace * branch_share));
}

bool Courier::run(Instant now) {
    if (now >= list_at_ && !list_deliveries(now)) return false;
    for (int served = 0; now >= std::max(due_at_, rests_until_); ++served) {
        if (served == most_served_in_a_turn) return false;
        if (joining_.backlog() > most_backlog_for_a_radio * radios_) {
            rests_until_ = now + timing_.cycle() / 3;
            break;
        }
        std::optional<Address> chosen;
        // The branch with the most to do takes longest, so it goes first.
        std::pair<Need, std::ptrdiff_t> order{needs, 0};
        due_at_ = never;
        for (const auto& [neighbour, queues] : list_.by_neighbour()) {
            const Branch& branch = branches_[neighbour];
            for (const Need need : {in_force, urgent, fallback, next, standing_by}) {
                const Instant due = branch.due_at(need, queues.at(need));
                due_at_ = std::min(due_at_, due);
                const std::pair own{need, -std::ssize(queues.at(need))};
                if (now >= due && own < order) std::tie(chosen, order) = std::pair(neighbour, own);
            }
        }
        if (chosen) serve(now, *chosen, order.first);
    }
    return true;
}

Instant Courier::next_wakeup() const { return std::min(list_at_, std::max(due_at_, rests_until_)); }

}  // namespace punctual::mesh
