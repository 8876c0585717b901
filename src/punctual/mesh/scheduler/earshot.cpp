#include "punctual/mesh/scheduler/earshot.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::mesh::scheduler {
namespace {

/// Over the noise. A weaker pair seldom spoils a frame, and there are many.
constexpr float least_inferred_db = 6;

/// In no particular unit.
float distance_at(float dbm) { return std::pow(10.0F, -dbm / usual::loss_per_decade_db); }
float dbm_at(float distance) { return -usual::loss_per_decade_db * std::log10(distance); }

float mean_of(const PerChannel& dbm, std::span<const ChannelIndex> band) {
    float sum = 0;
    for (const ChannelIndex channel : band) sum += dbm[channel];
    return sum / static_cast<float>(band.size());
}

}  // namespace

Earshot::Earshot(const LinkModel& model) : rivals_(model.size()) {
    std::vector<std::vector<std::pair<float, RadioIndex>>> nearest_first(model.size());
    for (const RadioIndex radio : model.all()) {
        for (const auto neighbour : model[radio].neighbours) {
            const Path& path = model.path(neighbour);
            rivals_[radio].push_back({neighbour.radio, &path});
            nearest_first[radio].emplace_back(distance_at(mean_of(path.signal_dbm, model.band())), neighbour.radio);
        }
        std::ranges::sort(nearest_first[radio]);
    }
    for (const RadioIndex radio : model.all()) {
        const float reach = distance_at(mean_of(model[radio].noise_dbm, model.band()) + least_inferred_db);
        std::vector<float> distances(model.size(), reach);
        for (const auto& [to_middle, middle] : nearest_first[radio]) {
            for (const auto& [onward, other] : nearest_first[middle]) {
                if (to_middle + onward >= reach) break;
                distances[other] = std::min(distances[other], to_middle + onward);
                ++steps_;
            }
        }
        distances[radio] = reach;
        for (const Rival& surveyed : rivals_[radio]) distances[surveyed.radio] = reach;
        for (const RadioIndex other : model.all()) {
            if (distances[other] < reach)
                rivals_[radio].push_back({other, &flat_path(static_cast<int>(dbm_at(distances[other])))});
        }
    }
}

const Path& Earshot::flat_path(int dbm) {
    Path& path = inferred_[dbm];
    path.signal_dbm.fill(static_cast<float>(dbm));
    return path;
}

}  // namespace punctual::mesh::scheduler
