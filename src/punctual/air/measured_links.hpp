#pragma once

#include "punctual/air/link_histories.hpp"
#include "punctual/air/links.hpp"

namespace punctual {

/// Links that follow a k7 trace, whose first row is the scenario's 0 and whose senders used full power.
/// All of a gateway's radios have their node's links.
class MeasuredLinks final : public Links {
public:
    /// Throws BadInput.
    MeasuredLinks(const std::filesystem::path& file, const Site& site, const Layout& layout);

    void for_each_pair(float least_db, const Visit& visit) const override;
    [[nodiscard]] float headroom_db(RadioId /*to*/) const override { return 0; }
    [[nodiscard]] float mean_gain_db(Link link, float least_db) const override;
    void answer(std::span<Probe> probes, TrueTime time) override;
    [[nodiscard]] float delivery_ratio(Link link, float under_full_power_db, TrueTime now) const override;

private:
    /// Has no sources for a link that the trace does not have.
    [[nodiscard]] const LinkHistory& history_of(Link link) const;
    [[nodiscard]] bool within_device(Link link) const;
    [[nodiscard]] float gain_of(const LinkHistory::State& state) const;
    /// The mean delivery ratio of the trace's rows of this strength, made to rise with it.
    [[nodiscard]] float usual_ratio(float rssi_dbm) const;

    const Layout& layout_;
    float full_power_dbm_;
    float weakest_dbm_;
    SeriesByEnds series_;
    /// For each sending device, by the receiving device's first radio.
    std::vector<std::map<RadioId, LinkHistory>> links_;
    std::map<int, float> usual_ratios_;  ///< By whole dBm.
};

}  // namespace punctual
