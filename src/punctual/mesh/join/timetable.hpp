#pragma once

#include <vector>

#include "punctual/mesh/plan/radio_id.hpp"
#include "punctual/mesh/plan/timing.hpp"
#include "punctual/mesh/plan/tuning.hpp"

namespace punctual::mesh {

/// How many nodes a plant has, rounded up to a quarter of an octave. It is fixed for an epoch.
enum class PlantSize : std::uint8_t {};
inline constexpr std::size_t plant_size_bits = 6;
/// The one code above it marks a beacon that has a `Tuning`.
inline constexpr PlantSize largest_plant_size{(1 << plant_size_bits) - 2};
PlantSize plant_size(std::size_t nodes);

/// Who sends a beacon when, and who listens where. It follows from addresses, the hardware, the plant's size and
/// network time, so it needs no state and no agreement.
///
/// An epoch has three phases:
/// - **Survey.** All listen on one channel, which changes with each round. A round has a slot for each node's beacon.
/// - **Setup.** Reports go up and plans come down. Each radio listens on a home channel of its own, and moves often.
/// - **Steady.** The same, but beacons are rare and radios seldom move, so that idle hosts sleep.
class Timetable {
public:
    struct Stay {
        Channel channel = 11;
        NetworkTime from;
        NetworkTime until;
    };
    struct BeaconSlot {
        NetworkTime at;
        Channel channel = 11;
        std::int64_t number = 0;  ///< One more than that of the node's last.

        /// A firm beacon goes even at the cost of an appointment, so that a busy relay's children keep the time.
        [[nodiscard]] bool is_firm() const { return number % 2 == 0; }
    };

    /// Without a tuning, the channels are those of the hardware.
    Timetable(const Hardware& hardware, PlantSize size, const std::optional<Tuning>& tuning = {});

    [[nodiscard]] PlantSize size() const { return size_; }
    [[nodiscard]] const std::optional<Tuning>& tuning() const { return tuning_; }
    [[nodiscard]] const std::vector<Channel>& band(NetworkTime time) const {
        return tuning_ && time >= tuning_->from ? next_band_ : band_;
    }
    [[nodiscard]] NetworkTime survey_end() const { return NetworkTime(rounds_ * round_); }
    [[nodiscard]] NetworkTime setup_end() const { return setup_end_; }
    [[nodiscard]] Duration report_spread() const { return report_spread_; }
    [[nodiscard]] Duration round() const { return round_; }
    /// Each round begins with this much time in which nobody sends, for retuning and for measuring noise.
    [[nodiscard]] Duration quiet() const;
    /// Whether the survey has a slot for each node, so that beacons don't collide.
    [[nodiscard]] bool has_slot_for_each() const { return has_slot_for_each_; }

    /// Where one of a node's `radios` listens at this time.
    [[nodiscard]] Stay home(RadioId radio, std::size_t radios, NetworkTime time) const;
    /// The node's first from `from` on.
    [[nodiscard]] BeaconSlot next_beacon(Address node, NetworkTime from) const;

    /// The gap between a node's beacons in the steady phase: 4.2 s. Halving it costs each host one wake-up a second.
    static Duration beacon_period(const Timing& timing) { return 128 * timing.cycle(); }

private:
    [[nodiscard]] Channel survey_channel(std::int64_t round) const;
    [[nodiscard]] BeaconSlot survey_beacon(Address node, std::int64_t round) const;

    std::optional<Tuning> tuning_;
    std::vector<Channel> band_;
    std::vector<Channel> next_band_;
    Timing timing_;
    PlantSize size_;
    Duration slot_;
    std::int64_t slots_;  ///< For beacons, in a round.
    bool has_slot_for_each_;
    Duration round_;
    std::int64_t rounds_;
    Duration report_spread_;
    Duration setup_period_;
    NetworkTime setup_end_;
};

/// A step through `count` places that visits each once, and lands far from the last.
std::size_t wide_stride(std::size_t count);

}  // namespace punctual::mesh
