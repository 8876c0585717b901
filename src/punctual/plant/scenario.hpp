#pragma once

#include <filesystem>
#include <variant>
#include <vector>

#include "punctual/plant/plant.hpp"

namespace punctual {

/// Places in `Directory::devices` and `Directory::flows`.
using DeviceIndexes = std::vector<std::size_t>;
using FlowIndexes = std::vector<std::size_t>;

namespace event {

struct Alarm {
    FlowIndexes flows;
    Duration period{};
};
struct Interference {
    Position position;
    double power_dbm = 0;
    std::vector<Channel> channels;
    Duration mean_on{};
    Duration mean_off{};  ///< Zero for always on.

    bool operator==(const Interference&) const = default;
};
struct Obstruct {
    DeviceIndexes devices;
    double loss_db = 0;
};
struct Loss {
    double drop = 0;
    double corrupt = 0;
    DeviceIndexes devices;  ///< All of them, where the file names none.
};
struct PowerOff {
    enum class Disk : std::uint8_t { kept, empty, old };
    /// How long before the event an `old` disk was as it is put back.
    static constexpr Duration old_disk_age = 30s;
    DeviceIndexes devices;
    Disk disk = Disk::kept;
};
struct Pause {
    DeviceIndexes devices;
};
struct Partition {
    struct Side {
        DeviceIndexes gateways;
        bool controller = false;
    };
    std::vector<Side> sides;
};
struct SlowDisk {
    DeviceIndexes devices;
    Duration sync{};
};
struct ClockStep {
    DeviceIndexes devices;
    Duration step{};
};
struct Open {
    FlowIndexes flows;
};

}  // namespace event

struct Event {
    Duration at{};
    std::optional<Duration> lasts;  ///< Absent: to the end.
    std::variant<event::Alarm, event::Interference, event::Obstruct, event::Loss, event::PowerOff, event::Pause,
                 event::Partition, event::SlowDisk, event::ClockStep, event::Open>
        what;
};

/// Times count from the cold start. The defaults are the 120 quiet seconds of `sim` without a scenario.
struct Scenario {
    Duration duration = 120s;
    std::uint64_t seed = 1;
    Duration score_from = 60s;
    Duration score_until = 120s;
    std::vector<Event> events;
};

/// Gives the plant this much longer to settle: puts off the scored seconds, the end, and every event that does not hold
/// from the start. One that does lasts that much longer.
void put_off(Scenario& scenario, Duration time);

/// Throws BadInput.
Scenario load_scenario(const std::filesystem::path& file, const Plant& plant);

}  // namespace punctual
