// What the Modbus server takes from history as it starts.
#include <gmock/gmock.h>

#include "modbus_plant.hpp"
#include "punctual/bridge/last_values.hpp"
#include "support/known_issue.hpp"

namespace punctual::bridge {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

struct Start : testing::Test {
    void start() {
        last_values = std::make_unique<LastValues>(plant, image, true, plant.date() + plant.clock_error);
        plant.admit_all();
        plant.answer_queries();
    }
    void hear_meter() {
        plant.deliver(meter, {1, 0});
        plant.answer_queries();
    }
    Sample sample(FlowId flow = pressure) { return image.sample(flow, plant.time); }

    ModbusPlant plant;
    ProcessImage image{plant};
    std::unique_ptr<LastValues> last_values;
};

struct StartWithClockError : Start, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seconds, StartWithClockError, testing::Values(0, -5, 5, -86'400, 86'400));

TEST_P(StartWithClockError, GivesTheLastValueItsTrueAge) {
    plant.clock_error = std::chrono::seconds(GetParam());
    plant.store(pressure, {1}, 2s);
    plant.store(pressure, {2}, 1s);
    start();
    for (int i = 0; i < 5; ++i) hear_meter();
    EXPECT_TRUE(last_values->done());
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(2), Quality::good, 1010ms));
    plant.time += 500ms;
    EXPECT_EQ(sample().quality, Quality::stale);
}

TEST_F(Start, CallsAValueStaleUntilItsAgeIsKnown) {
    plant.store(pressure, {2}, 0s);
    start();
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(2), Quality::stale, std::nullopt));
}

TEST_F(Start, GivesNoAgeToAValueFromTheFuture) {
    plant.store(pressure, {2}, -1s);
    start();
    hear_meter();
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(2), Quality::stale, std::nullopt));
}

TEST_F(Start, KnownIssueAValueSeemsYoungerOnceTheGatewaysClocksAreSetBack) {
    constexpr Duration set_back = 59s;
    plant.store(pressure, {2}, 1min - set_back);
    start();
    hear_meter();
    expect_known_issue(to_seconds(sample().age.value_or(1min)), {.right = testing::Ge(60), .at_worst = testing::Ge(1)});
}

TEST_F(Start, FindsTheLastOfManyReadingsOfASensorThatHasLongBeenSilent) {
    for (int i = 2500; i >= 0; --i) plant.store(pressure, {1.0 * i}, 30min + i * 100ms);
    start();
    hear_meter();
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(0), Quality::stale, 30min + 10ms));
}

TEST_F(Start, WaitsUntilHistoryIsWhole) {
    plant.incomplete = "two gateways did not answer";
    plant.store(pressure, {1}, 1s);
    start();
    EXPECT_EQ(sample().quality, Quality::none);
    plant.incomplete.clear();
    plant.store(pressure, {2}, 0s);
    plant.time += 1s;
    last_values->poll();
    plant.answer_queries();
    EXPECT_THAT(sample().numbers, ElementsAre(2));
}

TEST_F(Start, LetsTheGatewaysRestAfterLongSearches) {
    plant.store(pressure, {2}, 30min);
    last_values = std::make_unique<LastValues>(plant, image, true, plant.date());
    plant.time += 3s;
    plant.answer_queries();
    EXPECT_EQ(sample().quality, Quality::none);
    plant.time += 1001ms;
    last_values->poll();
    plant.answer_queries();
    EXPECT_THAT(sample().numbers, ElementsAre(2));
}

