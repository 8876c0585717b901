#include "punctual/mesh/scheduler/command_routes.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <queue>

namespace punctual::mesh::scheduler {
namespace {

constexpr double ms_per_tick = 0.1;

/// Each valve is routed this often, since the first ones are routed blind to the rest.
constexpr int route_passes = 2;
/// Twelve in a cycle are as close as a short command's retries can follow each other. They take a fifth of the
/// receiver's time, and air when the plan is delivered. With fewer than six, all of a link's channels may fade at once.
constexpr int most_route_windows = 12;
constexpr int fewest_windows = most_route_windows / 2;
/// For a path whose slots alone take this share of the deadline. On ten hops they halved the commands lost.
constexpr int tight_windows = 16;
/// A gateway's radio serves many links, and is idle from the end of each frame until some window opens.
constexpr int most_gateway_windows = 20;

/// The fewest, if they leave time for two dozen tries and each hop's first wait.
int windows_for(const ValveDemand& valve, std::size_t hops, const SlotSizes& sizes, const Fitted::Routes& fitted) {
    const double on_air = static_cast<double>(hops) * sizes.slot(valve.needs.largest_bits) / cycle_ticks;
    const double chances = (sizes.in_cycles(valve.needs.deadline) - on_air) * fewest_windows;
    if (on_air > fitted.tight_share * sizes.in_cycles(valve.needs.deadline)) return tight_windows;
    return chances >= static_cast<double>(24 + hops) ? fewest_windows : most_route_windows;
}

bool has_spare_radio(const Draft& draft, RadioIndex gateway) {
    return draft.roles(gateway).appointed_radios < draft.model[gateway].node_radios;
}

/// A full gateway's radios that take appointments have no time for commands, if it has another.
bool sends_commands(const Draft& draft, RadioIndex radio) {
    return !draft.is_full_gateway(radio) || !draft.takes_appointments(radio) || !has_spare_radio(draft, radio);
}

/// The cycles for which commands gather at a busy gateway, and so may share a frame.
double gathering_cycles(const Draft& draft, RadioIndex gateway) { return has_spare_radio(draft, gateway) ? 0.5 : 1; }

}  // namespace

CommandRouter::CommandRouter(Draft& draft)
    : draft_(draft),
      inlets_(draft.model.size()),
      outlets_(draft.model.size()),
      busy_costs_(draft.model.size()),
      hears_a_gateway_(draft.model.size()),
      routes_(draft.demand.valves.size()),
      route_counts_(draft.model.size()) {
    if (routes_.empty()) return;
    for (const RadioIndex device : draft.model.all()) {
        if (draft.is_gateway(device)) continue;
        std::vector<Inlet>& inlets = inlets_[device];
        for (const auto neighbour : draft.model[device].neighbours) {
            const auto quality = draft.model.quality(neighbour.radio, device);
            if (!quality || !sends_commands(draft, neighbour.radio)) continue;
            const double failure = quality->window_failure;
            const double weakness = std::max(failure - fitted_.weak_failure, 0.0);
            const Inlet inlet{
                draft.model[neighbour.radio].node, device,
                fitted_.weakness_cost * weakness * weakness + fitted_.air_cost * draft.air_price() * quality->footprint,
                1 + fitted_.retry_weight * failure * (0.4 + 0.6 * failure) / (1.05 - failure)};
            // A gateway's radios come in a row, and it sends on the best.
            if (inlets.empty() || inlets.back().from != inlet.from) inlets.push_back(inlet);
            if (inlet.tries < inlets.back().tries) inlets.back() = inlet;
        }
        for (const Inlet& inlet : inlets) {
            if (!draft.is_gateway(inlet.from)) continue;
            outlets_[inlet.from].push_back(&inlet);
            hears_a_gateway_[device] = true;
        }
    }
}

void CommandRouter::price_relays(std::span<const double> busy) {
    for (const RadioIndex radio : draft_.model.all())
        busy_costs_[radio] =
            fitted_.busy_relay_cost * (std::min(busy[radio] * (busy[radio] + 0.3), fitted_.most_busy_share) +
                                       draft_.radios[radio].window_share / 2);
}

const std::bitset<cycle_ticks>& CommandRouter::clear_starts(RadioIndex node, int slot) {
    const auto [known, is_new] = clear_starts_.try_emplace({node, slot});
    if (!is_new) return known->second;
    for (const RadioIndex radio : draft_.model.radios_of(node)) {
        const PerTick<int> runs = draft_.radios[radio].calendar.ticks_until_appointment();
        for (int tick = 0; tick < cycle_ticks; ++tick) {
            if (runs[tick] >= slot + draft_.sizes.pause()) known->second.set(tick);
        }
    }
    draft_.work.add(1, 4us);
    return known->second;
}

/// A try's slot, and the mean wait for a window in which neither end has an appointment.
double CommandRouter::try_time(Inlet& inlet, int slot) {
    const double least = ms_per_tick * (slot + cycle_ticks / 2.0 / most_route_windows);
    if (!has_appointments_) return least;
    const auto known = std::ranges::find(inlet.times, slot, &std::pair<int, double>::first);
    if (known != inlet.times.end()) return known->second;
    const std::bitset<cycle_ticks> clear = clear_starts(inlet.from, slot) & clear_starts(inlet.to, slot);
    int wait = 0;
    int waits = 0;
    // The first round carries the wait over the cycle's end.
    for (int tick = 2 * cycle_ticks - 1; tick >= 0; --tick) {
        wait = clear[tick % cycle_ticks] ? 0 : wait + 1;
        if (tick < cycle_ticks) waits += wait;
    }
    draft_.work.add(1, 1us);
    return inlet.times.emplace_back(slot, least + fitted_.waiting_weight * ms_per_tick * waits / cycle_ticks).second;
}

void CommandRouter::count_routes() {
    for (std::size_t valve = 0; valve < routes_.size(); ++valve) {
        for (const auto& [node, route] : draft_.routes[valve])
            route_counts_[node] += draft_.demand.valves[valve].flows.size();
    }
}

/// With the wait behind other commands.
double CommandRouter::relay_cost(RadioIndex device, double regard) const {
    const double commands = draft_.radios[device].commands;
    // Readings can be led round any other relay, but the first ring has no way round it.
    return busy_costs_[device] * (hears_a_gateway_[device] ? 1 : regard) +
           fitted_.other_command_cost * commands * (1 + commands / 10);
}

bool CommandRouter::is_slow(const Route& route, const ValveDemand& valve) {
    double time = 0;
    for (Inlet* inlet : route) time += inlet->tries * try_time(*inlet, draft_.sizes.slot(valve.needs.largest_bits));
    return time > fitted_.slow_share * ms_per_tick * cycle_ticks * draft_.sizes.in_cycles(valve.needs.deadline);
}

/// Of one more frame. It rises with the share of the gateway's time for commands that is in use.
double CommandRouter::gateway_price(RadioIndex gateway) const {
    const SlotSizes& sizes = draft_.sizes;
    double ticks = 0;
    const double gathering = gathering_cycles(draft_, gateway);
    for (const Inlet* outlet : outlets_[gateway]) {
        if (outlet->commands <= 0) continue;
        ticks += (1 - std::exp(-outlet->commands * gathering)) / gathering * sizes.slot(0) +
                 outlet->commands * (sizes.frame(outlet->bits / outlet->commands) - sizes.frame(0));
    }
    const GatewayRoles& roles = draft_.roles(gateway);
    const double radios = draft_.model[gateway].node_radios;
    const double appointed = static_cast<double>(roles.appointed_radios);
    const double free_radios =
        roles.polls ? roles.polled_command_share : radios - appointed * (roles.full ? roles.appointed_share : 0.75);
    return 1 + fitted_.busy_gateway_cost *
                   std::pow((appointed < radios ? fitted_.time_per_slot : 1) * ticks / cycle_ticks / free_radios, 3);
}

/// A relay on a new route may get a new neighbour on each side.
bool CommandRouter::fits_tables(const Inlet& inlet, const ValveDemand& valve, bool ends_route) const {
    if (!draft_.is_gateway(inlet.from) && route_counts_[inlet.from] + valve.flows.size() > most_routes) return false;
    if (!draft_.is_planned(inlet.from)) return false;
    return (draft_.table_room(inlet.from) >= 2 && draft_.table_room(inlet.to) >= (ends_route ? 1 : 2)) ||
           draft_.are_neighbours(inlet.from, inlet.to);
}

template <class IsStart, class ExtraCost>
CommandRouter::Route CommandRouter::search(const ValveDemand& valve,
                                           std::span<const std::pair<double, RadioIndex>> ends, IsStart is_start,
                                           ExtraCost extra_cost, double regard) {
    std::vector<double> costs(inlets_.size(), std::numeric_limits<double>::infinity());
    std::vector<Inlet*> onward(inlets_.size());
    using Reached = std::pair<double, RadioIndex>;
    std::priority_queue<Reached, std::vector<Reached>, std::greater<>> queue;
    for (const auto& [cost, node] : ends) queue.emplace(costs[node] = cost, node);
    draft_.work.add(inlets_.size(), 4ns);

    const int slot = draft_.sizes.slot(valve.needs.largest_bits);
    Route route;
    while (!queue.empty()) {
        const auto [cost, node] = queue.top();
        queue.pop();
        if (cost > costs[node]) continue;
        if (is_start(node)) {
            for (Inlet* inlet = onward[node]; inlet != nullptr; inlet = onward[inlet->to]) route.push_back(inlet);
            break;
        }
        const double here = cost + relay_cost(node, regard);
        for (Inlet& inlet : inlets_[node]) {
            if (here + inlet.cost + inlet.tries * ms_per_tick * slot >= costs[inlet.from]) continue;
            const std::optional<double> extra = extra_cost(inlet);
            if (!extra) continue;
            const double there = here + inlet.cost + inlet.tries * try_time(inlet, slot) + *extra;
            if (there >= costs[inlet.from]) continue;
            costs[inlet.from] = there;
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
        inlet->bits = std::max(inlet->bits + sign * draft_.demand.valves[valve].bits, 0.0);
        add(draft_.radios[inlet->to].commands);
    }
}

void CommandRouter::reroute(std::size_t valve, bool within_tables) {
    const RadioIndex device = draft_.demand.valves[valve].device;
    load(valve, -1);
    const ValveDemand& demand = draft_.demand.valves[valve];
    const double own_share = 1.0 * draft_.sizes.slot(demand.bits / demand.commands) / draft_.sizes.slot(0) - 1;
    std::map<RadioIndex, double> prices;
    const auto extra_cost = [&](const Inlet& inlet) -> std::optional<double> {
        if (within_tables && !fits_tables(inlet, draft_.demand.valves[valve], inlet.to == device)) return std::nullopt;
        if (!draft_.is_gateway(inlet.from)) return fitted_.new_link_cost / (1 + 8 * inlet.commands);
        if (!prices.contains(inlet.from)) prices[inlet.from] = gateway_price(inlet.from);
        // It needs a frame if no other command is waiting.
        const double company = inlet.commands * gathering_cycles(draft_, inlet.from);
        return prices[inlet.from] * (own_share + std::exp(-company));
    };
    const std::array ends{std::pair(0.0, device)};
    // A valve gives way to readings only as far as its deadline lets it.
    for (const double regard : {1.0, 1.0 / 3, 1.0 / 9}) {
        routes_[valve] = search(
            demand, ends, [&](RadioIndex node) { return draft_.is_gateway(node); }, extra_cost, regard);
        if (!is_slow(routes_[valve], demand)) break;
    }
    load(valve, 1);
}

void CommandRouter::sketch(std::span<const double> busy) {
    price_relays(busy);
    for (int pass = 0; pass < route_passes; ++pass) {
        for (std::size_t valve = 0; valve < routes_.size(); ++valve) reroute(valve, false);
    }
}

std::vector<int> CommandRouter::longest_slots() const {
    std::vector<int> slots(draft_.model.size());
    for (std::size_t valve = 0; valve < routes_.size(); ++valve) {
        const int slot = draft_.sizes.slot(draft_.demand.valves[valve].needs.largest_bits);
        for (const Inlet* inlet : routes_[valve]) slots[inlet->from] = std::max(slots[inlet->from], slot);
    }
    return slots;
}

DraftLink& CommandRouter::enter(const Inlet& inlet, const ValveDemand& valve, double share, int windows) {
    DraftLink& link = draft_.link(inlet.from, inlet.to, Link::Use::down);
    link.messages += share * valve.commands;
    link.bits += share * valve.bits;
    // Windows that must hold a lesser valve's long commands would leave holes for the best one's.
    std::uint8_t& best = best_priorities_.try_emplace(&link, valve.priority).first->second;
    if (valve.priority < best) link.needs = {};
    best = std::min(best, valve.priority);
    if (valve.priority == best) link.needs.include(valve.needs);
    link.essential_bits = std::max(link.essential_bits, valve.needs.largest_bits);
    const int for_load = static_cast<int>(std::ceil(2 * link.bits / SlotSizes::most_bits + link.messages));
    link.wanted_windows = std::max({link.wanted_windows, windows, std::min(for_load, most_route_windows)});
    return link;
}

void CommandRouter::route(std::span<const std::size_t> valves) {
    std::vector<double> busy;
    busy.reserve(draft_.radios.size());
    for (const DraftRadio& radio : draft_.radios) busy.push_back(radio.calendar.busy());
    has_appointments_ = true;
    price_relays(busy);
    count_routes();
    for (int pass = 0; pass < route_passes; ++pass) {
        for (const std::size_t valve : valves) reroute(valve, true);
    }
    for (const std::size_t valve : valves) {
        const ValveDemand& demand = draft_.demand.valves[valve];
        if (!draft_.is_planned(demand.device)) continue;
        // The valves before it have filled some tables.
        reroute(valve, true);
        const int windows = windows_for(demand, routes_[valve].size(), draft_.sizes, fitted_);
        auto hops = static_cast<int>(routes_[valve].size());
        for (const Inlet* inlet : routes_[valve]) {
            const bool is_first = windows >= most_route_windows && draft_.is_gateway(inlet->from);
            DraftLink& link = enter(*inlet, demand, 1, is_first ? most_gateway_windows : windows);
            draft_.routes[valve][inlet->from].way = {&link, hops--};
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
    const auto add_end = [&](RadioIndex node) { ends.emplace_back(2 * fitted_.hop_cost * hops_from(node), node); };
    for (std::size_t hop = main.size() - 1; hop > 0; --hop) {
        add_end(main[hop]->to);
        const RadioIndex start = main[hop - 1]->from;
        const auto extra_cost = [&](const Inlet& inlet) -> std::optional<double> {
            const bool taken =
                draft_.is_gateway(inlet.from) || inlet.from == demand.device || routes.contains(inlet.from);
            if ((taken && inlet.from != start) || !fits_tables(inlet, demand, false)) return std::nullopt;
            const DraftLink* const link = draft_.find_link(inlet.from, inlet.to, Link::Use::down);
            return link != nullptr && link->messages > 0 ? 0 : fitted_.new_detour_link_cost;
        };
        const Route detour = search(
            demand, ends, [&](RadioIndex node) { return node == start; }, extra_cost);
        for (std::size_t left = detour.size(); left > 0; --left) {
            const Inlet& inlet = *detour[left - 1];
            const DraftRoute::Way way{&enter(inlet, demand, fitted_.detour_share, fewest_windows),
                                      hops_from(inlet.to) + 1};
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
