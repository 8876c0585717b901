#include "punctual/mesh/scheduler/command_routes.hpp"

#include <algorithm>
#include <bitset>
#include <cmath>
#include <limits>
#include <numeric>
#include <queue>

namespace punctual::mesh::scheduler {
namespace {

// Costs are about the milliseconds that a command loses, at 250 kbit/s. They were fitted with those of tree.cpp.
constexpr double hop_cost = 2.5;
constexpr double retry_cost = 19;
/// A link that fails more than this does so for seconds at a time, which no retry mends. A busy relay is better.
constexpr double weak_failure = 0.25;
constexpr double weakness_cost = 1500;
constexpr double air_cost = 1.4;
/// A command waits for a busy relay, and pre-empts its children. The first ring can least afford that.
constexpr double busy_relay_cost = 80;
/// The two ends are never free together, so a command that may not pre-empt would get no try at all.
constexpr double no_room_cost = 60;
constexpr double busy_gateway_cost = 33;
/// What a frame takes of a radio that is kept for commands, with its retries and its wait for a window. In a gap,
/// frames follow each other, and this price would send all commands through one relay.
constexpr double time_per_slot = 1.5;
/// A new link costs the plan a dozen windows, and a command that joins a busy link often shares a frame.
constexpr double new_link_cost = 0.8;
constexpr double new_detour_link_cost = 2;

/// Each valve is routed this often, since the first ones are routed blind to the rest.
constexpr int passes = 2;
/// Twelve in a cycle are as close as a short command's retries can follow each other. They take a fifth of the
/// receiver's time, and air when the plan is delivered. With fewer than six, all of a link's channels may fade at once.
constexpr int most_windows = 12;
constexpr int fewest_windows = most_windows / 2;
/// The share of its commands that a detour is planned for.
constexpr double detour_share = 0.03;

/// The fewest, if they leave time for two dozen tries and each hop's first wait.
int windows_for(const ValveDemand& valve, std::size_t hops, const SlotSizes& sizes) {
    const double on_air = static_cast<double>(hops) * sizes.slot(valve.needs.largest_bits) / cycle_ticks;
    const double chances = (sizes.in_cycles(valve.needs.deadline) - on_air) * fewest_windows;
    return chances >= static_cast<double>(24 + hops) ? fewest_windows : most_windows;
}

}  // namespace

CommandRouter::CommandRouter(Draft& draft)
    : draft_(draft),
      inlets_(draft.model.size()),
      outlets_(draft.model.size()),
      busy_costs_(draft.model.size()),
      routes_(draft.demand.valves.size()),
      route_counts_(draft.model.size()) {
    if (routes_.empty()) return;
    for (const RadioIndex device : draft.model.all()) {
        if (draft.is_gateway(device)) continue;
        std::vector<Inlet>& inlets = inlets_[device];
        for (const auto neighbour : draft.model[device].neighbours) {
            const auto quality = draft.model.quality(neighbour.radio, device);
            if (!quality) continue;
            const double failure = quality->window_failure;
            const double weakness = std::max(failure - weak_failure, 0.0);
            const Inlet inlet{draft.model[neighbour.radio].node, device,
                              hop_cost + retry_cost * failure * (0.4 + 0.6 * failure) / (1.05 - failure) +
                                  weakness_cost * weakness * weakness +
                                  air_cost * draft.air_price() * quality->footprint};
            // A gateway's radios come in a row, and it sends on the best.
            if (inlets.empty() || inlets.back().from != inlet.from) inlets.push_back(inlet);
            inlets.back().cost = std::min(inlets.back().cost, inlet.cost);
        }
        for (const Inlet& inlet : inlets) {
            if (draft.is_gateway(inlet.from)) outlets_[inlet.from].push_back(&inlet);
        }
    }
}

void CommandRouter::price_relays(std::span<const double> busy) {
    for (const RadioIndex radio : draft_.model.all())
        busy_costs_[radio] =
            busy_relay_cost * (busy[radio] * (busy[radio] + 0.3) + draft_.radios[radio].window_share / 2);
}

void CommandRouter::price_links_without_room() {
    int slot = 0;
    for (const ValveDemand& valve : draft_.demand.valves)
        slot = std::max(slot, draft_.sizes.slot(valve.needs.largest_bits) + draft_.sizes.pause());
    std::vector<std::bitset<cycle_ticks>> clear(draft_.radios.size());
    for (const RadioIndex radio : draft_.model.all()) {
        const PerTick<int> runs = draft_.radios[radio].calendar.ticks_until_appointment();
        for (int tick = 0; tick < cycle_ticks; ++tick) {
            if (runs[tick] >= slot) clear[draft_.model[radio].node].set(tick);
        }
    }
    draft_.work.add(clear.size(), 4us);
    for (std::vector<Inlet>& inlets : inlets_) {
        for (Inlet& inlet : inlets) inlet.cost += (clear[inlet.from] & clear[inlet.to]).none() ? no_room_cost : 0;
    }
}

void CommandRouter::count_routes() {
    for (std::size_t valve = 0; valve < routes_.size(); ++valve) {
        for (const auto& [node, route] : draft_.routes[valve])
            route_counts_[node] += draft_.demand.valves[valve].flows.size();
    }
}

/// With the wait behind other commands.
double CommandRouter::relay_cost(RadioIndex device) const {
    const double commands = draft_.radios[device].commands;
    return busy_costs_[device] + commands * (0.9 + 0.09 * commands);
}

/// Of one more frame. It rises with the share of the gateway's time for commands that is in use.
double CommandRouter::gateway_price(RadioIndex gateway) const {
    const SlotSizes& sizes = draft_.sizes;
    constexpr double command_bits = 120;
    double ticks = 0;
    for (const Inlet* outlet : outlets_[gateway]) {
        if (outlet->commands <= 0) continue;
        ticks += (1 - std::exp(-outlet->commands)) * sizes.slot(0) +
                 outlet->commands * (sizes.frame(command_bits) - sizes.frame(0));
    }
    const GatewayRoles& roles = draft_.roles(gateway);
    const double radios = draft_.model[gateway].node_radios;
    const double appointed = static_cast<double>(roles.appointed_radios);
    const double free_radios = radios - appointed * (roles.full ? roles.appointed_share : 0.75);
    return 1 + busy_gateway_cost *
                   std::pow((appointed < radios ? time_per_slot : 1) * ticks / cycle_ticks / free_radios, 3);
}

/// A relay on a new route may get a new neighbour on each side.
bool CommandRouter::fits_tables(const Inlet& inlet, const ValveDemand& valve, bool ends_route) const {
    if (!draft_.is_gateway(inlet.from) && route_counts_[inlet.from] + valve.flows.size() > most_routes) return false;
    if (!draft_.is_planned(inlet.from)) return false;
    return (draft_.table_room(inlet.from) >= 2 && draft_.table_room(inlet.to) >= (ends_route ? 1 : 2)) ||
           draft_.are_neighbours(inlet.from, inlet.to);
}

template <class IsStart, class ExtraCost>
CommandRouter::Route CommandRouter::search(std::span<const std::pair<double, RadioIndex>> ends, IsStart is_start,
                                           ExtraCost extra_cost) {
    std::vector<double> costs(inlets_.size(), std::numeric_limits<double>::infinity());
    std::vector<Inlet*> onward(inlets_.size());
    using Reached = std::pair<double, RadioIndex>;
    std::priority_queue<Reached, std::vector<Reached>, std::greater<>> queue;
    for (const auto& [cost, node] : ends) queue.emplace(costs[node] = cost, node);
    draft_.work.add(inlets_.size(), 4ns);

    Route route;
    while (!queue.empty()) {
        const auto [cost, node] = queue.top();
        queue.pop();
        if (cost > costs[node]) continue;
        if (is_start(node)) {
            for (Inlet* inlet = onward[node]; inlet != nullptr; inlet = onward[inlet->to]) route.push_back(inlet);
            break;
        }
        const double here = cost + relay_cost(node);
        for (Inlet& inlet : inlets_[node]) {
            if (here + inlet.cost >= costs[inlet.from]) continue;
            const std::optional<double> extra = extra_cost(inlet);
            if (!extra || here + inlet.cost + *extra >= costs[inlet.from]) continue;
            costs[inlet.from] = here + inlet.cost + *extra;
            onward[inlet.from] = &inlet;
            queue.emplace(costs[inlet.from], inlet.from);
        }
        draft_.work.add(inlets_[node].size(), 40ns);
    }
    return route;
}

void CommandRouter::load(std::size_t valve, double sign) {
    const auto add = [&](double& commands) {
        commands += sign * draft_.demand.valves[valve].commands;
        if (commands < 1e-9) commands = 0;
    };
    for (Inlet* inlet : routes_[valve]) {
        add(inlet->commands);
        add(draft_.radios[inlet->to].commands);
    }
}

void CommandRouter::reroute(std::size_t valve, bool within_tables) {
    const RadioIndex device = draft_.demand.valves[valve].device;
    load(valve, -1);
    std::map<RadioIndex, double> prices;
    const auto extra_cost = [&](const Inlet& inlet) -> std::optional<double> {
        if (within_tables && !fits_tables(inlet, draft_.demand.valves[valve], inlet.to == device)) return std::nullopt;
        if (!draft_.is_gateway(inlet.from)) return new_link_cost / (1 + 8 * inlet.commands);
        if (!prices.contains(inlet.from)) prices[inlet.from] = gateway_price(inlet.from);
        // Its own bits take about a fifth of a frame's time, and it needs a frame if no other command is waiting.
        return prices[inlet.from] * (0.22 + std::exp(-inlet.commands));
    };
    const std::array ends{std::pair(0.0, device)};
    routes_[valve] = search(
        ends, [&](RadioIndex node) { return draft_.is_gateway(node); }, extra_cost);
    load(valve, 1);
}

void CommandRouter::sketch(std::span<const double> busy) {
    price_relays(busy);
    for (int pass = 0; pass < passes; ++pass) {
        for (std::size_t valve = 0; valve < routes_.size(); ++valve) reroute(valve, false);
    }
}

DraftLink& CommandRouter::enter(const Inlet& inlet, const ValveDemand& valve, double share, int windows) {
    DraftLink& link = draft_.link(inlet.from, inlet.to, Link::Use::down);
    link.messages += share * valve.commands;
    link.bits += share * valve.bits;
    link.needs.include(valve.needs);
    link.essential_bits = std::max(link.essential_bits, valve.needs.largest_bits);
    const int for_load = static_cast<int>(std::ceil(2 * link.bits / SlotSizes::most_bits + link.messages));
    link.wanted_windows = std::max({link.wanted_windows, windows, std::min(for_load, most_windows)});
    return link;
}

void CommandRouter::route(std::span<const std::size_t> valves) {
    std::vector<double> busy;
    busy.reserve(draft_.radios.size());
    for (const DraftRadio& radio : draft_.radios) busy.push_back(radio.calendar.busy());
    price_relays(busy);
    if (!valves.empty()) price_links_without_room();
    count_routes();
    for (int pass = 0; pass < passes; ++pass) {
        for (const std::size_t valve : valves) reroute(valve, true);
    }
    for (const std::size_t valve : valves) {
        const ValveDemand& demand = draft_.demand.valves[valve];
        if (!draft_.is_planned(demand.device)) continue;
        // The valves before it have filled some tables.
        reroute(valve, true);
        const int windows = windows_for(demand, routes_[valve].size(), draft_.sizes);
        auto hops = static_cast<int>(routes_[valve].size());
        for (const Inlet* inlet : routes_[valve]) {
            draft_.routes[valve][inlet->from].way = {&enter(*inlet, demand, 1, windows), hops--};
            route_counts_[inlet->from] += demand.flows.size();
        }
    }
}

void CommandRouter::add_detours(std::span<const std::size_t> valves) {
    for (const std::size_t valve : valves) {
        if (!draft_.routes[valve].empty()) add_detours(valve);
    }
}

/// They are made from the valve backwards. So each can end on any node whose way avoids the one that it goes round.
void CommandRouter::add_detours(std::size_t valve) {
    const ValveDemand& demand = draft_.demand.valves[valve];
    std::map<RadioIndex, DraftRoute>& routes = draft_.routes[valve];
    const Route& main = routes_[valve];
    const auto hops_from = [&](RadioIndex node) { return node == demand.device ? 0 : routes.at(node).way.hops; };

    std::vector<std::pair<double, RadioIndex>> ends;
    const auto add_end = [&](RadioIndex node) { ends.emplace_back(2 * hop_cost * hops_from(node), node); };
    for (std::size_t hop = main.size() - 1; hop > 0; --hop) {
        add_end(main[hop]->to);
        const RadioIndex start = main[hop - 1]->from;
        const auto extra_cost = [&](const Inlet& inlet) -> std::optional<double> {
            const bool taken =
                draft_.is_gateway(inlet.from) || inlet.from == demand.device || routes.contains(inlet.from);
            if ((taken && inlet.from != start) || !fits_tables(inlet, demand, false)) return std::nullopt;
            const DraftLink* const link = draft_.find_link(inlet.from, inlet.to, Link::Use::down);
            return link != nullptr && link->messages > 0 ? 0 : new_detour_link_cost;
        };
        const Route detour = search(
            ends, [&](RadioIndex node) { return node == start; }, extra_cost);
        for (std::size_t left = detour.size(); left > 0; --left) {
            const Inlet& inlet = *detour[left - 1];
            const DraftRoute::Way way{&enter(inlet, demand, detour_share, fewest_windows), hops_from(inlet.to) + 1};
            if (inlet.from == start) {
                routes[start].detour = way;
            } else {
                routes[inlet.from] = {.way = way, .only_for_detours = true};
                route_counts_[inlet.from] += demand.flows.size();
                add_end(inlet.from);
            }
        }
    }
}

}  // namespace punctual::mesh::scheduler
