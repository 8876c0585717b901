#include "punctual/planner/split.hpp"

#include <fmt/format.h>

#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <queue>
#include <set>
#include <utility>

#include "punctual/air/survey.hpp"
#include "punctual/planner/cell_groups.hpp"

namespace punctual::planner {
namespace {

/// The size of plant that the wired side is measured at. Twelve still work as one, and thirty do not.
constexpr double usual_area_gateways = 6;
/// In tries: how much longer than in the whole plant a device's way to a gateway may get. A whole loop is worth one
/// more hop, and fewer crossing links are worth none.
constexpr double detour_for_a_loop = 1.5;
constexpr double detour_for_links = 0.5;
constexpr double no_way = std::numeric_limits<double>::infinity();

/// The shortest ways from each device to a gateway of its own area.
struct Ways {
    std::vector<double> lengths;
    std::vector<std::size_t> next;  ///< A gateway's is itself.
};

/// Gives each device to its nearest gateway, groups those cells into areas, and then moves the borders device by
/// device.
class Splitter {
public:
    explicit Splitter(const Plant& plant)
        : plant_(plant),
          neighbours_(plant.directory.devices.size()),
          area_of_(neighbours_.size()),
          loops_of_(neighbours_.size()) {
        for (std::size_t device = 0; device < neighbours_.size(); ++device) {
            if (is_gateway(device)) gateways_.push_back(device);
        }
        for (const auto [one, other, delivery] : usable_links(plant)) {
            // In tries.
            neighbours_[one].push_back({other, 1 / delivery});
            neighbours_[other].push_back({one, 1 / delivery});
        }
        std::map<std::string, std::set<std::size_t>> loops;
        for (const FlowEntry& flow : plant.directory.flows) {
            if (!flow.loop.empty()) loops[flow.loop].insert(number(flow.spec.device));
        }
        for (const auto& [name, devices] : loops) {
            for (const std::size_t device : devices) loops_of_[device].push_back(loops_.size());
            loops_.push_back({name, {devices.begin(), devices.end()}});
        }
        whole_ = ways_from(gateways_, Cross::yes);
    }

    Split run(std::size_t areas) {
        // Each cell is an area at first, so that only a loop that no small move makes whole ties two cells together.
        join_loops_in(nearest_cells());
        const std::vector<std::size_t> groups = group_cells(ties_between(area_of_), areas);
        std::map<std::size_t, std::size_t> numbers;
        for (const std::size_t group : groups) numbers.try_emplace(group, numbers.size());
        std::vector<std::size_t> grouped = area_of_;
        for (std::size_t& cell : grouped) cell = numbers[groups[cell]];
        join_loops_in(std::move(grouped));
        allow(detour_for_links);
        while (smooth_borders()) {
        }
        Split split{area_of_, areas};
        for (const Loop& loop : loops_) {
            if (is_parted(loop)) split.parted_loops.push_back(loop.name);
        }
        for (std::size_t device = 0; device < area_of_.size(); ++device) {
            if (whole_.lengths[device] == no_way) split.unreached.push_back(device);
        }
        return split;
    }

private:
    struct Neighbour {
        std::size_t device = 0;
        double length = 0;
    };
    struct Loop {
        std::string name;
        DeviceIndexes devices;
    };
    struct Need {
        double most_length = 0;
        std::ptrdiff_t ways_on = 0;
    };
    enum class Cross : bool { no, yes };

    [[nodiscard]] bool is_gateway(std::size_t device) const {
        return plant_.directory.devices[device].role == Role::gateway;
    }
    [[nodiscard]] bool is_parted(const Loop& loop) const {
        return std::ranges::any_of(loop.devices,
                                   [&](auto device) { return area_of_[device] != area_of_[loop.devices[0]]; });
    }
    /// 0 without positions.
    [[nodiscard]] double metres(std::size_t one, std::size_t other) const {
        const auto& from = plant_.positions[one];
        const auto& to = plant_.positions[other];
        return from && to ? std::hypot(from->x_m - to->x_m, from->y_m - to->y_m) : 0;
    }
    [[nodiscard]] DeviceIndexes gateways_of(const std::set<std::size_t>& areas) const {
        DeviceIndexes found = gateways_;
        std::erase_if(found, [&](std::size_t gateway) { return !areas.contains(area_of_[gateway]); });
        return found;
    }

