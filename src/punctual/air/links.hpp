#pragma once

#include <functional>
#include <memory>
#include <span>

#include "punctual/air/layout.hpp"
#include "punctual/air/true_time.hpp"

namespace punctual {

/// A signal this far under the noise floor, before fading and receiver quality, is ignored.
inline constexpr float ignored_under_noise_db = 20;
inline constexpr float between_own_radios_db = -70;

struct Link {
    RadioId from = 0;
    RadioId to = 0;
    Channel channel = lowest_channel;
};

/// A question about one link's gain, and its answer.
struct Probe {
    Link link;
    float least_db = 0;  ///< Under this fixed gain, the answer is `silence_db`.
    float gain_db = 0;
};

/// What the space between two radios does to a signal. A gain is a loss with its sign changed.
class Links {
public:
    using Visit = std::function<void(RadioId from, RadioId to, float best_gain_db)>;

    virtual ~Links() = default;

    /// Visits each ordered pair whose fixed gain on its best channel is at least `least_db`.
    /// Any one radio meets its senders in rising order, and its receivers too.
    virtual void for_each_pair(float least_db, const Visit& visit) const = 0;
    /// The most by which a gain towards this radio exceeds the fixed gain, but for a negligible chance.
    [[nodiscard]] virtual float headroom_db(RadioId to) const = 0;
    /// Averaged over time; `silence_db` if the fixed gain is under `least_db`.
    [[nodiscard]] virtual float mean_gain_db(Link link, float least_db) const = 0;
    /// Fills in each gain at `time`. Many at once let the processor overlap their cache misses and arithmetic.
    virtual void answer(std::span<Probe> probes, TrueTime time) = 0;
    /// The share of frames that arrive, of those that noise and interference have spared.
    [[nodiscard]] virtual float delivery_ratio(Link link, float under_full_power_db, TrueTime now) const = 0;
};

/// The propagation model, or the plant's measured links. Throws BadInput.
std::unique_ptr<Links> make_links(const Site& site, const Layout& layout, std::uint64_t seed);

/// The fixed gain under which even a signal at full power is ignored.
float least_audible_gain_db(const RadioSettings& settings);

}  // namespace punctual
