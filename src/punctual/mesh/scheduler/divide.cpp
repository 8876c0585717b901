#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>
#include <limits>
#include <map>
#include <queue>

#include "punctual/mesh/scheduler/demand.hpp"
#include "punctual/mesh/scheduler/work.hpp"

namespace punctual::mesh {
namespace {

using namespace scheduler;

constexpr int balancing_rounds = 24;
/// In hops: the longest way round that a device takes to relieve a gateway.
constexpr double most_toll = 3;
/// Commands go in short frames, so a bit of theirs takes a gateway this many times as long as a reading's.
constexpr double command_bit_weight = 3;
/// Two cells are one region if this share of one's links lead into the other. Planned blind to each other, the cells of
/// a crowded hall lost a third of their valves' share.
constexpr double shared_links = 0.03;
/// Cells are not joined beyond this, since one core plans a region while the plant waits.
constexpr std::size_t most_joined_devices = 500;

constexpr std::size_t no_cell = std::numeric_limits<std::size_t>::max();

/// Cells go by their gateways' places in the task.
class Division {
public:
    explicit Division(const PlanningTask& plant) : plant_(plant), model_(plant), hops_(model_.size()) {
        const Demand demand = estimate_demand(plant, model_, SlotSizes(plant.hardware));
        for (const Load& load : demand.loads) bits_.push_back(load.bits);
        for (const ValveDemand& valve : demand.valves) bits_[valve.device] += command_bit_weight * valve.bits;
        for (const RadioIndex radio : model_.all()) {
            for (const auto neighbour : model_[radio].neighbours) {
                if (model_[neighbour.radio].gateway || (!model_[radio].gateway && neighbour.radio < radio)) continue;
                const auto quality = model_.quality(radio, neighbour.radio);
                if (!quality) continue;
                hops_[model_[radio].node].push_back({neighbour.radio, static_cast<float>(hop_length(*quality))});
                if (!model_[radio].gateway) hops_[neighbour.radio].push_back({radio, hops_[radio].back().length});
            }
        }
        work_.add(model_.paths(), work_per_path);
        work_.add(model_.size() + plant.flows.size(), 4us);
    }

    Computed<std::vector<PlanningTask>> run() {
        const std::vector<std::size_t> cells = balanced_cells();
        return {tasks(cells, regions_of(cells)), work_.total()};
    }

    Computed<std::vector<Address>> devices_of(std::size_t cell) {
        const std::vector<std::size_t> cells = balanced_cells();
        std::vector<Address> devices = plant_.devices;
        std::erase_if(devices, [&](Address device) { return cells[model_.find(device).value()] != cell; });
        return {std::move(devices), work_.total()};
    }

private:
    struct Hop {
        RadioIndex to = 0;  ///< A device.
        float length = 0;
    };
    /// How many links lead from one cell to another, or stay within it.
    using Borders = std::map<std::pair<std::size_t, std::size_t>, double>;

    /// Each node's, by Dijkstra's algorithm. Its shortest way to the gateway lies within the cell.
    std::vector<std::size_t> nearest_cells(const std::vector<double>& tolls) {
        std::vector<std::size_t> cells(model_.size(), no_cell);
        std::vector<double> distances(model_.size(), std::numeric_limits<double>::infinity());
        using Reached = std::pair<double, RadioIndex>;
        std::priority_queue<Reached, std::vector<Reached>, std::greater<>> queue;
        const auto reach = [&](RadioIndex node, double distance, std::size_t cell) {
            if (distance >= distances[node]) return;
            distances[node] = distance;
            cells[node] = cell;
            queue.emplace(distance, node);
        };
        for (std::size_t cell = 0; cell < tolls.size(); ++cell)
            reach(model_.find(plant_.gateways[cell].address).value_or(0), tolls[cell], cell);
        while (!queue.empty()) {
            const auto [distance, node] = queue.top();
            queue.pop();
            if (distance > distances[node]) continue;
            for (const Hop hop : hops_[node]) reach(hop.to, distance + hop.length, cells[node]);
            work_.add(hops_[node].size() + 40, 15ns);
        }
        return cells;
    }

    [[nodiscard]] Borders borders_of(const std::vector<std::size_t>& cells) const {
        Borders borders;
        for (const RadioIndex node : model_.all()) {
            if (cells[node] == no_cell) continue;
            double& within = borders[{cells[node], cells[node]}];
            for (const Hop hop : hops_[node])
                ++(cells[hop.to] == cells[node] ? within : borders[{cells[node], cells[hop.to]}]);
        }
        return borders;
    }

