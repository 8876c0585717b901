#pragma once

#include <string>
#include <vector>

#include "punctual/scenario/flow_events.hpp"
#include "punctual/sim/options.hpp"
#include "punctual/swarm/random_plant.hpp"

namespace punctual::swarm {

/// Every fault is over this long before the end: flows have 60 s to come back, and are then watched for 10 s.
inline constexpr Duration closing_calm = 73s;
inline constexpr std::uint8_t lowest_priority = 3;

/// A fault that a scenario file can't hold.
struct Mishap {
    enum class Kind : std::uint8_t {
        full_disk,
        broken_links,  ///< The gateway's connections are reset once.
        replays,       ///< Frames that hosts have received come again, some of them changed.
        controller_off,
        controller_paused,
        standby_off,
        planned_stop,     ///< The gateway begins to stop. A power_off must follow, which may cut that short.
        replaced,         ///< The `devices` get new hardware. A power_off must begin with it.
        standby_apart,    ///< The standby can't reach the gateways in `devices`.
        controller_mute,  ///< What the primary sends is held back, while it still hears.
        controller_deaf,
        standby_paused,
        historian_off,  ///< The observer that asks for history.
        failing_reads,  ///< Of the gateway's disk, but for those of a start.
        count
    };
    Kind kind = Kind::full_disk;
    Duration at{};
    Duration lasts{};
    std::size_t gateway = 0;
    DeviceIndexes devices{};

    [[nodiscard]] Span span() const { return {TrueTime{at}, TrueTime{at + lasts}}; }
    [[nodiscard]] bool stops_the_controller() const {
        return kind == Kind::controller_off || kind == Kind::controller_paused;
    }
};

/// What is done to a gateway's folder. Only a backup may be taken while the gateway runs, as a snapshot is.
struct FolderFault {
    /// The last backup is `restored` as a copy, or `rolled_back` in place, which leaves no sign.
    enum class Kind : std::uint8_t { backed_up, restored, new_machine, damaged, rolled_back, count };
    Kind kind = Kind::backed_up;
    Duration at{};
    std::size_t gateway = 0;
    double place = 0;  ///< How far into the log the damage begins, from 0 to 1.
    std::size_t entries = 0;
};

/// A change to the list of gateways, while all gateways and controllers are off. To rename a gateway is to list a
/// spare one in its place.
struct Relisting {
    Duration at{};
    DeviceIndexes gateways;
};

/// A plant, and all that happens to it.
struct Trial {
    Plant plant;
    Scenario scenario;
    sim::Options options;
    std::vector<Mishap> mishaps;
    PlantSize size = PlantSize::usual;
    /// Too heavy for their paths, and of the lowest priority.
    FlowIndexes heavy_flows;
    bool standby = false;  ///< A second controller opens every flow, and commands the valves that it has charge of.
    bool standby_only_reads = false;  ///< It opens no valve.
    /// When to ask for some of the history. All that is kept of every flow is asked for at the end.
    std::vector<Duration> history_queries;
    std::vector<FolderFault> folder_faults;
    /// In order. No trial with one has a device that is `replaced`.
    std::vector<Relisting> relistings;
    Duration linger{};  ///< Of the scenario's duration, what was added to give flows longer to return.

    /// All of the plant's, and those of them that are not spare.
    [[nodiscard]] DeviceIndexes gateways() const;
    [[nodiscard]] DeviceIndexes first_gateways() const;
    [[nodiscard]] bool steps_a_clock() const;
};

/// The same seed gives the same trial.
Trial draw_trial(std::uint64_t seed);

/// The plant and every fault, for people.
std::string describe(const Trial& trial);

}  // namespace punctual::swarm
