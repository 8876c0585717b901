#include "punctual/planner/cell_groups.hpp"

#include <cmath>
#include <limits>
#include <numeric>
#include <tuple>
#include <utility>

#include "punctual/core/random.hpp"

namespace punctual::planner {
namespace {

/// Groups of cells. Their cost is the ties that they cut, times the sum of their sizes' cubes. That is 0 for parts
/// that only a wire joins, whatever their sizes, and elsewhere prefers groups of like size.
class Grouping {
public:
    Grouping(const CellTies& ties, std::size_t count)
        : ties_(ties), groups_(ties.size()), sizes_(count), pulls_(ties.size(), std::vector<double>(count)) {
        sizes_[0] = ties.size();
        for (std::size_t cell = 0; cell < ties.size(); ++cell) {
            pulls_[cell][0] = std::accumulate(ties[cell].begin(), ties[cell].end(), 0.0);
        }
        for (std::size_t cell = 0; cell < ties.size(); ++cell) move(cell, cell % count);
    }

    [[nodiscard]] const std::vector<std::size_t>& groups() const { return groups_; }
    [[nodiscard]] double cost() const { return cost_of(cut_, cubes_); }

    /// One step of simulated annealing: moves a cell to another's group, or swaps the two.
    void try_step(Random& random, double temperature) {
        const auto cells = static_cast<std::uint32_t>(groups_.size());
        const std::size_t cell = random.below(cells);
        const std::size_t other = random.below(cells);
        const std::size_t from = groups_[cell];
        const std::size_t to = groups_[other];
        if (from == to) return;
        const bool may_move =
            sizes_[from] > least_area_gateways && (sizes_[to] + 1) * sizes_.size() <= 2 * groups_.size();
        const bool swaps = !may_move || random.chance(0.5);
        double cut = cut_ + pulls_[cell][from] - pulls_[cell][to];
        if (swaps) cut += pulls_[other][to] - pulls_[other][from] + 2 * ties_[cell][other];
        const double rise = cost_of(cut, swaps ? cubes_ : cubes_after(from, to)) - cost();
        if (rise > 0 && !random.chance(std::exp(-rise / temperature))) return;
        move(cell, to);
        if (swaps) move(other, from);
    }

private:
    static double cube(std::size_t size) { return static_cast<double>(size * size * size); }
    /// With groups of one size, it is the cut itself.
    [[nodiscard]] double cost_of(double cut, double cubes) const {
        return cut * cubes * static_cast<double>(sizes_.size() * sizes_.size()) / cube(groups_.size());
    }
    [[nodiscard]] double cubes_after(std::size_t from, std::size_t to) const {
        return cubes_ + cube(sizes_[to] + 1) - cube(sizes_[to]) + cube(sizes_[from] - 1) - cube(sizes_[from]);
    }

    void move(std::size_t cell, std::size_t to) {
        const std::size_t from = std::exchange(groups_[cell], to);
        if (from == to) return;
        cut_ += pulls_[cell][from] - pulls_[cell][to];
        cubes_ = cubes_after(from, to);
        --sizes_[from];
        ++sizes_[to];
        for (std::size_t other = 0; other < groups_.size(); ++other) {
            pulls_[other][from] -= ties_[cell][other];
            pulls_[other][to] += ties_[cell][other];
        }
    }

    const CellTies& ties_;
    std::vector<std::size_t> groups_;
    std::vector<std::size_t> sizes_;
    double cubes_ = cube(groups_.size());
    double cut_ = 0;
    std::vector<std::vector<double>> pulls_;  ///< A cell's ties to each group.
};

}  // namespace

std::vector<std::size_t> group_cells(const CellTies& ties, std::size_t count) {
    constexpr std::uint64_t starts = 4;
    constexpr int temperatures = 100;
    double strongest = 0;
    double weakest = std::numeric_limits<double>::max();
    for (const std::vector<double>& row : ties) {
        for (const double tie : row) {
            strongest = std::max(strongest, tie);
            if (tie > 0) weakest = std::min(weakest, tie);
        }
    }
    std::vector<std::size_t> best = Grouping(ties, count).groups();
    if (strongest == 0) return best;
    // From where every tie may break to where none does.
    const double cooling = std::pow(weakest / static_cast<double>(ties.size()) / strongest, 1.0 / temperatures);
    double least_cost = std::numeric_limits<double>::max();
    for (std::uint64_t start = 0; start < starts; ++start) {
        Random random(start);
        Grouping grouping(ties, count);
        for (int step = 0; step <= temperatures; ++step) {
            const double temperature = strongest * std::pow(cooling, step);
            for (std::size_t i = 0; i < 1000 * ties.size(); ++i) grouping.try_step(random, temperature);
            if (grouping.cost() < least_cost)
                std::tie(least_cost, best) = std::pair(grouping.cost(), grouping.groups());
        }
    }
    return best;
}

}  // namespace punctual::planner
