#pragma once

#include <algorithm>

#include "punctual/mesh/old/link/neighbours.hpp"

namespace punctual::mesh::old {

inline constexpr double least_signal_chance = 0.25;

/// A neighbour that a message could go to next, and what it last said of the rest of the path.
struct Way {
    Neighbour* next = nullptr;
    Advert advert;
    bool detour = false;    ///< It is no nearer to the goal, so it is for when the others fail.
    bool sideways = false;  ///< `advert` is that of the node after it, but for the rank.
    bool shunned = false;   ///< It has just returned a command.
    bool visited = false;   ///< The command in hand has been there.
    Duration wait{};        ///< Until both ends are free of appointments.
    Duration age{};         ///< Of the offer of a way down.

    /// Whether its signal is probably too weak just now.
    [[nodiscard]] bool is_faded(Instant now) const { return next->link.signal_chance(now) < least_signal_chance; }
};

/// In order of slow cost, detours last. Good until the neighbour table next changes.
using Ways = Few<Way, 12>;

/// Whether a fade of the link to `next` would leave none of these that is sound.
inline bool is_only_way(Instant now, const Ways& ways, const Neighbour& next) {
    constexpr double sound_chance = 0.8;
    return now < next.listens_out_until || std::ranges::none_of(ways, [&](const Way& way) {
               const LinkEstimate& link = way.next->link;
               return way.next != &next && link.margin_db() >= safe_margin_db &&
                      link.signal_chance(now) >= sound_chance;
           });
}

}  // namespace punctual::mesh::old
