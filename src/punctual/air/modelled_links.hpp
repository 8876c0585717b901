#pragma once

#include "punctual/air/fading.hpp"
#include "punctual/air/links.hpp"

namespace punctual {

/// 40 + 10 n log10(max(1, metres)).
float distance_loss_db(float square_metres, float exponent);

/// Distance, shadowing, multipath, fading and receiver quality. The fixed terms are computed from hashes of the
/// names each time: that is faster than a table that misses the cache, and takes no memory for each pair.
class ModelledLinks final : public Links {
public:
    ModelledLinks(const Site& site, const Layout& layout, std::uint64_t seed);

    void for_each_pair(float least_db, const Visit& visit) const override;
    [[nodiscard]] float headroom_db(RadioId to) const override;
    [[nodiscard]] float mean_gain_db(Link link, float least_db) const override;
    void answer(std::span<Probe> probes, TrueTime time) override;
    [[nodiscard]] float delivery_ratio(Link /*link*/, float /*under*/, TrueTime /*now*/) const override { return 1; }

private:
    struct alignas(32) Antenna {
        float x_m = 0;
        float y_m = 0;
        std::uint64_t device_key = 0;
        std::uint64_t radio_key = 0;
        float quality_db = 0;
        std::uint16_t area = 0;
        std::uint16_t device = 0;  ///< Its place in the area. Keys may be the same in two areas, as names may.

        [[nodiscard]] bool shares_device(const Antenna& other) const {
            return area == other.area && device == other.device;
        }
    };
    /// What lies between two antennas. From one area to another, it is the mean of both areas' settings.
    struct Terrain {
        float exponent = 0;
        float shadowing_db = 0;
        float multipath_db = 0;
        float fading_db = 0;
    };

    [[nodiscard]] const Terrain& between(const Antenna& one, const Antenna& other) const {
        return terrains_[one.area * areas_ + other.area];
    }
    /// Beyond this distance, squared, only a rare sum of shadowing and multipath would lift a signal to `least_db`.
    [[nodiscard]] float square_reach(float least_db) const;
    /// The same in both directions.
    [[nodiscard]] static std::uint64_t link_key(const Antenna& one, const Antenna& other, Channel channel);
    [[nodiscard]] float shadowed_gain_db(const Antenna& one, const Antenna& other) const;
    [[nodiscard]] float multipath_db(const Antenna& one, const Antenna& other, Channel channel) const;
    /// Exact if it is at least `least_db`.
    [[nodiscard]] float best_gain_db(const Antenna& one, const Antenna& other, float least_db) const;

    std::vector<Antenna> antennas_;
    std::vector<Channel> channels_;
    std::size_t areas_;
    std::vector<Terrain> terrains_;  ///< For each pair of areas.
    float most_fading_db_ = 0;
    const NormalTable& normal_ = NormalTable::shared();
    Fading fading_;
    std::vector<Probe*> fading_probes_;
};

}  // namespace punctual