    /// A gateway that has more load for each radio than its neighbours charges a toll, which moves their borders.
    std::vector<std::size_t> balanced_cells() {
        std::vector<double> tolls(plant_.gateways.size());
        std::vector<std::size_t> cells = nearest_cells(tolls);
        const Borders borders = borders_of(cells);
        std::vector<std::size_t> best = cells;
        double least_squares = std::numeric_limits<double>::infinity();
        for (int round = 0; round < balancing_rounds && tolls.size() > 1; ++round) {
            std::vector<double> loads(tolls.size());
            for (const RadioIndex node : model_.all()) {
                if (cells[node] != no_cell) loads[cells[node]] += bits_[node] / plant_.gateways[cells[node]].radios;
            }
            double squares = 0;
            for (const double load : loads) squares += load * load;
            if (squares < least_squares) std::tie(least_squares, best) = std::pair(squares, cells);

            const double step = 2 * std::pow(0.88, round);
            for (const auto& [between, links] : borders) {
                const auto [cell, other] = between;
                tolls[cell] += step / 2 * (loads[cell] - loads[other]) / (loads[cell] + loads[other] + 1e-9);
            }
            for (double& toll : tolls) toll = std::clamp(toll, -most_toll / 2, most_toll / 2);
            cells = nearest_cells(tolls);
        }
        return best;
    }

    /// For each cell, one cell that stands for its region.
    [[nodiscard]] std::vector<std::size_t> regions_of(const std::vector<std::size_t>& cells) const {
        const std::size_t count = plant_.gateways.size();
        std::vector<std::size_t> sizes(count);
        for (const std::size_t cell : cells) {
            if (cell != no_cell) ++sizes[cell];
        }
        const Borders borders = borders_of(cells);
        std::vector<double> links(count);
        for (const auto& [between, crossing] : borders) links[between.first] += crossing;
        // Slots that are planned blind meet more often on fewer channels.
        const double least_shared = shared_links * static_cast<double>(model_.band().size()) / PerChannel{}.size();
        std::vector<std::tuple<double, std::size_t, std::size_t>> closest;
        for (const auto& [between, crossing] : borders) {
            if (crossing > least_shared * links[between.first])
                closest.emplace_back(crossing / links[between.first], between.first, between.second);
        }
        std::ranges::sort(closest, std::greater{});

        boost::disjoint_sets_with_storage<> joined(count);
        for (const auto& [share, one, other] : closest) {
            const std::size_t size = sizes[joined.find_set(one)] + sizes[joined.find_set(other)];
            if (joined.find_set(one) == joined.find_set(other) || size > most_joined_devices) continue;
            joined.union_set(one, other);
            sizes[joined.find_set(one)] = size;
        }
        std::vector<std::size_t> regions(count);
        for (std::size_t cell = 0; cell < count; ++cell) regions[cell] = joined.find_set(cell);
        return regions;
    }

    /// In the order of their first gateways.
    [[nodiscard]] std::vector<PlanningTask> tasks(const std::vector<std::size_t>& cells,
                                                  const std::vector<std::size_t>& regions) const {
        std::vector<PlanningTask> tasks;
        std::map<std::size_t, std::size_t> places;
        for (std::size_t cell = 0; cell < regions.size(); ++cell) {
            const auto [place, is_new] = places.emplace(regions[cell], tasks.size());
            if (is_new) tasks.push_back({.hardware = plant_.hardware, .fitted = plant_.fitted});
            tasks[place->second].gateways.push_back(plant_.gateways[cell]);
        }
        const auto task_of = [&](Address address) -> PlanningTask* {
            const auto node = model_.find(address);
            return node && cells[*node] != no_cell ? &tasks[places.at(regions[cells[*node]])] : nullptr;
        };
        for (const Address device : plant_.devices) {
            if (PlanningTask* task = task_of(device)) task->devices.push_back(device);
        }
        for (const FlowSpec& flow : plant_.flows) {
            if (PlanningTask* task = task_of(flow.device)) task->flows.push_back(flow);
        }
        for (const RadioSurvey& report : plant_.survey) {
            if (PlanningTask* task = task_of(report.at.node)) task->survey.push_back(report);
        }
        return tasks;
    }

    const PlanningTask& plant_;
    const LinkModel model_;
    std::vector<std::vector<Hop>> hops_;  ///< By node.
    std::vector<double> bits_;            ///< Each device's load on its gateway.
    Work work_;
};

}  // namespace

Computed<std::vector<PlanningTask>> divide(const PlanningTask& plant) { return Division(plant).run(); }

Computed<std::vector<Address>> cell_of(const PlanningTask& plant, const PlannedGateway& gateway) {
    return Division(plant).devices_of(std::ranges::find(plant.gateways, gateway) - plant.gateways.begin());
}

}  // namespace punctual::mesh
