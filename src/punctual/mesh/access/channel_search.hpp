#pragma once

#include <limits>
#include <utility>

#include "punctual/mesh/access/slot_clock.hpp"

// How the two ends of an appointment agree on which of its channels a cycle uses. Each frame names the next. When none
// has crossed for a while, as at a plan's start, both search: they take the channels in turn, by the cycle's number.
namespace punctual::mesh {

/// A sender with little to send may leave this many cycles in a row unused. More would spare the air, and would find a
/// broken link later.
inline constexpr Cycle most_resting_cycles = 3;
/// A rest, and then four tries.
inline constexpr Cycle cycles_before_search = most_resting_cycles + 4;
/// Several appointments watch their link together, so each may rest until two tries are left.
inline constexpr Cycle most_shared_resting_cycles = cycles_before_search - 2;

/// What one end knows.
class AgreedChannel {
public:
    void agree(Cycle cycle, std::uint8_t next) {
        crossed_ = cycle;
        named_ = next;
    }
    [[nodiscard]] Cycle last_crossing() const { return crossed_; }
    [[nodiscard]] bool searches(Cycle cycle) const { return cycle > crossed_ + cycles_before_search; }
    [[nodiscard]] std::uint8_t channel(Cycle cycle, std::size_t channels) const {
        return static_cast<std::uint8_t>((searches(cycle) ? static_cast<std::uint64_t>(cycle) : named_) % channels);
    }

private:
    Cycle crossed_ = std::numeric_limits<Cycle>::min() / 2;
    std::uint8_t named_ = 0;
};

/// The sender's end. After a failure it can't tell whether the frame or only the acknowledgement was lost, so it tries
/// the channel that it was on and the one that it named in turn. A lost frame is far likelier.
class ChannelSearch {
public:
    struct Choice {
        std::uint8_t channel = 0;
        std::uint8_t next = 0;
    };

    [[nodiscard]] Choice choose(Cycle cycle, std::size_t channels, std::uint8_t wanted) const {
        const Choice choice = failed_ ? retry_ : Choice{agreed_.channel(cycle, channels), wanted};
        if (!agreed_.searches(cycle)) return choice;
        // Both stay where they meet. A receiver that hears there, and whose acknowledgements are lost, would stay for
        // good, so now and then it is led along for a round.
        const bool leads = cycle / static_cast<Cycle>(channels) % rounds_per_lead == 0;
        return {agreed_.channel(cycle, channels), agreed_.channel(cycle + (leads ? 1 : 0), channels)};
    }
    void on_try(Cycle cycle, Choice choice, bool acknowledged) {
        retry_ = failed_ ? Choice{choice.next, choice.channel} : choice;
        failed_ = !acknowledged;
        if (acknowledged) agreed_.agree(cycle, choice.next);
    }
    [[nodiscard]] bool has_failed() const { return failed_; }
    /// The last cycle that may be left unused, on a link with so many appointments.
    [[nodiscard]] Cycle rests_until(std::size_t appointments) const {
        const Cycle rest = appointments > 1 ? most_shared_resting_cycles : most_resting_cycles;
        return agreed_.last_crossing() + (failed_ ? 0 : rest);
    }

private:
    static constexpr Cycle rounds_per_lead = 4;

    AgreedChannel agreed_;
    Choice retry_;
    bool failed_ = false;
};

}  // namespace punctual::mesh
