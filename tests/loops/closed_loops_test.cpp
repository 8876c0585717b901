#include "loops/closed_loops.hpp"

#include <gtest/gtest.h>

#include "support/first_seed.hpp"

namespace loops {
namespace {

using namespace punctual;

class Loops : public testing::Test {
protected:
    void begin(std::vector<Event> events) {
        run.emplace(plant, Scenario{.seed = first_seed(), .events = std::move(events)});
        run->run_for(40s);
        ASSERT_LT(figures().worst_error, 1);
    }

    [[nodiscard]] Field::Figures figures() { return run->field().figures(); }

    /// The devices of the first loop's flows in one direction.
    [[nodiscard]] DeviceIndexes first_loops(Direction direction) const {
        DeviceIndexes devices;
        for (const FlowEntry& flow : plant.directory.flows) {
            if (flow.spec.loop == 1 && flow.spec.direction == direction) devices.push_back(number(flow.spec.device));
        }
        return devices;
    }

    Plant plant = load_plant(PUNCTUAL_SOURCE_DIR "/plants/pilot");
    std::optional<ClosedLoops> run;
};

TEST_F(Loops, RideOutAnUpsetNearlyAsWellAsOverWires) {
    begin({{40s, 30s, event::Alarm{{}, 50ms}}});
    double squares = 0;
    double wired_squares = 0;
    for (int sample = 0; sample < 300; ++sample) {
        run->run_for(100ms);
        squares += std::pow(figures().rms_error, 2);
        wired_squares += std::pow(figures().wired_rms_error, 2);
    }
    EXPECT_GT(std::sqrt(wired_squares / 300), 0.5);
    EXPECT_LT(std::sqrt(squares / wired_squares), 1.2);
}

TEST_F(Loops, AValveThatIsCutOffGoesSafeAndTheOthersMakeUpForIt) {
    const std::size_t valve = first_loops(Direction::down).front();
    begin({{40s, 20s, event::Obstruct{{valve}, 200}}});
    run->run_for(1900ms);
    EXPECT_GE(figures().safe_valves, 1);
    run->run_for(17s);
    const FlowSpec& flow =
        std::ranges::find(plant.directory.flows, plant.directory.devices[valve].address, [](const FlowEntry& entry) {
            return entry.spec.device;
        })->spec;
    EXPECT_NEAR(run->field().vessel_of(flow)->valves.at(flow.id).position, Vessel::safe_position, 0.01);
    EXPECT_LT(figures().worst_error, 2);
    run->run_for(40s);
    EXPECT_EQ(figures().safe_valves, 0);
}

TEST_F(Loops, ALoopWithoutSensorsClosesItsValvesAndRecovers) {
    begin({{40s, 10s, event::PowerOff{first_loops(Direction::up)}}});
    run->run_for(3s);
    EXPECT_GE(figures().safe_valves, first_loops(Direction::down).size());
    run->run_for(60s);
    EXPECT_EQ(figures().safe_valves, 0);
    EXPECT_LT(figures().worst_error, 1);
}

TEST_F(Loops, EveryValveGoesSafeWhenTheControllerDies) {
    begin({});
    run->simulation().controller().power_off();
    run->run_for(1900ms);
    EXPECT_EQ(figures().safe_valves, 9);
}

}  // namespace
}  // namespace loops
