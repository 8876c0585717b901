#include "punctual/mesh/manage/courier.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// In cycles: a second, for the pieces' way down and the confirmation's way up. It doubles, up to half a minute.
constexpr int retry_gap = 30;
constexpr int most_retry_doublings = 5;
/// The first relays must receive a piece and send it on, and they contend with each other. So a gateway's radio gets
/// one piece away in about this many full slots, and more radios than these only crowd the same relays.
constexpr int slots_for_a_piece = 2;
constexpr std::size_t most_useful_radios = 3;
/// In cycles, for each hop of the deepest device.
constexpr int hop_time = 3;
/// While a plan runs, a relay has a few windows a cycle for its children's parcels, and no free air to contend in.
constexpr int slower_beside_a_plan = 4;
/// The gateway whose plan a device follows has so many tries before the one that gets the device joins in.
constexpr int tries_of_the_way_in_force = 3;
constexpr std::size_t most_backlog_for_a_radio = 8;

Duration piece_time(const Timing& timing, std::size_t radios) {
    return slots_for_a_piece * timing.slot_ticks(max_body_bytes) * timing.tick / std::min(radios, most_useful_radios);
}

/// `way` ends with the gateway, which is not part of a route.
std::size_t piece_bytes(const std::vector<Address>& way) { return PlanPiece::room(ParcelKey::room(way.size() - 1)); }

}  // namespace

Courier::Courier(const PlantView& view, Joining& joining, std::size_t radios, std::uint64_t random_seed)
    : view_(view), joining_(joining), radios_(radios), random_(random_seed, number(view.time.epoch)) {}

Duration Courier::lead_time(const PlanUpdate& update, const Timing& timing) {
    std::map<Address, std::optional<Address>> parents;
    for (const Part& part : update.parts) parents[part.node] = part.parent;
    std::map<Address, std::int64_t> pieces;
    std::int64_t depth = 0;
    for (const Part& part : update.parts) {
        const std::vector<Address> way = ancestors(part.node, [&](Address node) { return parents[node]; });
        if (way.empty() || piece_bytes(way) == 0) continue;
        pieces[way.back()] += 1 + static_cast<std::int64_t>(encoded(part.assignment).size() / piece_bytes(way));
        depth = std::max(depth, std::ssize(way));
    }
    Duration longest{};
    for (const Region& region : update.layout.regions) {
        for (const PlannedGateway& gateway : region.members.gateways)
            longest = std::max<Duration>(longest, pieces[gateway.address] * piece_time(timing, gateway.radios));
    }
    if (std::ranges::any_of(update.parts, [](const Part& part) { return part.former_parent.has_value(); }))
        longest *= slower_beside_a_plan;
    return longest * 3 / 2 + (retry_gap + hop_time * depth) * timing.cycle();
}

std::vector<Address> Courier::planned_way(Address device) const {
    return ancestors(device, [&](Address node) { return view_.deployment.parent_at(node, INT64_MAX); });
}

std::vector<Address> Courier::way_in_force(Instant now, Address device) const {
    const std::int64_t cycle = view_.cycle_at(now);
    return ancestors(device, [&](Address node) { return view_.deployment.parent_at(node, cycle); });
}

bool Courier::starts_here(const std::vector<Address>& way) const { return !way.empty() && way.back() == view_.self; }

void Courier::on_wanted(Instant now, Address device) {
    if (const auto earlier = progress_.extract(device)) queue_.erase(earlier.mapped().next);
    bypasses_.erase(device);
    const std::vector<Address> way = planned_way(device);
    if (!starts_here(way) && !starts_here(way_in_force(now, device))) return;
    const Delivery delivery{now, way.size(), device};
    progress_[device] = {delivery};
    queue_.insert(delivery);
}

void Courier::on_asked(Instant now, Address device) {
    const auto progress = progress_.find(device);
    if (progress == progress_.end()) return on_wanted(now, device);
    Delivery& next = progress->second.next;
    if (next.due <= now + retry_gap * Timing(view_.hardware).cycle()) return;
    queue_.erase(next);
    next.due = now;
    queue_.insert(next);
}