TEST_F(Start, KnownIssueMostOfThousandsOfSlowFlowsHaveNoValueAfterTenSeconds) {
    std::vector<FlowId> slow;
    while (slow.size() < 3000) {
        FlowEntry entry = plant.listed.flows.front();
        entry.name += std::to_string(slow.size());
        entry.spec.id = slow.emplace_back(static_cast<FlowId>(plant.listed.flows.size()));
        entry.spec.period = 1min;
        plant.listed.flows.push_back(entry);
        plant.store(entry.spec.id, {1}, 1s);
    }
    ProcessImage large(plant);
    LastValues search(plant, large, false, plant.date());
    plant.search_time = 5ms;
    for (const Instant until = plant.time + 10s; plant.time < until; plant.time += 10ms) {
        search.poll();
        plant.answer_queries();
    }
    const auto without_value = std::ranges::count_if(
        slow, [&](FlowId flow) { return large.sample(flow, plant.time).quality == Quality::none; });
    expect_known_issue(without_value, {.right = 0, .at_worst = testing::Le(2200)});
}

TEST_F(Start, NeverGoesBackToAnEarlierValue) {
    const Reading on_its_way = plant.store(pressure, {1}, 200ms);
    plant.store(pressure, {2}, 100ms);
    start();
    plant.deliver(on_its_way);
    EXPECT_THAT(sample().numbers, ElementsAre(2));
    plant.deliver(pressure, {3});
    plant.answer_queries();
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(3), Quality::good, 0ms));
}

TEST_F(Start, LeavesOutAValueInFormerUnits) {
    plant.store(meter, {1, 0}, 1s);
    plant.listed.instruments.revisions = {{meter, {}, 9, plant.listed.instruments.of(meter).variables}};
    plant.change_meter({{"total", ValueType::uint32, "t"}, {"empty", ValueType::boolean}});
    start();
    EXPECT_EQ(sample(meter).quality, Quality::none);
}

TEST_F(Start, LeavesOutAValueOfAnEarlierReleaseThatMayBeInFormerUnits) {
    plant.store(pressure, {1}, 1s);
    plant.stored.back().payload.label = {};
    plant.listed.instruments.revisions = {{pressure, {}, 9, {{.units = "psi"}}},
                                          {pressure, plant.date(), 9, {{.units = "bar"}}}};
    start();
    EXPECT_EQ(sample().quality, Quality::none);
}

TEST_F(Start, ShowsAValvesLastCommandAsStaleAndDoesNotSendItAgain) {
    const Payload half_open = plant.store(control_valve, {50}, 100ms).payload;
    start();
    hear_meter();
    EXPECT_TRUE(plant.commands.empty());
    plant.open(control_valve);
    ASSERT_EQ(image.command({{control_valve, half_open}}, {plant.time, plant.time, 1}), ProcessImage::Dispatch::sent);
    EXPECT_THAT(sample(control_valve), FieldsAre(ElementsAre(50), Quality::stale, 610ms));
}

TEST_F(Start, RestoresTheLastSoundValueFromBeforeAFault) {
    plant.store(pressure, {1}, 1s);
    plant.store(pressure, {NAN}, 500ms);
    start();
    hear_meter();
    EXPECT_EQ(sample().quality, Quality::fault);
    EXPECT_THAT(image.last_sound(pressure), ElementsAre(1));
}

TEST_F(Start, FindsItBehindALongFaultThatGoesOn) {
    plant.store(pressure, {1}, 11min);
    plant.store(pressure, {2}, 10min);
    for (int i = 2500; i > 0; --i) plant.store(pressure, {NAN}, i * 100ms);
    plant.deliver(pressure, {NAN});
    start();
    EXPECT_EQ(sample().quality, Quality::fault);
    EXPECT_THAT(image.last_sound(pressure), ElementsAre(2));
}

TEST_F(Start, JudgesAValueSoundByTheLimitsOfItsTime) {
    plant.store(pressure, {50}, 2s);
    plant.listed.ranges = {{pressure, {0, 10}}};
    plant.store(pressure, {51}, 1s);
    ProcessImage restarted(plant);
    const LastValues search(plant, restarted, true, plant.date());
    plant.answer_queries();
    EXPECT_THAT(restarted.last_sound(pressure), ElementsAre(50));
}

}  // namespace
}  // namespace punctual::bridge
