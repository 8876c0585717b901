#pragma once

#include <array>
#include <deque>
#include <set>

#include "punctual/air/burst.hpp"
#include "punctual/air/links.hpp"
#include "punctual/core/random.hpp"
#include "punctual/plant/scenario.hpp"

namespace punctual {

enum class Mishap : std::uint8_t { none, dropped, corrupted };

/// A scenario's interference, obstruct and loss events. Each knows its own times, so none needs a timer.
class Disturbances {
public:
    /// Nobody asks about a time more than `memory` ago.
    Disturbances(const Site& site, const Layout& layout, std::uint64_t seed, Duration memory);

    /// As `Air::schedule`.
    void add(const Event& event, std::size_t area);

    [[nodiscard]] float obstruction_db(Link link, TrueTime now) const {
        return obstructions_.empty() ? 0 : sum_obstructions_db(link, now);
    }
    /// What the loss events do to a frame that this radio would receive.
    [[nodiscard]] Mishap draw_mishap(RadioId radio, TrueTime now);
    /// What the sources of interference send at this radio. `during.until` never goes back.
    void add_bursts(RadioId radio, Channel channel, Span during, Bursts& bursts);

private:
    struct Source {
        Span lasts;
        event::Interference settings;
        std::set<std::size_t> areas;                ///< Those whose scenarios have it.
        std::array<float, channel_count> shares{};  ///< Of its power, for a receiver on each channel.
        Random random;
        std::deque<Span> on;  ///< The last of these ends in the future.
    };
    /// A source as one device hears it.
    struct Exposure {
        std::uint32_t source = 0;
        float milliwatts = 0;
    };
    struct Obstruction {
        Span lasts;
        std::vector<bool> devices;
        float loss_db = 0;
    };
    struct Loss {
        Span lasts;
        std::vector<bool> devices;
        double drop = 0;
        double corrupt = 0;
    };

    void add_source(const event::Interference& settings, Span lasts, std::size_t area);
    void extend(Source& source, TrueTime now) const;
    [[nodiscard]] float sum_obstructions_db(Link link, TrueTime now) const;
    [[nodiscard]] std::vector<bool> mark(const DeviceIndexes& devices, std::size_t area) const;

    const Layout& layout_;
    Site site_;
    double ignored_dbm_;
    std::uint64_t seed_;
    Duration memory_;
    Random random_;
    std::vector<Source> sources_;
    std::vector<std::vector<Exposure>> exposures_;  ///< For each device.
    std::vector<Obstruction> obstructions_;
    std::vector<Loss> losses_;
};

}  // namespace punctual