/// The way that is in force has slots, and the planned one has the best links. If both fail, a relay may be dead.
std::vector<Address> Courier::choose_way(Instant now, Address device, int tries) {
    if (std::vector<Address> way = way_in_force(now, device); way != planned_way(device) && !way.empty()) {
        const bool is_served = view_.deployment.region_of(way.back()).has_value();
        if (is_served && (tries < tries_of_the_way_in_force || !starts_here(planned_way(device)))) return way;
    }
    const auto way_to = [&](Address end) {
        return ancestors(end, [&](Address node) {
            const auto bypass = bypasses_.find(node);
            return bypass != bypasses_.end() ? bypass->second : view_.deployment.parent_at(node, INT64_MAX);
        });
    };
    bypasses_.erase(device);
    if (tries >= 2 && tries % 2 == 0) {
        std::vector<LinkReport> reached;
        std::ranges::copy_if(view_.survey.links_of(device), std::back_inserter(reached), [&](const LinkReport& link) {
            if (link.from == view_.self) return true;
            const std::vector<Address> way = way_to(link.from);
            return view_.is_current(link.from) && starts_here(way) && std::ranges::count(way, device) == 0;
        });
        std::ranges::stable_sort(reached, std::greater(), &LinkReport::best);
        const auto choices = static_cast<std::uint32_t>(std::min<std::size_t>(reached.size(), tries));
        if (choices > 0) bypasses_[device] = reached[random_.below(choices)].from;
    }
    std::vector<Address> way = way_to(device);
    return starts_here(way) ? way : planned_way(device);
}

void Courier::send(Instant now, Address device, const std::vector<Address>& way, const ParcelKey& key,
                   const ToDevice& contents) {
    Parcel parcel{.direction = Direction::down, .device = device, .route = {way.begin(), way.end() - 1}};
    key.seal(view_.time.mapping.to_network(now), encode_contents(contents), parcel);
    joining_.send(now, parcel);
}

std::size_t Courier::deliver(Instant now, const Part& part, int tries) {
    const std::vector<Address> way = choose_way(now, part.node, tries);
    const std::optional<ParcelKey> key = view_.key_of(part.node);
    const Buffer bytes = encoded(part.assignment);
    if (!key || !starts_here(way) || piece_bytes(way) == 0 || bytes.size() >> PlanPiece::size_bits != 0) return 0;
    // Pieces of even size are shorter, and so fit more slots.
    const std::size_t pieces = (bytes.size() + piece_bytes(way) - 1) / piece_bytes(way);
    for (std::size_t piece = 0; piece < pieces; ++piece) {
        const auto edge = [&](std::size_t count) { return static_cast<std::uint16_t>(bytes.size() * count / pieces); };
        send(now, part.node, way, *key,
             PlanPiece{part.version,
                       edge(pieces),
                       edge(piece),
                       {bytes.begin() + edge(piece), bytes.begin() + edge(piece + 1)}});
    }
    return pieces;
}

void Courier::send_grant(Instant now, Address device, const Grant& grant) {
    const std::vector<Address> way = way_in_force(now, device);
    const std::optional<ParcelKey> key = view_.key_of(device);
    if (key && starts_here(way) && piece_bytes(way) > 0) send(now, device, way, *key, grant);
}

void Courier::run(Instant now) {
    if (now < next_wakeup()) return;
    const Timing timing(view_.hardware);
    while (now >= next_wakeup()) {
        if (joining_.backlog() >= most_backlog_for_a_radio * radios_) {
            rests_until_ = now + piece_time(timing, 1);
            return;
        }
        const Address device = queue_.extract(queue_.begin()).value().device;
        const Part* part = view_.deployment.find(device);
        const bool is_ours = starts_here(planned_way(device)) || starts_here(way_in_force(now, device));
        if (part == nullptr || !is_ours || view_.is_current(device)) {
            progress_.erase(device);
            if (progress_.empty()) bypasses_.clear();
            continue;
        }
        Progress& progress = progress_.at(device);
        const int pace = part->former_parent ? slower_beside_a_plan : 1;
        rests_until_ = now + pace * piece_time(timing, radios_) * deliver(now, *part, progress.tries);
        progress.next.due =
            now + retry_gap * timing.cycle() * (1 << std::min(progress.tries++ / 2, most_retry_doublings));
        queue_.insert(progress.next);
    }
}

Instant Courier::next_wakeup() const { return queue_.empty() ? never : std::max(queue_.begin()->due, rests_until_); }

}  // namespace punctual::mesh
