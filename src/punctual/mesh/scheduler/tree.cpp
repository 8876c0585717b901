#include "punctual/mesh/scheduler/tree.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <queue>
#include <utility>

#include "punctual/mesh/scheduler/margins.hpp"

namespace punctual::mesh::scheduler {
namespace {

constexpr int tree_passes = 40;
constexpr int passes_per_routing = 8;

/// No load moves a device to a link that is poorer than this, which has about 5 dB of margin. A higher limit spreads
/// load better, but lets a lesser flow push a promised one onto a link that the survey has overrated.
constexpr float poor_failure = 0.3F;

/// Over the noise: a rival that drowns half of the frames of a usual link.
constexpr float drowning_db = 11;
constexpr float drowning_deviation_db = 6;

/// A relay receives a command, and sends it.
constexpr double slots_per_command = 2;

constexpr double unreachable = std::numeric_limits<double>::infinity();

constexpr double square(double value) { return value * value; }

class TreeSearch {
public:
    TreeSearch(Draft& draft, CommandRouter& router);
    void run();

private:
    struct Uplink {
        RadioIndex to = 0;
        LinkQuality quality;
    };
    /// What a link takes when it carries some load.
    struct Price {
        double sending = 0;    ///< Of the child's time.
        double receiving = 0;  ///< Of the parent's.
        double cost = 0;
        double appointed_bits = 0;  ///< 0 if it is cheaper in windows.
    };
    struct Vertex {
        std::vector<Uplink> uplinks;
        const Uplink* up = nullptr;
        bool gateway = false;
        const GatewayRoles* full = nullptr;  ///< If it is a radio of a full gateway.
        Load load;
        Price price;
        double busy = 0;
        double kept_for_commands = 0;
        double most_busy_for_bursts = unreachable;
        std::size_t children = 0;
        double headroom = 1;  ///< The share of its planned bursts that has not been cut.
        /// Each with the chance that it drowns a usual frame here.
        std::vector<std::pair<RadioIndex, float>> rivals;
    };

    [[nodiscard]] Price price(const Uplink& link, const Load& load) const;
    [[nodiscard]] double strain(RadioIndex radio, double more_busy) const;
    [[nodiscard]] bool has_room(RadioIndex parent) const;
    double cost_of_joining(RadioIndex device, const Uplink& link);
    const Uplink* best_uplink(RadioIndex device, const Uplink* present, double temperature);

    void reprice(RadioIndex device, const Price& price);
    void attach(RadioIndex device, const Uplink& link);
    void detach(RadioIndex device);

    void attach_by_shortest_paths();
    bool attach_by_making_room(RadioIndex device);
    void attach_the_rest();
    void keep_time_for_commands();
    void fit_full_gateways();
    void set_load(RadioIndex device, const Load& load);
    [[nodiscard]] std::vector<double> air_in_use() const;
    void cut_headroom();
    void cut_quotas();
    void commit();

