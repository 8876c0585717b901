#pragma once

#include <bitset>
#include <map>
#include <span>
#include <vector>

#include "punctual/mesh/scheduler/draft.hpp"

namespace punctual::mesh::scheduler {

/// Finds one path for each valve, over links with several good channels and through relays that readings leave idle.
/// Valves go by their places in `Demand::valves`.
class CommandRouter {
public:
    explicit CommandRouter(Draft& draft);

    /// Routes all valves, blind to the tables, and enters only `DraftRadio::commands`. `busy` is each radio's.
    void sketch(std::span<const double> busy);
    /// For each radio, the ticks of the longest command that it is to pass on, or 0.
    [[nodiscard]] std::vector<int> longest_slots() const;
    /// Gives these valves their routes and `down` links, once the appointments are placed.
    void route(std::span<const std::size_t> valves);
    /// Gives each hop of their routes a way round its next node. When a relay died, that took the valves behind it from
    /// 0.43 of their share to 0.98.
    void add_detours(std::span<const std::size_t> valves);

private:
    /// A link that could take commands to a device.
    struct Inlet {
        RadioIndex from = 0;
        RadioIndex to = 0;
        double cost = 0;   ///< Beside its time.
        double tries = 1;  ///< Weighted towards the worst commands'.
        double commands = 0;
        double bits = 0;
        std::vector<std::pair<int, double>> times;  ///< What `try_time` has found for each slot's length.
    };
    using Route = std::vector<Inlet*>;  ///< From its first node to its last.

    void price_relays(std::span<const double> busy);
    const std::bitset<cycle_ticks>& clear_starts(RadioIndex node, int slot);
    double try_time(Inlet& inlet, int slot);
    void count_routes();
    [[nodiscard]] double relay_cost(RadioIndex device, double regard) const;
    [[nodiscard]] bool is_slow(const Route& route, const ValveDemand& valve);
    [[nodiscard]] double gateway_price(RadioIndex gateway) const;
    [[nodiscard]] bool fits_tables(const Inlet& inlet, const ValveDemand& valve, bool ends_route) const;
    void load(std::size_t valve, double sign);
    void reroute(std::size_t valve, bool within_tables);
    DraftLink& enter(const Inlet& inlet, const ValveDemand& valve, double share, int windows);
    void add_detours(std::size_t valve);

    /// Dijkstra's algorithm, backwards from `ends`, each with its cost so far, to the first node that `is_start`.
    /// `extra_cost` of an inlet is none where it can't be used. `regard` is how much of `busy_costs_` to charge.
    template <class IsStart, class ExtraCost>
    Route search(const ValveDemand& valve, std::span<const std::pair<double, RadioIndex>> ends, IsStart is_start,
                 ExtraCost extra_cost, double regard = 1);

    Draft& draft_;
    const Fitted::Routes& fitted_ = draft_.fitted.routes;
    std::vector<std::vector<Inlet>> inlets_;          ///< By the device that they lead to.
    std::vector<std::vector<const Inlet*>> outlets_;  ///< By gateway.
    std::vector<double> busy_costs_;
    std::vector<bool> hears_a_gateway_;
    /// By node and slot's length, the ticks at which the slot touches no appointment.
    std::map<std::pair<RadioIndex, int>, std::bitset<cycle_ticks>> clear_starts_;
    std::map<const DraftLink*, std::uint8_t> best_priorities_;
    bool has_appointments_ = false;
    std::vector<Route> routes_;
    std::vector<std::size_t> route_counts_;  ///< By node, the flows that it has a route for.
};

}  // namespace punctual::mesh::scheduler
