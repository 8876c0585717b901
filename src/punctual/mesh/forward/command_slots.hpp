#pragma once

#include <span>

#include "punctual/core/random.hpp"
#include "punctual/mesh/access/slot.hpp"
#include "punctual/mesh/forward/queue.hpp"
#include "punctual/mesh/plan/fitted.hpp"

// When a node sends its commands. `Downward` has chosen where each goes, and knows how long its bound lets it wait.
namespace punctual::mesh {

/// Where a command would go if it went at once.
struct Heading {
    LinkState* link = nullptr;
    Instant latest = Instant::min();  ///< The last first bit with which its bound fits.
    bool has_hope = false;  ///< No bound fits the promised command, but it may well be in time if it goes now.

    [[nodiscard]] bool fits() const { return latest != Instant::min(); }
};

struct WaitingCommand {
    Heading heading;
    const Queued* item = nullptr;
    Instant link_opens;       ///< The link takes no such command before then.
    bool may_borrow = false;  ///< It may take appointments' time though no bound fits it: see `IdleAppointments`.
};

/// Shares the coming windows out among the links that have commands, and returns each radio's first.
///
/// A command waits for a clear window while its bound leaves it time for that and a retry, and preempts an appointment
/// only after that. One that no bound fits has only clear windows and the time that it may borrow, and none that
/// another needs for its own bound.
Few<Slot, most_radios> choose_command_slots(Instant now, std::span<const WaitingCommand> commands, RadiosFree free,
                                            const SlotClock& clock, const Fitted::Downward& fitted, Random& random);

}  // namespace punctual::mesh
