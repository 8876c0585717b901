#pragma once

#include "data_plane/rig.hpp"

namespace punctual::mesh {

using Use = Link::Use;

inline constexpr FlowId level{1};
inline constexpr FlowId pressure{2};
inline constexpr FlowId valve{9};
inline constexpr Rig::Terms command{60ms, 2, 0, Kind::command};
inline constexpr std::size_t leaf = 3;

/// Gateway 0, relays 1 and 2 with appointments, and leaf 3 with windows. Commands for `valve` go the same way back.
inline Sketch chain(const Hardware& hardware = {}, std::size_t nodes = 4) {
    Sketch sketch(nodes, hardware);
    sketch.appoint(1, 0, 270, 0);
    sketch.appoint(2, 1, 210, 60);
    for (const Tick start : {0, 80, 160}) sketch.window(leaf, 2, Use::parent, start, 326 - start);
    for (const Tick start : {10, 50, 90, 130, 170}) {
        sketch.window(0, 1, Use::down, start, 0, 30, 1);
        sketch.window(1, 2, Use::down, start + 15, 0, 25);
        sketch.window(2, leaf, Use::down, start + 5, 0, 30);
    }
    sketch.route(valve, {0, 1, 2, leaf});
    return sketch;
}

/// The chain, and relay 4 beside relay 1, as relay 2's rescue and the commands' detour.
inline Sketch chain_with_a_spare_relay() {
    Sketch sketch = chain({}, 5);
    sketch.appoint(4, 0, 150, 0);
    for (const Tick start : {40, 100, 230})
        sketch.window(2, 4, Use::rescue, start, (start < 150 ? 206 : 536) - start, 0);
    for (const Tick start : {20, 70, 215, 260, 300}) {
        sketch.window(0, 4, Use::down, start, 0, 30, 1);
        sketch.window(4, 2, Use::down, start < 200 ? start + 25 : start + 15 + (start < 250 ? 70 : 0), 0, 25);
    }
    sketch.plan[0].routes.front().detour = {node(4), 3};
    sketch.plan[4].routes.push_back({valve, {node(2), 2}});
    return sketch;
}

}  // namespace punctual::mesh
