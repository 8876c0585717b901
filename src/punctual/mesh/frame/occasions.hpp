#pragma once

#include <optional>

#include "punctual/core/few.hpp"
#include "punctual/mesh/frame/message.hpp"
#include "punctual/mesh/plan/network_time.hpp"

namespace punctual::mesh {

/// Stand for a node's hop keys. The one that it sends with is first.
using KeyMarks = Few<std::uint32_t, 2>;

/// Gives proofs and commands their `Message::occasion`, which their seals cover and no frame carries.
///
/// A proof's is its epoch and the step of network time in which it was sent. A command's is its gateway's hop key and
/// the step in which it expires. The receiver works that out from the time that the message is said to have left. So a
/// relay that adds more than `most_gain` to that time spoils the message.
struct Occasions {
    static constexpr Duration step = 550ms;
    /// Far more than the network times of a flow's two ends differ by.
    static constexpr Duration slack = 50ms;
    static constexpr Duration most_gain = step + slack;

    std::optional<ClockMapping> time;  ///< Without it, every occasion is 0.
    std::uint32_t epoch = 0;
    KeyMarks hop_keys;

    /// What the beat of a proof must be, modulo `ProofBody::bare_beats`. That leaves its receiver only one step to try.
    [[nodiscard]] std::uint8_t beat_at(Instant sent) const;
    /// Its payload may be sealed or not.
    [[nodiscard]] Occasion of_proof(ByteView payload, Instant expires) const;
    [[nodiscard]] Occasion of_command(Instant expires) const { return of_arrived_command(expires).front(); }
    /// All that it may have, the likeliest first.
    [[nodiscard]] Few<Occasion, 4> of_arrived_command(Instant expires) const;
};

}  // namespace punctual::mesh
