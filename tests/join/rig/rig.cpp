#include "join/rig/rig.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

Address address_of(std::size_t node) { return static_cast<Address>(node); }

std::vector<Radio*> radios_of(Air& air, std::size_t node) {
    std::vector<Radio*> radios;
    for (std::size_t radio = 0; radio < air.radio_count(node); ++radio) radios.push_back(&air.radio({node, radio}));
    return radios;
}

}  // namespace

Rig::Node::Node(Rig& owner, std::size_t node)
    : rig(owner),
      place(node),
      radios(radios_of(rig.air, place)),
      joining(rig.local(place), {address_of(place), rig.plant.radio.hardware, rig.random_.bits()},
              rig.is_gateway(place), rig_join_key, radios, runner, *this) {}

void Rig::Node::on_parcel_arrived(Instant /*now*/, const Parcel& parcel) {
    rig.arrivals.push_back({place, rig.now(), parcel});
}

void Rig::Node::send_to_peer(Address gateway, ByteView bytes) {
    const std::pair<std::size_t, std::size_t> ends{place, number(gateway)};
    const auto link = rig.links_.find(ends);
    if (link == rig.links_.end()) return;
    auto& [connection, last] = link->second;
    last = std::max(last, rig.air.now() + 200us + rig.random_.exponential(100us) + wire_backlog);
    rig.wire_.emplace(last, [&owner = rig, ends, sent_on = connection, copy = std::vector(bytes.begin(), bytes.end())] {
        const auto still = owner.links_.find(ends);
        if (still == owner.links_.end() || still->second.first != sent_on) return;
        owner.nodes[ends.second]->joining.on_peer(owner.local(ends.second), address_of(ends.first), view(copy));
        owner.touch(ends.second);
    });
}

Rig::Rig(Plant given, std::uint64_t seed)
    : plant(std::move(given)), air(plant, {.seed = seed}, *this), nodes(plant.positions.size()), random_(seed) {
    for (std::size_t node = 0; node < size(); ++node) {
        if (is_gateway(node)) gateways_.push_back(address_of(node));
    }
    for (std::size_t node = 0; node < size(); ++node) power_on(node);
}

std::vector<std::size_t> Rig::settle() {
    run_until([&] { return all_surveyed(); }, 10min);
    give_plans();
    return tree();
}

void Rig::inject(std::size_t node, Reception reception) {
    reception.started_at = local(node) - Timing(plant.radio.hardware).frame_time(reception.frame.body.size());
    nodes[node]->joining.on_frame(local(node), 0, reception);
    touch(node);
}

bool Rig::is_gateway(std::size_t node) const { return plant.directory.devices[node].role == Role::gateway; }

void Rig::start(std::size_t node) {
    if (nodes[node]) timers_.erase({nodes[node]->wakes_at, node});
    nodes[node] = std::make_unique<Node>(*this, node);
}

void Rig::go_on_air(std::size_t gateway) {
    Joining& joining = nodes[gateway]->joining;
    joining.set_plant(gateways_, size() - gateways_.size());
    joining.go_on_air(local(gateway),
                      radio_group(std::ranges::find(gateways_, address_of(gateway)) - gateways_.begin()));
    relink();
}

void Rig::power_on(std::size_t node) {
    air.set_power(node, true);
    start(node);
    if (is_gateway(node)) go_on_air(node);
    touch(node);
}

void Rig::power_off(std::size_t node) {
    air.set_power(node, false);
    timers_.erase({nodes[node]->wakes_at, node});
    nodes[node].reset();
    if (is_gateway(node)) relink();
}

bool Rig::hand_over(std::size_t gateway) {
    const std::vector<std::uint8_t> saved = nodes[gateway]->joining.save();
    power_off(gateway);
    air.set_power(gateway, true);
    start(gateway);
    const bool resumed = nodes[gateway]->joining.resume(local(gateway), view(saved));
    go_on_air(gateway);
    touch(gateway);
    return resumed;
}

void Rig::partition(const std::set<std::size_t>& side) {
    side_ = side;
    relink();
}

