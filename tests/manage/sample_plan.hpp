#pragma once

#include "punctual/mesh/plan/plan.hpp"

namespace punctual::mesh {

/// A relay's plan that uses every field, with values that the codec does not round.
inline NodePlan sample_plan(Address node) {
    constexpr LinkChannel strong{15, -12, 1};
    constexpr LinkChannel weak{26, 0, 0.5};
    Link up{.neighbour = Address{1}, .gateway = RadioGroup{32}, .hops = 1};
    up.appointments.push_back({.start = 329, .length = 54, .far_radio = 15, .channels = {strong, weak}, .onward = 3ms});
    Link rescue{.neighbour = Address{64'999}, .use = Link::Use::rescue, .hops = 9};
    rescue.windows.push_back({.start = 7, .channel = weak, .clear_length = 0, .longest = 63, .onward = 120ms});
    Link down{.neighbour = Address{30}, .use = Link::Use::down};
    for (Tick start = 0; start < cycle_ticks; start += 11)
        down.windows.push_back({.start = start, .channel = strong, .clear_length = 20, .longest = 40});
    return {.node = node,
            .links = {up, rescue, down},
            .incoming = {{.child = Address{30}, .start = 200, .length = 30, .channels = {11, 12, 13, 14}}},
            .windows = {{.start = 5, .channel = 20, .takes_readings = true}, {.start = 90, .channel = 21}},
            .routes = {{FlowId{60'000}, {Address{30}, 4}, CommandRoute::Way{Address{31}, 5}}},
            .ack_power_dbm = -7};
}

}  // namespace punctual::mesh
