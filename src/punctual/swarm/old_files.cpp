#include "punctual/swarm/old_files.hpp"

#include "punctual/core/lineage.hpp"
#include "punctual/values/revisions.hpp"

namespace punctual::swarm {

void draw_old_files(Dice& dice, Trial& trial) {
    Directory& lists = trial.plant.directory;
    Directory old = lists;
    const double share = dice.one_of({0.1, 0.5, 1.0});
    for (auto& [name, loop, flow] : old.flows) {
        if (!dice.chance(share)) continue;
        if (dice.chance(0.7)) flow.deadline = dice.one_of<Duration>({60ms, 200ms, 500ms, 2s, 4s, 60s});
        if (dice.chance(0.3)) flow.q = dice.one_of({0.8, 0.95, 0.99});
        // A valve with other units would rightly obey nothing.
        if (flow.direction == Direction::up && dice.chance(0.5)) old.instruments.add({flow.id, {{.units = "bar"}}});
    }
    // The change of units is a mistake now, but earlier releases made it.
    revise_formats(lists, old, sim::midnight);
    inherit(lists, old);
    trial.options.devices_lists = std::make_shared<const Directory>(std::move(old));
}

}  // namespace punctual::swarm