void Rig::relink() {
    std::set<std::size_t> told;
    for (const Address one : gateways_) {
        for (const Address other : gateways_) {
            const std::pair<std::size_t, std::size_t> ends{number(one), number(other)};
            const bool up = one != other && nodes[ends.first] && nodes[ends.second] &&
                            side_.contains(ends.first) == side_.contains(ends.second);
            if (up == links_.contains(ends)) continue;
            up ? void(links_[ends] = {++connections_, air.now()}) : void(links_.erase(ends));
            if (!nodes[ends.first]) continue;
            nodes[ends.first]->joining.on_peer_link(local(ends.first), other, up);
            told.insert(ends.first);
        }
    }
    for (const std::size_t gateway : told) touch(gateway);
}

void Rig::touch(std::size_t node) {
    Node& host = *nodes[node];
    if (!is_gateway(node)) ++device_wakeups;
    host.joining.run(local(node));
    const TrueTime wakes_at = std::max(air.clock(node).when(host.joining.next_wakeup()), air.now());
    if (wakes_at == host.wakes_at) return;
    timers_.erase({host.wakes_at, node});
    timers_.emplace(host.wakes_at = wakes_at, node);
}

void Rig::send(std::size_t node, const Parcel& parcel) {
    nodes[node]->joining.send(local(node), parcel);
    touch(node);
}

void Rig::on_frame(TrueTime /*now*/, RadioPlace place, const Reception& reception) {
    if (on_heard) on_heard(place.device, reception);
    nodes[place.device]->joining.on_frame(local(place.device), place.radio, reception);
    touch(place.device);
}

void Rig::on_transmit_done(TrueTime /*now*/, RadioPlace place, const TransmitResult& result) {
    nodes[place.device]->radios.on_transmit_done(local(place.device), place.radio, result);
    touch(place.device);
}

void Rig::on_energy(TrueTime /*now*/, RadioPlace place, Channel channel, float dbm) {
    nodes[place.device]->joining.on_energy(local(place.device), place.radio, channel, dbm);
    touch(place.device);
}

void Rig::run_for(Duration duration) {
    for (const TrueTime end = air.now() + duration;;) {
        const TrueTime timer = timers_.empty() ? end_of_time : timers_.begin()->first;
        const TrueTime delivery = wire_.empty() ? end_of_time : wire_.begin()->first;
        if (air.step(std::min({timer, delivery, end}))) continue;
        if (delivery <= air.now()) {
            wire_.extract(wire_.begin()).mapped()();
        } else if (timer <= air.now()) {
            const std::size_t node = timers_.extract(timers_.begin()).value().second;
            nodes[node]->wakes_at = end_of_time;
            touch(node);
        } else {
            return;
        }
    }
}

Duration Rig::run_until(const std::function<bool()>& condition, Duration limit) {
    const Duration start = now();
    while (now() - start < limit && !condition()) run_for(10ms);
    return std::min(now() - start, limit);
}

std::optional<Epoch> Rig::epoch(std::size_t node) const {
    if (!nodes[node] || !nodes[node]->joining.time()) return std::nullopt;
    return nodes[node]->joining.time()->epoch;
}

bool Rig::shares_one_time() const {
    std::set<std::optional<Epoch>> epochs;
    for (std::size_t node = 0; node < size(); ++node) {
        if (nodes[node]) epochs.insert(epoch(node));
    }
    return epochs.size() == 1 && *epochs.begin();
}

bool Rig::all_surveyed() const {
    return std::ranges::all_of(
        nodes, [&](const auto& node) { return !node || node->joining.surveyed_at() <= local(node->place); });
}

Duration Rig::clock_gap(std::size_t one, std::size_t other) const {
    const auto time = [&](std::size_t node) {
        return nodes[node]->joining.time().value().mapping.to_network(local(node));
    };
    return std::chrono::abs(time(one) - time(other));
}

