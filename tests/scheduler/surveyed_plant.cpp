#include "scheduler/surveyed_plant.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "punctual/air/survey.hpp"
#include "punctual/core/random.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t most_heard = 32;
constexpr double error_db = 1.5;
/// Fading lets some beacons through on a channel whose mean is this far under the sensitivity.
constexpr double faintest_db = 6;

/// With a deviation of 1, and nearly normal.
double error(Random& random) { return 2 * (random.uniform() + random.uniform() + random.uniform() - 1.5); }

}  // namespace

PlanningTask surveyed_plant(const Plant& plant, std::uint64_t seed) {
    const std::vector<DeviceEntry>& devices = plant.directory.devices;
    const auto gateway_radios = static_cast<std::uint8_t>(plant.radio.gateway_radios);
    PlanningTask task{.hardware = plant.radio.hardware};
    for (const DeviceEntry& device : devices) {
        if (device.role == Role::gateway)
            task.gateways.push_back({device.address, radio_group(task.gateways.size()), gateway_radios});
        if (device.role != Role::gateway) task.devices.push_back(device.address);
    }
    std::ranges::sort(task.devices);
    for (const FlowEntry& flow : plant.directory.flows) task.flows.push_back(flow.spec);

    const double floor_dbm = task.hardware.sensitivity_dbm - faintest_db;
    std::map<RadioId, std::map<Address, ByChannel<float>>> over_floor;
    survey_links(plant, floor_dbm, [&](const SurveyedLink& link) {
        const DeviceEntry& from = devices[link.from.device];
        const RadioId at{devices[link.to.device].address, static_cast<std::uint8_t>(link.to.radio)};
        over_floor[at][from.address][link.channel] +=
            static_cast<float>((link.rssi_dbm - floor_dbm) / (from.role == Role::gateway ? gateway_radios : 1));
    });

    Random random(seed);
    const auto& band = task.hardware.channels;
    for (const auto& [at, neighbours] : over_floor) {
        std::vector<std::pair<double, Address>> strongest;
        for (const auto& [from, db] : neighbours) {
            const double mean =
                std::accumulate(db.values.begin(), db.values.end(), 0.0) / static_cast<double>(band.size());
            if (mean > faintest_db / 2) strongest.emplace_back(mean, from);
        }
        std::ranges::sort(strongest, std::greater{});
        strongest.resize(std::min({strongest.size(), most_heard, task.hardware.neighbours}));
        RadioSurvey& report = task.survey.emplace_back(RadioSurvey{at});
        report.noise_dbm.values.fill(static_cast<float>(plant.radio.noise_dbm));
        for (const auto& [mean, from] : strongest) {
            HeardLink& link = report.heard.emplace_back(HeardLink{from});
            for (const Channel channel : band)
                link.signal_dbm[channel] =
                    static_cast<float>(floor_dbm + neighbours.at(from)[channel] + error_db * error(random));
        }
    }
    return task;
}

}  // namespace punctual::mesh
