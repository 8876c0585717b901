// A gateway's radios wait while it works, and the simulator charges nothing for that. So this counts the work of each
// turn, in allocations (journal/bounded-turns.md).
#include <gtest/gtest.h>

#include "memory/heap.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual::sim {
namespace {

class LongTurns final : public TurnWatcher {
public:
    explicit LongTurns(std::size_t least_allocations) : least_allocations_(least_allocations) {}

    void before_turn() override { before_ = heap_allocations(); }
    void after_turn() override { count += heap_allocations() - before_ >= least_allocations_ ? 1 : 0; }

    std::size_t count = 0;

private:
    std::size_t least_allocations_;
    std::size_t before_ = 0;
};

TEST(GatewayTurns, FewGrowWithThePlantAfterAPowerDipOfHalfOfIt) {
    const Plant plant = load_plant(PUNCTUAL_SOURCE_DIR "/plants/marrowind-1000", {});
    event::PowerOff dip;
    for (std::size_t index = 0; index < plant.directory.devices.size(); index += 2) {
        if (plant.directory.devices[index].role != Role::gateway) dip.devices.push_back(index);
    }
    LongTurns turns(plant.directory.devices.size());
    Simulation simulation(plant, {.events = {{30s, 2s, dip}}});
    simulation.run_until(TrueTime{30s});
    for (const std::size_t gateway : simulation.gateways()) simulation.gateway(gateway).watch_turns(turns);
    simulation.run_until(TrueTime{38s});
    // Ordering a patch, issuing it and taking it in each handle a whole region's parts at once.
    EXPECT_LE(turns.count, 100);
}

}  // namespace
}  // namespace punctual::sim