Duration Rig::widest_clock_gap(const std::vector<std::size_t>& tree) const {
    Duration widest{};
    const auto compare = [&](std::size_t one, std::size_t other) {
        if (epoch(one) && epoch(other)) widest = std::max(widest, clock_gap(one, other));
    };
    for (std::size_t node = 0; node < size(); ++node) compare(node, tree[node]);
    for (const Address one : gateways_) {
        for (const Address other : gateways_) compare(number(one), number(other));
    }
    return widest;
}

std::vector<std::size_t> Rig::tree() const {
    std::vector<std::size_t> parents(size());
    std::vector<float> costs(size(), INFINITY);
    std::vector<std::vector<HeardLink>> links(size());
    for (std::size_t node = 0; node < size(); ++node) {
        parents[node] = node;
        if (epoch(node) && is_gateway(node)) costs[node] = 0;
        if (epoch(node) && !is_gateway(node)) links[node] = nodes[node]->joining.survey(local(node)).front().heard;
    }
    const Hardware& hardware = plant.radio.hardware;
    for (bool changed = true; std::exchange(changed, false);) {
        for (std::size_t node = 0; node < size(); ++node) {
            for (const HeardLink& link : links[node]) {
                float margin = -static_cast<float>(hardware.sensitivity_dbm);
                for (const Channel channel : hardware.channels)
                    margin += link.signal_dbm[channel] / hardware.channels.size();
                const float cost = costs[number(link.from)] + 1 + std::exp((6 - margin) / 2);
                if (cost >= costs[node]) continue;
                costs[node] = cost;
                parents[node] = number(link.from);
                changed = true;
            }
        }
    }
    return parents;
}

Parcel Rig::parcel_down(std::size_t device, const std::vector<std::size_t>& tree, std::size_t& gateway) {
    Parcel parcel{.direction = Direction::down, .device = address_of(device)};
    for (gateway = tree[device]; tree[gateway] != gateway; gateway = tree[gateway])
        parcel.route.push_back(address_of(gateway));
    return parcel;
}

void Rig::give_plans(const Key& hop_key) {
    const std::vector<std::size_t> parents = tree();
    for (std::size_t node = 0; node < size(); ++node) {
        if (!epoch(node)) continue;
        NodePlan plan{address_of(node)};
        if (parents[node] != node) plan.links.push_back({.neighbour = address_of(parents[node])});
        for (std::size_t child = 0; child < size(); ++child) {
            if (parents[child] == node && child != node)
                plan.links.push_back({.neighbour = address_of(child), .use = Link::Use::down});
        }
        nodes[node]->runner.adopt(local(node), {.plan = std::move(plan), .hop_key = hop_key});
    }
}

Plant plant_of(const std::vector<Position>& gateways, const std::vector<Position>& devices) {
    Plant plant;
    plant.radio.shadowing_db = 0;
    plant.radio.gateway_radios = 2;
    for (const auto* group : {&gateways, &devices}) {
        for (const Position position : *group) {
            const std::size_t node = plant.positions.size();
            plant.directory.devices.push_back({.name = std::to_string(node),
                                               .address = address_of(node),
                                               .role = group == &gateways ? Role::gateway : Role::sensor});
            plant.positions.emplace_back(position);
        }
    }
    return plant;
}

Plant chain(std::size_t devices, std::size_t gateways) {
    std::vector<Position> heads;
    std::vector<Position> line;
    for (std::size_t place = 0; place < gateways; ++place) heads.push_back({0, 3.0 * place});
    for (std::size_t place = 1; place <= devices; ++place) line.push_back({20.0 * place, 0});
    return plant_of(heads, line);
}

Plant grid(std::size_t side, std::size_t gateways) {
    std::vector<Position> heads;
    std::vector<Position> square;
    for (std::size_t place = 0; place < gateways; ++place) {
        const double along = 12.0 * side * (place + 0.5) / gateways;
        heads.push_back({along, along});
    }
    for (std::size_t row = 0; row < side; ++row) {
        for (std::size_t column = 0; column < side; ++column) square.push_back({12.0 * column + 3, 12.0 * row + 3});
    }
    return plant_of(heads, square);
}

}  // namespace punctual::mesh