    Draft& draft_;
    const Fitted::Tree& fitted_ = draft_.fitted.tree;
    CommandRouter& router_;
    std::vector<Vertex> vertices_;
    double slot_share_;  ///< Of the cycle, for a slot with an empty frame.
    double full_slot_share_;
    double bit_share_;
    double air_price_;
    std::size_t most_children_;
    /// Where full gateways can't take the planned load, the share of it that their children are sized for.
    double taken_share_ = 1;
};

TreeSearch::TreeSearch(Draft& draft, CommandRouter& router)
    : draft_(draft),
      router_(router),
      vertices_(draft.model.size()),
      slot_share_(static_cast<double>(draft.sizes.slot(0)) / cycle_ticks),
      full_slot_share_(static_cast<double>(draft.sizes.slot(SlotSizes::most_bits)) / cycle_ticks),
      bit_share_((full_slot_share_ - slot_share_) / SlotSizes::most_bits),
      air_price_(draft.air_price()),
      // A large table keeps a third of its places for other ways up, and for commands.
      most_children_(std::max(draft.hardware.neighbours * 2 / 3, std::min<std::size_t>(draft.hardware.neighbours, 8)) -
                     1) {
    for (const RadioIndex radio : draft.model.all()) {
        Vertex& vertex = vertices_[radio];
        vertex.load = draft.demand.loads[radio];
        vertex.gateway = draft.is_gateway(radio);
        if (draft.is_full_gateway(radio)) vertex.full = &draft.roles(radio);
        for (const Earshot::Rival& rival : draft.collisions.earshot()[radio]) {
            float drowns = 0;
            for (const ChannelIndex channel : draft.model.band()) {
                const float over_noise_db = rival.path->signal_dbm[channel] - draft.model[radio].noise_dbm[channel];
                drowns += normal_cdf((over_noise_db - drowning_db) / drowning_deviation_db);
            }
            vertex.rivals.emplace_back(rival.radio, drowns / static_cast<float>(draft.model.band().size()));
        }
        if (vertex.gateway) continue;
        for (const auto neighbour : draft.model[radio].neighbours) {
            const auto quality = draft.model.quality(radio, neighbour.radio);
            if (quality && draft.takes_appointments(neighbour.radio))
                vertex.uplinks.push_back({neighbour.radio, *quality});
        }
    }
}

TreeSearch::Price TreeSearch::price(const Uplink& link, const Load& load) const {
    const Vertex& parent = vertices_[link.to];
    const LinkQuality& quality = link.quality;
    const double hop = load.messages * fitted_.hop_cost + load.haste * fitted_.haste_cost;

    double bits = (load.bits + fitted_.reserved_deviations * std::sqrt(load.bits_variance)) * fitted_.repeats /
                  std::max(quality.delivery, 0.5F);
    if (parent.gateway) bits *= load.last_hop_share() * (parent.full != nullptr ? taken_share_ : 1);
    constexpr double one_message_bits = 100;
    const double share =
        std::max(bits / SlotSizes::most_bits, 1.0) * slot_share_ + std::max(bits, one_message_bits) * bit_share_;
    const double failure_cost =
        parent.full != nullptr ? fitted_.full_gateway_failure_cost : fitted_.appointment_failure_cost;
    Price appointed{
        share, share,
        share * (1 + air_price_ * quality.footprint) + hop + load.messages * quality.appointment_failure * failure_cost,
        std::max(bits, 1.0)};
    if (parent.full != nullptr) {
        // It has room for a few full frames and nothing else, so a few children must gather the load, in even parts.
        const double frames = bits / SlotSizes::most_bits;
        const double slots = std::max(std::round(frames + 0.1), 1.0);
        appointed.receiving = slots * full_slot_share_;
        if (parent.full->polls) appointed.sending = std::max(share, draft_.fitted.polls.span_share);
        appointed.cost += fitted_.overfilling_cost * slots * square(std::max(frames / slots - fitted_.easy_fill, 0.0));
        return appointed;
    }
    if (load.messages >= fitted_.most_window_messages) return appointed;

    const double failure = quality.window_failure;
    const double sending = (load.messages * slot_share_ + load.bits * bit_share_) * (1 + failure);
    const double receiving =
        sending * (parent.gateway ? fitted_.gateway_window_slack : fitted_.window_slack) + slot_share_ / 4;
    const double cost = sending * fitted_.window_slack * (1 + air_price_ * quality.footprint) + slot_share_ / 4 + hop +
                        load.messages * failure * (0.3 + 2 * failure) * fitted_.window_failure_cost;
    return appointed.cost < cost ? appointed : Price{sending, receiving, cost};
}

/// What it costs to make a radio busier.
double TreeSearch::strain(RadioIndex radio, double more_busy) const {
    const Vertex& vertex = vertices_[radio];
    const auto cost = [&](double busy) {
        if (vertex.full != nullptr) {
            const double fill = busy / vertex.full->appointed_share;
            return fitted_.full_gateway_cost * square(square(fill)) +
                   fitted_.extra_slot_cost * std::max(fill - 1.05, 0.0);
        }
        busy += vertex.kept_for_commands;
        // From 70% on, a relay's appointments stop fitting between each other.
        return fitted_.busy_relay_cost * (square(square(busy)) + 6 * square(std::max(busy - 0.7, 0.0)));
    };
    return cost(vertex.busy + more_busy) - cost(vertex.busy);
}

bool TreeSearch::has_room(RadioIndex parent) const {
    return vertices_[parent].gateway || vertices_[parent].children < most_children_;
}

/// Of a detached device, with its subtree.
double TreeSearch::cost_of_joining(RadioIndex device, const Uplink& link) {
    const Load& load = vertices_[device].load;
    const Price first = price(link, load);
    double cost = first.cost + strain(device, first.sending);
    double more_receiving = first.receiving;
    RadioIndex relay = link.to;
    std::size_t hops = 1;
    for (; vertices_[relay].up != nullptr; relay = vertices_[relay].up->to, ++hops) {
        const Vertex& vertex = vertices_[relay];
        const Price next = price(*vertex.up, vertex.load + load);
        cost += next.cost - vertex.price.cost + strain(relay, more_receiving + next.sending - vertex.price.sending);
        more_receiving = next.receiving - vertex.price.receiving;
    }
    draft_.work.add(hops, 60ns);
    return vertices_[relay].gateway && hops <= most_route_hops ? cost + strain(relay, more_receiving) : unreachable;
}

const TreeSearch::Uplink* TreeSearch::best_uplink(RadioIndex device, const Uplink* present, double temperature) {
    const double noise = temperature * std::min(vertices_[device].load.messages, 2.0);
    const Uplink* best = nullptr;
    double least = unreachable;
    for (const Uplink& link : vertices_[device].uplinks) {
        const bool worse_and_poor =
            present != nullptr &&
            link.quality.appointment_failure > std::max(present->quality.appointment_failure, poor_failure);
        if (worse_and_poor || !has_room(link.to)) continue;
        double cost = cost_of_joining(device, link);
        if (noise > 0) cost += noise * std::log(-std::log(draft_.random.uniform()));
        if (cost < least) std::tie(least, best) = std::pair(cost, &link);
    }
    return best;
}

void TreeSearch::reprice(RadioIndex device, const Price& price) {
    Vertex& vertex = vertices_[device];
    vertex.busy += price.sending - vertex.price.sending;
    vertices_[vertex.up->to].busy += price.receiving - vertex.price.receiving;
    vertex.price = price;
}

void TreeSearch::attach(RadioIndex device, const Uplink& link) {
    vertices_[device].up = &link;
    ++vertices_[link.to].children;
    const Load load = vertices_[device].load;
    for (RadioIndex relay = device; vertices_[relay].up != nullptr; relay = vertices_[relay].up->to) {
        const Vertex& vertex = vertices_[relay];
        reprice(relay, price(*vertex.up, vertex.load));
        vertices_[vertex.up->to].load = vertices_[vertex.up->to].load + load;
    }
}

void TreeSearch::detach(RadioIndex device) {
    const Load load = vertices_[device].load;
    for (RadioIndex relay = device; vertices_[relay].up != nullptr; relay = vertices_[relay].up->to) {
        const Vertex& vertex = vertices_[relay];
        reprice(relay, relay == device ? Price{} : price(*vertex.up, vertex.load));
        vertices_[vertex.up->to].load = vertices_[vertex.up->to].load - load;
    }
    --vertices_[vertices_[device].up->to].children;
    vertices_[device].up = nullptr;
}

/// Dijkstra's algorithm, which passes over a parent whose table is full.
void TreeSearch::attach_by_shortest_paths() {
    std::vector<std::vector<std::pair<RadioIndex, std::size_t>>> uplinks_to(vertices_.size());
    for (const RadioIndex device : draft_.model.all()) {
        for (std::size_t place = 0; place < vertices_[device].uplinks.size(); ++place)
            uplinks_to[vertices_[device].uplinks[place].to].emplace_back(device, place);
    }
    using Offer = std::tuple<double, RadioIndex, std::size_t>;
    std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers;
    const auto make_offers = [&](RadioIndex parent, double distance) {
        for (const auto& [device, place] : uplinks_to[parent]) {
            const double length = hop_length(vertices_[device].uplinks[place].quality);
            if (vertices_[device].up == nullptr)
                offers.emplace(distance + length + 0.01 * draft_.random.uniform(), device, place);
        }
    };
    for (const RadioIndex radio : draft_.model.all()) {
        if (vertices_[radio].gateway) make_offers(radio, 0);
    }
    while (!offers.empty()) {
        const auto [distance, device, place] = offers.top();
        offers.pop();
        const Uplink& link = vertices_[device].uplinks[place];
        if (vertices_[device].up != nullptr || !has_room(link.to)) continue;
        attach(device, link);
        make_offers(device, distance);
    }
}

/// Takes the place of a child that can go elsewhere, if only below the device itself.
bool TreeSearch::attach_by_making_room(RadioIndex device) {
    for (const Uplink& link : vertices_[device].uplinks) {
        for (const Uplink& back : vertices_[link.to].uplinks) {
            const RadioIndex child = back.to;
            const Uplink* const former = vertices_[child].up;
            if (former == nullptr || former->to != link.to) continue;
            detach(child);
            attach(device, link);
            const Uplink* const other = best_uplink(child, nullptr, 0);
            if (other == nullptr) detach(device);
            attach(child, other != nullptr ? *other : *former);
            if (other != nullptr) return true;
        }
    }
    return false;
}

/// For the devices whose every possible parent had a full table.
void TreeSearch::attach_the_rest() {
    const std::size_t usual = std::exchange(most_children_, draft_.hardware.neighbours - 1);
    for (bool progress = true; progress;) {
        progress = false;
        for (const RadioIndex device : draft_.model.all()) {
            if (vertices_[device].gateway || vertices_[device].up != nullptr) continue;
            const Uplink* const link = best_uplink(device, nullptr, 0);
            if (link != nullptr) attach(device, *link);
            progress |= link != nullptr || attach_by_making_room(device);
        }
    }
    most_children_ = usual;
}

void TreeSearch::keep_time_for_commands() {
    std::vector<double> busy(vertices_.size());
    std::ranges::transform(vertices_, busy.begin(), [](const Vertex& vertex) { return std::min(vertex.busy, 1.0); });
    router_.sketch(busy);
    const std::vector<int> slots = router_.longest_slots();
    for (const RadioIndex radio : draft_.model.all()) {
        const double commands = vertices_[radio].gateway ? 0 : draft_.radios[radio].commands;
        const double slot = static_cast<double>(slots[radio]) / cycle_ticks;
        const double kept = std::max(fitted_.command_relay_share, (fitted_.free_slots - 1) * slot) +
                            commands * fitted_.share_per_command;
        const double free_slots = std::max(fitted_.free_slots, slots_per_command * commands);
        vertices_[radio].most_busy_for_bursts = commands > 0 ? 1 - free_slots * slot : unreachable;
        vertices_[radio].kept_for_commands = commands > 0 ? std::min(kept, fitted_.most_kept_for_commands) : 0;
    }
}

void TreeSearch::fit_full_gateways() {
    double room = 0;
    double busy = 0;
    for (const Vertex& vertex : vertices_) {
        if (vertex.full == nullptr) continue;
        room += vertex.full->appointed_share;
        busy += vertex.busy;
    }
    if (busy < slot_share_) return;
    // A little over what fits, so that every frame is full. The root damps the step.
    taken_share_ = std::clamp(taken_share_ * std::sqrt(1.05 * room / busy), 0.2, 1.0);
    for (const RadioIndex device : draft_.model.all()) {
        if (const Vertex& vertex = vertices_[device]; vertex.up != nullptr)
            reprice(device, price(*vertex.up, vertex.load));
    }
}

void TreeSearch::set_load(RadioIndex device, const Load& load) {
    const Uplink& link = *vertices_[device].up;
    detach(device);
    vertices_[device].load = vertices_[device].load - std::exchange(draft_.demand.loads[device], load) + load;
    attach(device, link);
}

/// For each radio, the share of each channel's time that frames take which could drown its own.
std::vector<double> TreeSearch::air_in_use() const {
    const double command_share = slot_share_ + fitted_.light_bits * bit_share_;
    std::vector<double> shares(vertices_.size());
    for (const RadioIndex radio : draft_.model.all()) {
        for (const auto& [rival, drowns] : vertices_[radio].rivals)
            shares[radio] += drowns * (vertices_[rival].price.sending + draft_.radios[rival].commands * command_share);
        shares[radio] /= static_cast<double>(draft_.model.band().size());
        draft_.work.add(vertices_[radio].rivals.size(), 5ns);
    }
    return shares;
}

/// Room for bursts is no use where the air could not carry them, and its slots crowd out the traffic that there is.
void TreeSearch::cut_headroom() {
    constexpr double kept = 0.9;
    const double most_air = air_for_bursts(draft_);
    const std::vector<double> air = air_in_use();
    const auto has_room = [&](RadioIndex radio) {
        return air[radio] <= most_air && vertices_[radio].busy <= vertices_[radio].most_busy_for_bursts;
    };
    for (const RadioIndex device : draft_.model.all()) {
        if (vertices_[device].up == nullptr || vertices_[device].headroom < fitted_.least_relay_headroom) continue;
        RadioIndex relay = device;
        while (vertices_[relay].up != nullptr && has_room(relay)) relay = vertices_[relay].up->to;
        const Load& own = draft_.demand.loads[device];
        const Load burst = own - draft_.demand.calm_loads[device];
        if (has_room(relay) || burst.messages <= 0) continue;
        vertices_[device].headroom *= kept;
        set_load(device,
                 own - Load{(1 - kept) * burst.messages, (1 - kept) * burst.bits, (1 - kept) * burst.bits_variance});
    }
}

void TreeSearch::cut_quotas() {
    constexpr double kept = 0.8;
    const auto has_time = [this](const Vertex& relay) {
        return relay.busy <= (relay.kept_for_commands > 0 ? fitted_.most_busy_with_commands : fitted_.most_busy);
    };
    for (const RadioIndex device : draft_.model.all()) {
        const Load& own = draft_.demand.loads[device];
        if (own.bits <= fitted_.light_bits) continue;
        RadioIndex relay = device;
        while (vertices_[relay].up != nullptr && has_time(vertices_[relay])) relay = vertices_[relay].up->to;
        if (vertices_[relay].up == nullptr) continue;
        set_load(device, {own.messages * kept, own.bits * kept, own.bits_variance * square(kept), own.haste});
    }
}

void TreeSearch::commit() {
    std::vector<std::vector<RadioIndex>> children(vertices_.size());
    std::vector<RadioIndex> order;
    const std::vector<double> air = air_in_use();
    for (const RadioIndex radio : draft_.model.all()) {
        draft_.radios[radio].air_in_use = air[radio];
        if (vertices_[radio].gateway) order.push_back(radio);
        if (vertices_[radio].up != nullptr) children[vertices_[radio].up->to].push_back(radio);
    }
    for (std::size_t next = 0; next < order.size(); ++next) {
        const RadioIndex parent = order[next];
        if (draft_.radios[parent].depth == most_route_hops) continue;
        for (const RadioIndex child : children[parent]) {
            const Price& price = vertices_[child].price;
            draft_.adopt(child, parent);
            draft_.radios[child].appointed_bits = price.appointed_bits;
            if (price.appointed_bits == 0) draft_.radios[parent].window_share += price.sending;
            order.push_back(child);
        }
    }
}

void TreeSearch::run() {
    attach_by_shortest_paths();
    attach_the_rest();

    std::vector<RadioIndex> devices;
    for (const RadioIndex radio : draft_.model.all()) {
        if (vertices_[radio].up != nullptr) devices.push_back(radio);
    }
    for (int pass = 0; pass < tree_passes; ++pass) {
        if (pass > 0 && pass % passes_per_routing == 0) keep_time_for_commands();
        // The last fifth of the passes only go downhill.
        const double temperature = fitted_.first_temperature * std::max(1 - pass / (0.8 * tree_passes), 0.0);
        for (std::size_t left = devices.size(); left > 0; --left) {
            std::swap(devices[left - 1], devices[draft_.random.below(static_cast<std::uint32_t>(left))]);
            const RadioIndex device = devices[left - 1];
            const Uplink* const present = vertices_[device].up;
            detach(device);
            const Uplink* const best = best_uplink(device, present, temperature);
            attach(device, best != nullptr ? *best : *present);
        }
        fit_full_gateways();
        // The first passes spread the load.
        if (pass < passes_per_routing) continue;
        cut_headroom();
        cut_quotas();
    }
    attach_the_rest();
    commit();
}

}  // namespace

void grow_tree(Draft& draft, CommandRouter& router) { TreeSearch(draft, router).run(); }

}  // namespace punctual::mesh::scheduler