    /// By Dijkstra's algorithm. `cross` is whether a way may cross a border.
    [[nodiscard]] Ways ways_from(const DeviceIndexes& roots, Cross cross) const {
        Ways ways{std::vector(neighbours_.size(), no_way), std::vector<std::size_t>(neighbours_.size())};
        using Reached = std::pair<double, std::size_t>;
        std::priority_queue<Reached, std::vector<Reached>, std::greater<>> queue;
        const auto reach = [&](std::size_t device, double length, std::size_t next) {
            if (length >= ways.lengths[device]) return;
            ways.lengths[device] = length;
            ways.next[device] = next;
            queue.emplace(length, device);
        };
        for (const std::size_t root : roots) reach(root, 0, root);
        while (!queue.empty()) {
            const auto [length, device] = queue.top();
            queue.pop();
            if (length > ways.lengths[device]) continue;
            for (const Neighbour neighbour : neighbours_[device]) {
                const bool is_open = cross == Cross::yes || area_of_[neighbour.device] == area_of_[device];
                if (is_open && !is_gateway(neighbour.device))
                    reach(neighbour.device, length + neighbour.length, device);
            }
        }
        return ways;
    }

    /// How many neighbours in the device's area are nearer to a gateway, up to two: one to use and one to spare.
    [[nodiscard]] std::ptrdiff_t ways_on(std::size_t device, const Ways& ways) const {
        return std::min<std::ptrdiff_t>(2, std::ranges::count_if(neighbours_[device], [&](Neighbour neighbour) {
                                            return area_of_[neighbour.device] == area_of_[device] &&
                                                   ways.lengths[neighbour.device] < ways.lengths[device];
                                        }));
    }

    /// For each device, a place in `gateways_`. One that no gateway reaches goes with the nearest device that is
    /// reached.
    [[nodiscard]] std::vector<std::size_t> nearest_cells() const {
        DeviceIndexes reached(neighbours_.size());
        std::iota(reached.begin(), reached.end(), 0);
        std::erase_if(reached, [&](std::size_t device) { return whole_.lengths[device] == no_way; });
        std::vector<std::size_t> cells;
        for (std::size_t device = 0; device < neighbours_.size(); ++device) {
            std::size_t on = device;
            if (whole_.lengths[on] == no_way)
                on = std::ranges::min(reached, {}, [&](std::size_t other) { return metres(device, other); });
            while (!is_gateway(on)) on = whole_.next[on];
            cells.push_back(static_cast<std::size_t>(std::ranges::lower_bound(gateways_, on) - gateways_.begin()));
        }
        return cells;
    }

    [[nodiscard]] CellTies ties_between(const std::vector<std::size_t>& cells) const {
        CellTies ties(gateways_.size(), std::vector<double>(gateways_.size()));
        const auto tie = [&](std::size_t one, std::size_t other, double weight) {
            if (cells[one] == cells[other]) return;
            ties[cells[one]][cells[other]] += weight / 2;
            ties[cells[other]][cells[one]] += weight / 2;
        };
        for (std::size_t device = 0; device < cells.size(); ++device) {
            for (const Neighbour neighbour : neighbours_[device]) tie(device, neighbour.device, 1);
        }
        // Parting a loop weighs as if all the links of its devices crossed.
        for (const Loop& loop : loops_) {
            for (const std::size_t device : loop.devices) {
                const auto links = static_cast<double>(1 + neighbours_[device].size());
                for (const std::size_t other : loop.devices)
                    tie(device, other, links / static_cast<double>(loop.devices.size()));
            }
        }
        // Less than a link for all of a gateway's ties, so it decides only between parts that no link joins.
        for (const std::size_t gateway : gateways_) {
            double nearest_m = no_way;
            for (const std::size_t other : gateways_) {
                if (other != gateway) nearest_m = std::min(nearest_m, 1 + metres(gateway, other));
            }
            for (const std::size_t other : gateways_)
                tie(gateway, other, nearest_m / (1 + metres(gateway, other)) / static_cast<double>(gateways_.size()));
        }
        return ties;
    }

    /// The parted loops and then the crossing links that these devices have a part in.
    [[nodiscard]] std::pair<std::size_t, std::size_t> cost_around(const std::set<std::size_t>& devices) const {
        std::set<std::size_t> parted;
        std::size_t link_ends = 0;
        for (const std::size_t device : devices) {
            for (const std::size_t loop : loops_of_[device]) {
                if (is_parted(loops_[loop])) parted.insert(loop);
            }
            for (const Neighbour neighbour : neighbours_[device]) {
                if (area_of_[neighbour.device] != area_of_[device])
                    link_ends += devices.contains(neighbour.device) ? 1 : 2;
            }
        }
        return {parted.size(), link_ends};
    }

