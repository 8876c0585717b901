#pragma once

#include "punctual/mesh/link/link_state.hpp"

namespace punctual::mesh {

/// One chance to send a frame: a turn of an appointment, or of a neighbour's window.
struct Slot {
    /// Of the answer to a poll, which comes before its appointment's turn.
    struct Polled {
        std::uint8_t channel = 0;  ///< Among the appointment's.
        Instant planned_arrival;   ///< That of the turn.
    };

    LinkState* link = nullptr;
    std::uint8_t index = 0;  ///< Among the link's appointments, or its windows.
    bool appointed = false;
    bool preempts = false;  ///< It may take an appointment's time.
    bool borrows = false;  ///< It preempts only because that time is idle, and yields to the sender's own appointments.
    std::uint8_t radio = 0;
    Cycle cycle = 0;
    Instant first_bit;
    std::size_t body_bytes = 0;
    /// When a reading that goes in it reaches a gateway, by the plan.
    Instant arrival;
    std::optional<Polled> polled;

    [[nodiscard]] Instant planned_arrival() const { return polled ? polled->planned_arrival : arrival; }
    [[nodiscard]] bool holds(std::size_t bits) const { return data_overhead_bits + bits <= byte_bits * body_bytes; }
};

/// For each radio, the earliest first bit of its next frame, or `never` while it is sending.
using RadiosFree = std::span<const Instant>;

/// The window's next turn, as long as it can be without preempting.
inline Slot window_slot(const SlotClock& clock, LinkState& link, std::size_t index, Instant from) {
    const FarWindow& window = link.plan.windows[index];
    const SlotClock::Turn turn = clock.next(window.start, from);
    return {.link = &link,
            .index = static_cast<std::uint8_t>(index),
            .radio = window.radio,
            .cycle = turn.cycle,
            .first_bit = turn.first_bit,
            .body_bytes = link.windows[index].clear_bytes,
            .arrival = turn.first_bit - clock.timing.first_bit(0) + window.onward};
}

/// The same at its longest.
inline Slot preempting(Slot slot) {
    const std::size_t most = slot.link->windows[slot.index].most_bytes;
    slot.preempts = most > slot.body_bytes;
    slot.body_bytes = most;
    return slot;
}

inline Slot borrowing(Slot slot) {
    slot.borrows = true;
    return preempting(slot);
}

}  // namespace punctual::mesh
