#include "punctual/links/diagnosis.hpp"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/dominator_tree.hpp>
#include <numeric>

#include "punctual/mesh/scheduler/link_model.hpp"

namespace punctual::links {
namespace {

namespace model = mesh::scheduler;

/// The gravest first. The first `gone_causes` mean that the node can't be anyone's way.
constexpr std::array<std::string_view, 10> trouble_causes{"state_lost",   "device_silent", "never_heard",   "weak_link",
                                                          "no_route",     "missing",       "path_too_slow", "on_trial",
                                                          "gateway_lost", "no_gateway"};
constexpr std::size_t gone_causes = 3;
constexpr std::size_t planned_channels = 3;
/// An end that has lost this many times the other's share of its links is taken for the one where the change was.
constexpr double clearly_more = 1.5;

std::optional<int> dbm_at(const wire::ChannelLevels& levels, std::size_t place) {
    return place < levels.size() && levels[place] != 0 ? std::optional(-levels[place]) : std::nullopt;
}

/// The median of the nodes' quietest channels, or else a usual radio's floor.
int usual_noise_dbm(const Snapshot& snapshot) {
    std::vector<int> quietest;
    for (const auto& [address, node] : snapshot) {
        if (!node->links.noise.empty()) quietest.push_back(-std::ranges::max(node->links.noise));
    }
    std::ranges::sort(quietest);
    return quietest.empty() ? static_cast<int>(Hardware{}.sensitivity_dbm) : quietest[quietest.size() / 2];
}

double loss_at(int over_noise_db, const Link& link) {
    return model::failure_at(static_cast<float>(over_noise_db) - model::usual::decoding_db,
                             static_cast<float>(link.beacons.value_or(1)));
}

Use use_of(const wire::NodeLinks& near, const wire::NodeLinks& far) {
    const auto way = std::ranges::find(near.ways_up, far.node);
    if (way != near.ways_up.end()) return way == near.ways_up.begin() ? Use::parent : Use::other_way;
    return !far.ways_up.empty() && far.ways_up.front() == near.node ? Use::child : Use::none;
}

}  // namespace

std::string_view name(LinkState state) { return std::array{"lost", "weak", "stale", "good"}.at(number(state)); }

std::string_view name(Weakness weakness) {
    return std::array{"", "signal", "noise", "missed_beacons"}.at(number(weakness));
}

std::string_view name(Use use) { return std::array{"parent", "other_way", "child", ""}.at(number(use)); }

const Link* Device::parent_link() const {
    return !links.empty() && links[0].use == Use::parent ? links.data() : nullptr;
}

std::size_t Device::count(LinkState state) const { return std::ranges::count(links, state, &Link::state); }

void Troubles::add_mark(Address device, std::string_view cause, std::optional<Address> blame) {
    const std::size_t place = std::ranges::find(trouble_causes, cause) - trouble_causes.begin();
    if (place == trouble_causes.size()) return;
    std::size_t& kept =
        causes_.try_emplace(cause == "weak_link" ? blame.value_or(device) : device, place).first->second;
    kept = std::min(kept, place);
}

std::string_view Troubles::of(Address node) const {
    return causes_.contains(node) ? trouble_causes.at(causes_.at(node)) : "";
}

bool Troubles::is_gone(Address node) const { return causes_.contains(node) && causes_.at(node) < gone_causes; }

Diagnosis::Diagnosis(const Directory& directory, Snapshot snapshot, TrueTime now, Troubles troubles)
    : now_(now), troubles_(std::move(troubles)) {
    for (const DeviceEntry& device : directory.devices) snapshot_.insert(snapshot.extract(device.address));
    usual_noise_dbm_ = usual_noise_dbm(snapshot_);
    for (const Address device : troubles_.admitted()) {
        const std::vector<Address> way = way_up(snapshot_, device);
        for (std::size_t hop = 1; hop < way.size(); ++hop)
            in_use_.insert({{way[hop - 1], way[hop]}, {way[hop], way[hop - 1]}});
    }
    pair_up();
    find_changed_nodes(directory);
    find_only_ways(directory);
}

std::optional<Duration> Diagnosis::age(TrueTime told_at, std::optional<Duration> age_then) const {
    return age_then ? std::optional(now_ - told_at + *age_then) : std::nullopt;
}

void Diagnosis::pair_up() {
    const auto pair_of = [&](const Statement& near, const Statement& far) -> Pair& {
        std::vector<Pair>& pairs = pairs_[near.links.node];
        const auto found = std::ranges::find(pairs, &far, [](const Pair& pair) { return pair.far.node; });
        return found != pairs.end() ? *found : pairs.emplace_back(Pair{{&near}, {&far}});
    };
    for (const auto& entry : snapshot_) {
        const Statement& node = *entry.second;
        const auto at_own_end = [&](Address neighbour, const auto& change) {
            const auto other = snapshot_.find(neighbour);
            if (other == snapshot_.end()) return;
            change(pair_of(node, *other->second).near);
            change(pair_of(*other->second, node).far);
        };
        for (const wire::HeardNeighbour& heard : *node.neighbours)
            at_own_end(heard.neighbour, [&](End& end) { end.hears = &heard; });
        for (const wire::LostLink& lost : node.links.lost)
            at_own_end(lost.neighbour, [&](End& end) { end.lost_for = age(node.at, lost.age); });
    }
}

/// Whatever broke one of a node's links, such as an obstruction, has probably weakened its others too.
void Diagnosis::find_changed_nodes(const Directory& directory) {
    const auto lost_share = [&](Address node) {
        const std::vector<Pair>& pairs = pairs_.at(node);
        const auto lost = std::ranges::count_if(pairs, [](const Pair& pair) { return pair.lost_for().has_value(); });
        return static_cast<double>(lost) / static_cast<double>(pairs.size());
    };
    for (const DeviceEntry& node : directory.devices) {
        for (const Pair& pair : pairs_[node.address]) {
            const Address neighbour = pair.far.node->links.node;
            if (!pair.lost_for() || !troubles_.of(neighbour).empty()) continue;
            const double ratio = lost_share(node.address) / lost_share(neighbour);
            // A doubtful case counts against both ends, but not against a gateway and so its whole cell.
            if (ratio < (node.role == Role::gateway ? clearly_more : 1 / clearly_more)) continue;
            Duration& latest = changed_ago_.try_emplace(node.address, Duration::max()).first->second;
            latest = std::min(latest, pair.lost_for().value());
        }
    }
}

void Diagnosis::for_each_channel(const Pair& pair, bool with_noise, const auto& visit) const {
    for (std::size_t place = 0; place < wire::ChannelLevels::static_capacity; ++place) {
        const auto signal_at = [&](const End& end) {
            return end.hears != nullptr ? dbm_at(end.hears->signal, place) : std::nullopt;
        };
        const auto noise_at = [&](const End& end) {
            return with_noise ? dbm_at(end.node->links.noise, place).value_or(usual_noise_dbm_) : usual_noise_dbm_;
        };
        const std::optional<int> near = signal_at(pair.near);
        const std::optional<int> far = signal_at(pair.far);
        if (!near && !far) continue;
        // A direction that was not measured is taken to be like the other.
        const int near_dbm = near ? *near : far.value();
        const int far_dbm = far.value_or(near_dbm);
        visit(ChannelFigures{model::first_channel + static_cast<int>(place), near, far}, std::min(near_dbm, far_dbm),
              std::min(near_dbm - noise_at(pair.near), far_dbm - noise_at(pair.far)));
    }
}

void Diagnosis::add_figures(Link& link, const Pair& pair, bool with_noise) const {
    Few<int, planned_channels> best;
    for_each_channel(pair, with_noise, [&](const ChannelFigures& /*figures*/, int dbm, int over_noise_db) {
        link.signal_dbm = std::max(link.signal_dbm.value_or(dbm), dbm);
        for (int& kept : best)
            std::tie(over_noise_db, kept) = std::pair(std::min(kept, over_noise_db), std::max(kept, over_noise_db));
        if (best.size() < planned_channels) best.push_back(over_noise_db);
    });
    double sum = 0;
    for (const int over_noise_db : best) sum += loss_at(over_noise_db, link);
    if (!best.empty()) link.loss = sum / static_cast<double>(best.size());
}

Link Diagnosis::judge(const Pair& pair) const {
    Link link{pair.far.node->links.node, use_of(pair.near.node->links, pair.far.node->links)};
    link.lost_for = pair.lost_for();
    bool is_dated = true;
    for (const End& end : {pair.near, pair.far}) {
        if (end.hears == nullptr) continue;
        is_dated = is_dated && end.hears->age;
        link.age = std::max(link.age, age(end.node->neighbours_at, end.hears->age));
        link.beacons = std::min(link.beacons.value_or(1), end.hears->beacons / 100.0);
    }
    if (!is_dated) link.age.reset();
    const auto is_doubted = [&](const End& end) {
        const Address node = end.node->links.node;
        const auto changed = changed_ago_.find(node);
        return !troubles_.of(node).empty() ||
               (changed != changed_ago_.end() && link.age.value_or(Duration::max()) > changed->second);
    };
    const bool is_current =
        (link.age && *link.age < measurement_life) || in_use_.contains({pair.near.node->links.node, link.neighbour});
    add_figures(link, pair, true);
    if (link.loss > most_good_loss) {
        Link in_quiet = link;
        add_figures(in_quiet, pair, false);
        link.state = LinkState::weak;
        // The decibel by which receivers differ can tip a marginal link, and is no interference.
        const bool is_noisy = in_quiet.loss <= std::min(most_good_loss, link.loss.value() - most_good_loss);
        link.weakness = is_noisy                            ? Weakness::noise
                        : link.beacons < 1 - most_good_loss ? Weakness::missed_beacons
                                                            : Weakness::signal;
    } else if (is_current && !is_doubted(pair.near) && !is_doubted(pair.far)) {
        link.state = LinkState::good;
    }
    if (link.lost_for) link.state = LinkState::lost;
    return link;
}

/// A node's only way is its immediate dominator, in a graph whose root is the wire that joins the gateways.
void Diagnosis::find_only_ways(const Directory& directory) {
    if (snapshot_.empty()) return;
    const std::size_t wire = number(snapshot_.rbegin()->first) + std::size_t{1};
    boost::adjacency_list<boost::vecS, boost::vecS, boost::bidirectionalS> graph(wire + 1);
    // Boost's algorithm needs every edge to begin at a vertex that the root reaches.
    std::vector<Address> reached;
    const auto reach = [&](std::size_t from, Address node) {
        if (!snapshot_.contains(node) || troubles_.is_gone(node)) return;
        if (in_degree(number(node), graph) == 0) reached.push_back(node);
        add_edge(from, number(node), graph);
    };
    std::vector<std::size_t> gateways;
    for (const DeviceEntry& device : directory.devices) {
        if (device.role != Role::gateway) continue;
        gateways.push_back(number(device.address));
        reach(wire, device.address);
    }
    while (!reached.empty()) {
        const Address node = reached.back();
        reached.pop_back();
        for (const Pair& pair : pairs_[node]) {
            const Link link = judge(pair);
            // A weak link that the plan relies on is a way all the same.
            if (link.state > LinkState::weak || (link.state == LinkState::weak && link.use == Use::child))
                reach(number(node), link.neighbour);
        }
    }
    std::vector<std::size_t> dominators(wire + 1, wire);
    boost::lengauer_tarjan_dominator_tree(graph, wire, dominators.data());
    const auto dominates = [&](std::size_t one, std::size_t other) {
        while (other != one && other != wire) other = dominators[other];
        return other == one;
    };
    for (const auto& entry : snapshot_) {
        const std::size_t node = number(entry.first);
        if (dominators[node] == wire) continue;
        const auto [first, last] = inv_adjacent_vertices(node, graph);
        const auto last_hops = std::count_if(first, last, [&](std::size_t from) { return !dominates(node, from); });
        if (last_hops == 1 || std::ranges::count(gateways, dominators[node]) == 0)
            only_ways_[entry.first] = static_cast<Address>(dominators[node]);
        for (const std::size_t gateway : gateways) {
            if (dominates(gateway, node)) only_gateways_[entry.first] = static_cast<Address>(gateway);
        }
    }
}

Device Diagnosis::device(Address address, Use channels_up_to) const {
    Device device{.address = address, .trouble = troubles_.of(address)};
    const auto found = snapshot_.find(address);
    if (found == snapshot_.end()) return device;
    const auto& [at, node, neighbours_at, neighbours] = *found->second;
    device.plan = node.plan;
    device.way = way_up(snapshot_, address);
    device.way.erase(device.way.begin());
    device.joins = node.joins;
    device.join_age = age(at, node.join_age);
    device.report_age = age(at, node.report_age);
    device.noise_age = age(at, node.noise_age);
    for (std::size_t place = 0; place < node.noise.size(); ++place) {
        if (const auto dbm = dbm_at(node.noise, place))
            device.noise_dbm.emplace_back(model::first_channel + place, *dbm);
    }
    if (const auto pairs = pairs_.find(address); pairs != pairs_.end()) {
        device.links.reserve(pairs->second.size());
        for (const Pair& pair : pairs->second) {
            Link& link = device.links.emplace_back(judge(pair));
            if (link.use > channels_up_to) continue;
            for_each_channel(pair, true, [&](ChannelFigures figures, int /*dbm*/, int over_noise_db) {
                figures.loss = loss_at(over_noise_db, link);
                link.channels.push_back(figures);
            });
        }
    }
    std::ranges::sort(device.links, {}, [](const Link& link) {
        return std::tuple(link.use, -link.signal_dbm.value_or(0), link.neighbour);
    });
    if (only_ways_.contains(address)) device.only_way = only_ways_.at(address);
    if (only_gateways_.contains(address)) device.only_gateway = only_gateways_.at(address);
    return device;
}

std::vector<Device> worst_first(const Directory& directory, const Diagnosis& diagnosis) {
    std::vector<Device> devices;
    for (const DeviceEntry& entry : directory.devices) {
        if (entry.role != Role::gateway) devices.push_back(diagnosis.device(entry.address, Use::parent));
    }
    std::ranges::stable_sort(devices, std::greater(), [](const Device& device) {
        const Link* link = device.parent_link();
        return std::tuple(!device.trouble.empty(), device.plan != wire::PlanState::confirmed,
                          device.count(LinkState::lost) > 0, link != nullptr && link->state == LinkState::weak,
                          device.only_way.has_value(), device.joins, link != nullptr ? link->loss : std::nullopt);
    });
    return devices;
}

}  // namespace punctual::links