    [[nodiscard]] bool all_keep_their_ways(const std::set<std::size_t>& areas) const {
        const Ways ways = ways_from(gateways_of(areas), Cross::no);
        for (std::size_t device = 0; device < area_of_.size(); ++device) {
            if (!areas.contains(area_of_[device]) || whole_.lengths[device] == no_way) continue;
            if (ways.lengths[device] > needs_[device].most_length) return false;
            if (ways_on(device, ways) < needs_[device].ways_on) return false;
        }
        return true;
    }

    /// Moves the devices if that lowers the cost, and leaves every device a good way. Returns whether it did.
    bool try_move(const std::set<std::size_t>& devices, std::size_t to) {
        const auto before = cost_around(devices);
        std::map<std::size_t, std::size_t> homes;
        std::set<std::size_t> areas{to};
        for (const std::size_t device : devices) areas.insert(homes[device] = std::exchange(area_of_[device], to));
        if (cost_around(devices) < before && all_keep_their_ways(areas)) return true;
        for (const auto& [device, home] : homes) area_of_[device] = home;
        return false;
    }

    /// Tries the loop in each of its areas, first where most of it is: alone, and then with the relays that it needs.
    void join(const Loop& loop) {
        if (!is_parted(loop)) return;
        std::map<std::size_t, int> members;
        for (const std::size_t device : loop.devices) ++members[area_of_[device]];
        std::vector<std::pair<std::size_t, int>> areas(members.begin(), members.end());
        std::ranges::stable_sort(areas, std::greater{}, &std::pair<std::size_t, int>::second);
        for (const auto& [area, count] : areas) {
            std::set<std::size_t> devices(loop.devices.begin(), loop.devices.end());
            if (try_move(devices, area)) return;
            const Ways ways = ways_from(gateways_of({area}), Cross::yes);
            for (std::size_t on : loop.devices) {
                for (; ways.lengths[on] != no_way && !is_gateway(on); on = ways.next[on]) devices.insert(on);
            }
            if (try_move(devices, area)) return;
        }
    }

    /// Sets what the moves that follow must leave each device: no less than it has, unless within that detour.
    void allow(double detour) {
        const Ways ways = ways_from(gateways_, Cross::no);
        needs_.clear();
        for (std::size_t device = 0; device < area_of_.size(); ++device)
            needs_.push_back({std::max(ways.lengths[device], whole_.lengths[device] + detour), ways_on(device, ways)});
    }

    void join_loops_in(std::vector<std::size_t> areas) {
        area_of_ = std::move(areas);
        allow(detour_for_a_loop);
        for (const Loop& loop : loops_) join(loop);
    }

    /// Offers each device to the areas that it has links to. Returns whether any moved.
    bool smooth_borders() {
        bool moved = false;
        for (std::size_t device = 0; device < area_of_.size(); ++device) {
            if (is_gateway(device)) continue;
            std::set<std::size_t> areas;
            for (const Neighbour neighbour : neighbours_[device]) areas.insert(area_of_[neighbour.device]);
            areas.erase(area_of_[device]);
            for (const std::size_t area : areas) moved |= try_move({device}, area);
        }
        return moved;
    }

    const Plant& plant_;
    std::vector<std::vector<Neighbour>> neighbours_;
    std::vector<std::size_t> area_of_;
    std::vector<std::vector<std::size_t>> loops_of_;  ///< For each device, places in `loops_`.
    std::vector<Loop> loops_;
    DeviceIndexes gateways_;
    Ways whole_;
    std::vector<Need> needs_;
};

}  // namespace

Split split_plant(const Plant& plant, std::optional<std::size_t> areas) {
    const auto gateways =
        static_cast<std::size_t>(std::ranges::count(plant.directory.devices, Role::gateway, &DeviceEntry::role));
    const std::size_t most = gateways / least_area_gateways;
    const auto usual = static_cast<std::size_t>(std::lround(static_cast<double>(gateways) / usual_area_gateways));
    const std::size_t count = areas.value_or(std::max<std::size_t>(1, std::min(std::max<std::size_t>(usual, 2), most)));
    if (count > most) {
        throw BadInput(
            fmt::format("devices.csv has {} gateways, but {} need {}: an area has at least {}, so that it can lose one",
                        gateways, count == 1 ? "one area would" : fmt::format("{} areas would", count),
                        count * least_area_gateways, least_area_gateways));
    }
    return Splitter(plant).run(count);
}

}  // namespace punctual::planner
