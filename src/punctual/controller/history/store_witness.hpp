#pragma once

#include <map>

#include "punctual/wire/control.hpp"

namespace punctual::control {

/// Remembers how far each gateway's store has come, and hands that back on each new link. Stores that were all lost or
/// rolled back together look sound to each other, so only a client can show them up.
class StoreWitness {
public:
    StoreWitness() = default;
    /// Goes on from what an earlier run of this client had `seen`.
    explicit StoreWitness(wire::StoresSeen earlier) : earlier_(std::move(earlier)) {}

    void on_pulse(Address gateway, const wire::Pulse& pulse);
    void testify(wire::Hello& hello) const;
    [[nodiscard]] wire::StoresSeen seen() const;
    /// Whether a gateway has given this run a mark. Those of a drill give none.
    [[nodiscard]] bool knows_real_plant() const { return !marks_.empty(); }
    /// Whether a gateway is known to have started more than once on its disk.
    [[nodiscard]] bool knows_of_restart() const;

private:
    wire::StoresSeen earlier_;  ///< Its marks go as their gateways check them.
    std::map<Address, wire::DatedMark> marks_;
    /// The furthest that peers have named since each gateway last named its own.
    std::map<Address, wire::DatedMark> second_hand_;
};

}  // namespace punctual::control
