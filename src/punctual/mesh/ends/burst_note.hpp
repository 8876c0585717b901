#pragma once

#include <array>

#include "punctual/mesh/link/blocks.hpp"

namespace punctual::mesh {

/// Lets a sensor that has lost power show, for each of its flows, that it was not bursting then. Otherwise the
/// controller must charge its last silence at the fastest rate, which is twenty times too much for most.
///
/// The flash holds a counter for each flow, as in a sequence lock. It is made odd before a burst's first reading
/// leaves, and even once the burst is over. An even value names a *calm spell* (`SendingLog::spell`). So if a life
/// starts with the spell that an earlier life had reported, no reading of that flow came early in between.
class BurstNote {
public:
    /// Eight bytes have room for so many counters. Further flows share them, and pay for each other's bursts.
    static constexpr std::size_t slots = 10;

    BurstNote(Instant now, BootCounter& flash, const Blocks& blocks);

    /// Gives a flow its counter. Flows that open in the same order get the same ones in each life.
    std::size_t take_slot() { return taken_++ % slots; }
    /// Call this before an early reading leaves, or the flow's period changes.
    void on_burst(Instant now, std::size_t slot);
    /// Ends the bursts that are over, as often as the flash can bear.
    void review(Instant now);

    /// Zero during a burst.
    [[nodiscard]] std::uint32_t spell(std::size_t slot) const;
    /// The one in which the last life ended. Zero if that was in a burst, or is not known.
    [[nodiscard]] std::uint32_t spell_at_start(std::size_t slot) const;

private:
    void begin_afresh();
    /// Whether there were any bursts whose last early reading was by then.
    bool end_bursts(Instant by);
    void write();

    BootCounter& flash_;
    const Blocks& blocks_;
    std::uint64_t first_block_;
    std::uint64_t at_start_;
    std::uint64_t note_;
    std::size_t taken_ = 0;
    std::array<Instant, slots> burst_at_{};
    Instant paid_at_;  ///< When the writes of this life so far are within what the flash bears.
    bool has_ended_a_burst_ = false;
};

}  // namespace punctual::mesh
