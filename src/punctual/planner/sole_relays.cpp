#include "punctual/planner/sole_relays.hpp"

#include <fmt/format.h>

#include "punctual/air/survey.hpp"
#include "punctual/mesh/plan/plan.hpp"
#include "punctual/plant/mistakes.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::planner {
namespace {

/// Counting a valve's twice. A relay whose tables and queue are full has no memory for more.
constexpr std::size_t flows_of_a_busy_relay = 32;
/// Listing the links of more can take minutes.
constexpr std::size_t most_devices = 3000;

struct Load {
    std::size_t devices = 0;
    std::size_t sensors = 0;
    std::size_t valves = 0;

    void add(const Load& other) { *this = {devices + other.devices, sensors + other.sensors, valves + other.valves}; }
    [[nodiscard]] std::size_t weight() const { return sensors + 2 * valves; }
};

/// Finds the cut vertices by Hopcroft and Tarjan's search, with all the gateways as its root.
class SoleRelays {
public:
    SoleRelays(const Plant& plant, const std::vector<Load>& own)
        : own_(own), linked_(own.size(), std::vector<bool>(own.size())), order_(own.size()), behind_(own.size()) {
        // Any signal that a radio could lock onto counts as a way round, so no device is named in error.
        survey_links(plant, plant.radio.noise_dbm + plant.radio.lock_db, [this](const SurveyedLink& link) {
            linked_[link.from.device][link.to.device] = linked_[link.to.device][link.from.device] = true;
        });
        for (std::size_t node = 0; node < own.size(); ++node) {
            if (plant.directory.devices[node].role == Role::gateway) order_[node] = root;
        }
        for (std::size_t node = 0; node < own.size(); ++node) {
            if (order_[node] != root) continue;
            visit(node);
            behind_[node] = {};
        }
    }

    /// All that reaches a gateway only through this device.
    [[nodiscard]] const Load& behind(std::size_t device) const { return behind_[device]; }

private:
    static constexpr std::size_t root = 1;

    /// Returns the load of the node's subtree, and the earliest node to which that has a link.
    std::pair<Load, std::size_t> visit(std::size_t node) {
        Load subtree = own_[node];
        std::size_t earliest = order_[node];
        for (std::size_t next = 0; next < own_.size(); ++next) {
            if (!linked_[node][next]) continue;
            if (order_[next] != 0) {
                earliest = std::min(earliest, order_[next]);
                continue;
            }
            order_[next] = ++visited_;
            const auto [load, reaches] = visit(next);
            subtree.add(load);
            if (reaches >= order_[node]) behind_[node].add(load);
            earliest = std::min(earliest, reaches);
        }
        return {subtree, earliest};
    }

    const std::vector<Load>& own_;
    std::vector<std::vector<bool>> linked_;
    std::vector<std::size_t> order_;  ///< Of the visits. 0 until then.
    std::vector<Load> behind_;
    std::size_t visited_ = root;
};

}  // namespace

void check_sole_relays(const Plant& plant) {
    const std::vector<DeviceEntry>& devices = plant.directory.devices;
    std::vector<Load> own(devices.size(), {.devices = 1});
    std::size_t valves = 0;
    std::size_t heaviest = 0;
    for (const FlowEntry& flow : plant.directory.flows) {
        Load& load = own.at(number(flow.spec.device));
        const bool is_valve = flow.spec.direction == Direction::down;
        ++(is_valve ? load.valves : load.sensors);
        valves += is_valve ? 1 : 0;
        heaviest = std::max(heaviest, load.weight());
    }
    if (devices.size() > most_devices || (valves <= mesh::most_routes && heaviest <= flows_of_a_busy_relay)) return;

    const SoleRelays relays(plant, own);
    Mistakes mistakes;
    for (std::size_t device = 0; device < devices.size(); ++device) {
        const Load& behind = relays.behind(device);
        const auto refuse = [&](const std::string& what) {
            mistakes.add("devices.csv", 0,
                         fmt::format("device {} is the only way to {}: put a repeater beside it",
                                     shown(devices[device].name), what));
        };
        if (behind.valves > mesh::most_routes)
            refuse(fmt::format("{} valves, but a relay has routes for {}", behind.valves, mesh::most_routes));
        if (behind.devices >= plant.radio.hardware.neighbours && own[device].weight() > flows_of_a_busy_relay) {
            refuse(fmt::format(
                "{} devices, which leaves it memory for {} flows of its own, counting a valve's twice, and it has {}",
                behind.devices, flows_of_a_busy_relay, own[device].weight()));
        }
    }
    mistakes.throw_if_any();
}

}  // namespace punctual::planner
