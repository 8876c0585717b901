#pragma once

#include <vector>

#include "punctual/mesh/scheduler/calendar.hpp"
#include "punctual/mesh/scheduler/earshot.hpp"
#include "punctual/mesh/scheduler/slot_sizes.hpp"
#include "punctual/mesh/scheduler/work.hpp"

// The one cost by which every appointment and window gets its time and channel.
namespace punctual::mesh::scheduler {

/// A frame and its acknowledgement, as a link usually sends them.
struct Exchange {
    RadioIndex from = 0;
    RadioIndex to = 0;
    Direction direction = Direction::up;
    int frame_ticks = 0;
    float use = 0;     ///< The chance that it happens in a cycle.
    float weight = 1;  ///< What its failure costs, where a leaf's reading costs 1.
};

/// What an exchange would meet if it started at each tick, on each channel.
struct CollisionCosts {
    PerTick<PerChannel> risk;  ///< The collisions that it would suffer.
    /// Those and the ones that it would cause, in units of its own failure.
    PerTick<PerChannel> total;
};

class Collisions {
public:
    using Id = std::uint32_t;

    Collisions(const LinkModel& model, const SlotSizes& sizes, Work& work);

    Id add(const Exchange& exchange, int start, ChannelIndex channel);
    void remove(Id id);
    [[nodiscard]] const Earshot& earshot() const { return earshot_; }
    /// Counts frames, acknowledgements, adjacent channels, busy radios, and receivers that lock onto a foreign frame.
    void assess(const Exchange& exchange, CollisionCosts& costs);

private:
    struct Placed {
        Exchange exchange;
        int start = 0;
        ChannelIndex channel = 0;
        float power_cut_db = 0;
        float signal_dbm = 0;
        std::uint32_t last_assessment = 0;
    };
    class Assessment;

    const LinkModel& model_;
    const Earshot earshot_;
    const SlotSizes& sizes_;
    Work& work_;
    std::vector<Placed> placed_;
    std::vector<std::vector<Id>> at_radio_;
    std::vector<std::uint32_t> visited_;  ///< For each radio, the last assessment that met its exchanges.
    std::vector<Id> met_;                 ///< Kept between calls only so that it need not be allocated.
    std::uint32_t assessments_ = 0;
    /// By radio, the paths to the two ends of the exchange that is being assessed. Silent between assessments.
    std::vector<const Path*> to_sender_;
    std::vector<const Path*> to_receiver_;
};

}  // namespace punctual::mesh::scheduler
