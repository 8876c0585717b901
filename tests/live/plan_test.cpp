#include <gmock/gmock.h>

#include "punctual/live/bench/device_cues.hpp"
#include "punctual/live/bench/parts.hpp"
#include "punctual/scenario/timetable.hpp"

namespace punctual::live {
namespace {

using testing::ElementsAre;

const Path plants = Path(PUNCTUAL_SOURCE_DIR) / "plants";

Timetable timetable_in(const Directory& directory, const Scenario& scenario, std::size_t flow) {
    return timetable_of(directory.flows[flow].spec, events_of(directory, scenario, flow), TrueTime{scenario.duration});
}

class Pilot : public testing::Test {
protected:
    const Plant plant = load_plant(plants / "pilot");
    const Directory& directory = plant.directory;
};

TEST_F(Pilot, FaultsThatOverlapLastUntilTheLastEnds) {
    const Scenario scenario{.events = {{10s, 5s, event::PowerOff{{0}}},
                                       {15s, 5s, event::PowerOff{{0}}},
                                       {10s, 20s, event::SlowDisk{{0}, 50ms}},
                                       {12s, 10s, event::SlowDisk{{0}, 400ms}},
                                       {1s, std::nullopt, event::ClockStep{{0}, -5s}},
                                       {2s, 1s, event::ClockStep{{0}, 1s}}}};
    const FaultPlan plan(directory, scenario);
    EXPECT_FALSE(plan.condition(0, TrueTime{15s}).powered);
    EXPECT_TRUE(plan.condition(0, TrueTime{20s}).powered);
    EXPECT_EQ(plan.condition(0, TrueTime{20s}).faults.sync, 400ms);
    EXPECT_EQ(plan.condition(0, TrueTime{22s}).faults.sync, 50ms);
    EXPECT_EQ(plan.condition(0, TrueTime{2s}).faults.clock_step, -4s);
    EXPECT_EQ(plan.condition(0, TrueTime{99s}).faults.clock_step, -5s);
}

TEST_F(Pilot, APartitionLeavesThoseNotNamedInReachOfEveryone) {
    const Scenario scenario{.events = {{1s, 1s, event::Partition{{{{0}, false}, {{1}, true}}}}}};
    const FaultPlan plan(directory, scenario);
    const auto faults = [&](std::size_t gateway) { return plan.condition(gateway, TrueTime{1s}).faults; };
    EXPECT_EQ(faults(0), (Faults{{Address{1}}, true}));
    EXPECT_EQ(faults(1), (Faults{{Address{0}}, false}));
    EXPECT_EQ(faults(2), Faults{});
}

TEST_F(Pilot, AnOldDiskIsCopiedThirtySecondsBefore) {
    const event::PowerOff off{{1}, event::PowerOff::Disk::old};
    const Scenario scenario{.events = {{20s, 1s, off}, {100s, 1s, off}}};
    std::vector<TrueTime> copied;
    const FaultPlan plan(directory, scenario);
    for (const auto& [time, step] : plan.steps()) {
        if (!step.to_copy.empty()) copied.push_back(time);
    }
    EXPECT_THAT(copied, ElementsAre(TrueTime{70s}));
    EXPECT_EQ(plan.steps().at(TrueTime{20s}).to_replace.size(), 1);
}

TEST_F(Pilot, ADevicesShareOfAScenarioGivesTheSameTimetables) {
    const Scenario scenario = load_scenario(plants / "pilot/scenarios/faults.toml", plant);
    const auto cues = cues_by_device(directory, scenario);
    for (std::size_t flow = 0; flow < directory.flows.size(); ++flow) {
        const std::size_t device = number(directory.flows[flow].spec.device);
        Directory own{.devices = {directory.devices[device]}};
        std::size_t place = 0;
        for (std::size_t i = 0; i < directory.flows.size(); ++i) {
            if (i == flow) place = own.flows.size();
            if (number(directory.flows[i].spec.device) == device) own.flows.push_back(directory.flows[i]);
        }
        const Timetable whole = timetable_in(directory, scenario, flow);
        const Timetable share = timetable_in(own, scenario_from(cues[device], scenario.duration), place);
        EXPECT_EQ(share.lives, whole.lives);
        EXPECT_TRUE(std::ranges::equal(share.stretches, whole.stretches, [](const auto& a, const auto& b) {
            return a.span == b.span && a.period == b.period;
        }));
    }
}

TEST_F(Pilot, ADeviceThatIsStruckNeverSharesAProcess) {
    const Scenario scenario{.events = {{1s, 1s, event::Pause{{10}}}, {1s, 1s, event::PowerOff{{11}}}}};
    const auto parts = plan_parts({.plant_folder = ".", .device_processes = 2}, {"state"}, directory, scenario,
                                  FaultPlan(directory, scenario));
    std::vector<std::size_t> alone;
    std::size_t nodes = 0;
    for (const Part& part : parts) {
        nodes += part.nodes.size();
        if (part.nodes.size() == 1) alone.push_back(part.nodes.front());
    }
    EXPECT_THAT(alone, ElementsAre(0, 1, 2, 10, 11));
    EXPECT_EQ(nodes, directory.devices.size());
    EXPECT_EQ(parts.size(), 1 + 5 + 2);
}

}  // namespace
}  // namespace punctual::live
