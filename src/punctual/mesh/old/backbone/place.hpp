#pragma once

#include "punctual/mesh/old/link/neighbours.hpp"
#include "punctual/mesh/old/routers/moments.hpp"

namespace punctual::mesh::old {

/// In milliseconds, in the low bits of the first byte of an advert's state.
using MeanCode = LogCode<7, 14>;

/// Of a message that comes at any time to a node with so many appointments in a cycle.
inline Moments wait_for_departure(std::size_t departures, Duration cycle) {
    const double gap = departures == 0 ? 0 : to_ms(cycle) / static_cast<double>(departures);
    return {gap / 2, gap * gap / 12};
}

/// From when a message could first leave this neighbour until the controller has it.
inline Moments delay_of(const Neighbour& neighbour) {
    const double mean = MeanCode::decode(neighbour.advert.state[0] & MeanCode::largest);
    const double deviation = neighbour.prospected_at != Instant::min() ? neighbour.prospect.deviation_ms : mean / 3;
    return {mean, deviation * deviation};
}

/// What a router needs to know of a node's place in the backbone.
struct BackbonePlace {
    Neighbour* parent = nullptr;
    double price = 0;
    Duration cycle{};
    Moments wait;        ///< Until a message could first leave.
    Moments delay;       ///< From then until the controller has it.
    Moments beyond;      ///< The part of that from the parent on.
    bool grows = false;  ///< It has just asked for more appointments.
    // Of its appointments, if it has any.
    Instant departure = never;
    std::size_t capacity_bits = 0;   ///< In a cycle.
    std::size_t largest_bits = 0;    ///< In one frame.
    std::size_t next_body_bits = 0;  ///< Of the next frame, with its header.
    double carries = 0;              ///< Messages a millisecond, by appointment and beside it.
    bool failing = false;
    bool booked_out = false;  ///< The parent is a gateway whose free time commands fill, so contending is no use.
};

}  // namespace punctual::mesh::old
