// What the Modbus server takes from the gateways and from history as it starts.
#include <gmock/gmock.h>

#include "modbus_plant.hpp"
#include "punctual/bridge/last_values.hpp"
#include "support/known_issue.hpp"

namespace punctual::bridge {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

/// Unless a test says otherwise, the first gateway has heard everything. The others have just restarted, so only
/// history can tell whether they had a later value.
struct Start : testing::Test {
    std::unique_ptr<LastValues> search(ProcessImage& into, bool with_valves = true) {
        const auto ask = [this](Address gateway, wire::OnLastArrivals answer) {
            return asked.emplace(gateway, std::move(answer)).second;
        };
        return std::make_unique<LastValues>(plant, into, with_valves, ask, [this](Instant since) {
            return std::min(plant.date() - (plant.time - since) + plant.clock_error, set_back_to);
        });
    }
    void start() {
        last_values = search(image);
        plant.admit_all();
        plant.answer_queries();
        all_answer();
    }
    void answer(Address gateway, Duration running_for, const std::map<FlowId, wire::LastArrival>& arrivals = {}) {
        wire::LastArrivals memory{.started = plant.time - running_for};
        for (const auto& [flow, arrival] : arrivals) memory.arrivals.push_back(arrival);
        asked.at(gateway)(gateway, memory);
    }
    void all_answer(Duration others_running_for = 0s) {
        answer(Address{0}, 24h, plant.last_arrivals);
        answer(Address{1}, others_running_for);
        answer(Address{2}, others_running_for);
    }
    Sample sample(FlowId flow = pressure) { return image.sample(flow, plant.time); }

    ModbusPlant plant;
    ProcessImage image{plant};
    UtcTime set_back_to = UtcTime::max();  ///< If the gateways tell of such a step.
    std::map<Address, wire::OnLastArrivals> asked;
    std::unique_ptr<LastValues> last_values;
};

struct StartWithClockError : Start, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seconds, StartWithClockError, testing::Values(0, -5, 5, -86'400, 86'400));

TEST_P(StartWithClockError, GivesTheLastValueItsTrueAge) {
    plant.clock_error = std::chrono::seconds(GetParam());
    plant.store(pressure, {1}, 2s);
    plant.store(pressure, {2}, 1s);
    start();
    // The gateways give their date.
    plant.clock_error = 0s;
    last_values->poll();
    plant.answer_queries();
    EXPECT_TRUE(last_values->done());
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(2), Quality::good, 1s));
    plant.time += 501ms;
    EXPECT_EQ(sample().quality, Quality::stale);
}

TEST_F(Start, CallsAValueStaleUntilItsAgeIsKnown) {
    plant.store(pressure, {2}, 0s);
    last_values = search(image);
    plant.admit_all();
    plant.answer_queries();
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(2), Quality::stale, std::nullopt));
    EXPECT_FALSE(last_values->done());
}

struct StartAfterAStep : Start, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seconds, StartAfterAStep, testing::Values(-61, -59, 59));

TEST_P(StartAfterAStep, OfTheGatewaysClocksGivesAValueItsTrueAge) {
    plant.store(pressure, {2}, 0s);
    plant.time += 1min;
    plant.clock_step = std::chrono::seconds(GetParam());
    start();
    plant.deliver(meter, {1, 0});
    plant.answer_queries();
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(2), Quality::stale, 1min));
}

TEST_F(Start, FindsTheLastRowThoughPagesOfEarlierOnesHaveLaterDates) {
    for (int i = 1500; i > 0; --i) plant.store(pressure, {1}, i * 10ms);
    plant.clock_step = -2min;
    set_back_to = plant.date();
    plant.store(pressure, {2}, 0s);
    plant.time += 4s;
    plant.last_arrivals.clear();
    start();
    EXPECT_THAT(sample().numbers, ElementsAre(2));
}

TEST_F(Start, GivesNoAgeToARowThatNoGatewayRemembers) {
    plant.store(pressure, {1}, 1s);
    const auto remembered = plant.last_arrivals;
    plant.store(pressure, {2}, 0s);
    plant.last_arrivals = remembered;
    start();
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(2), Quality::stale, std::nullopt));
}

TEST_F(Start, TakesNoGatewaysWordWhileTwoOthersMayHaveHadALaterValue) {
    plant.store(pressure, {1}, 1s);
    last_values = search(image);
    answer(Address{0}, 24h, plant.last_arrivals);
    EXPECT_EQ(sample().quality, Quality::none);
    answer(Address{1}, 999ms);
    EXPECT_EQ(sample().quality, Quality::none);
    answer(Address{2}, 1s);
    EXPECT_THAT(sample().numbers, ElementsAre(1));
}

TEST_F(Start, TakesTheCopyOfWhatAGatewayThatIsAwayHeardLater) {
    plant.store(pressure, {1}, 1s);
    last_values = search(image);
    answer(Address{0}, 24h, plant.last_arrivals);
    plant.store(pressure, {2}, 0s);
    plant.last_arrivals.at(pressure).is_copy = true;
    answer(Address{1}, 24h, plant.last_arrivals);
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(2), Quality::stale, std::nullopt));
}

TEST_F(Start, ShowsNoValveIfItTakesNoWrites) {
    plant.store(control_valve, {50}, 100ms);
    last_values = search(image, false);
    all_answer(24h);
    EXPECT_EQ(sample(control_valve).quality, Quality::none);
}

TEST_F(Start, FindsTheLastOfManyReadingsOfASensorThatHasLongBeenSilent) {
    for (int i = 2500; i >= 0; --i) plant.store(pressure, {1.0 * i}, 30min + i * 100ms);
    start();
    EXPECT_THAT(sample(), FieldsAre(ElementsAre(0), Quality::stale, 30min));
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
    last_values = search(image);
    plant.time += 3s;
    plant.answer_queries();
    EXPECT_EQ(sample().quality, Quality::none);
    plant.time += 1001ms;
    last_values->poll();
    plant.answer_queries();
    EXPECT_THAT(sample().numbers, ElementsAre(2));
}

struct LargeStart : Start {
    LargeStart() {
        while (slow.size() < 3000) {
            FlowEntry entry = plant.listed.flows.front();
            entry.name += std::to_string(slow.size());
            entry.spec.id = slow.emplace_back(static_cast<FlowId>(plant.listed.flows.size()));
            entry.spec.period = 1min;
            plant.listed.flows.push_back(entry);
            plant.store(entry.spec.id, {1}, 1s);
        }
        large = std::make_unique<ProcessImage>(plant);
        last_values = search(*large, false);
    }
    [[nodiscard]] std::ptrdiff_t without_value() const {
        return std::ranges::count_if(
            slow, [&](FlowId flow) { return large->sample(flow, plant.time).quality == Quality::none; });
    }

    std::vector<FlowId> slow;
    std::unique_ptr<ProcessImage> large;
};

TEST_F(LargeStart, GivesThousandsOfSlowFlowsTheirValuesAtOnce) {
    all_answer(24h);
    EXPECT_EQ(without_value(), 0);
    plant.answer_queries();
    EXPECT_TRUE(last_values->done());
}

TEST_F(LargeStart, KnownIssueMostSlowFlowsHaveNoValueAfterTenSecondsIfTwoGatewaysHaveRestarted) {
    all_answer(0s);
    plant.search_time = 5ms;
    for (const Instant until = plant.time + 10s; plant.time < until; plant.time += 10ms) {
        last_values->poll();
        plant.answer_queries();
    }
    expect_known_issue(without_value(), {.right = 0, .at_worst = testing::Le(2200)});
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
    plant.last_arrivals.at(pressure).payload.label = {};
    plant.listed.instruments.revisions = {{pressure, {}, 9, {{.units = "psi"}}},
                                          {pressure, plant.date(), 9, {{.units = "bar"}}}};
    start();
    EXPECT_EQ(sample().quality, Quality::none);
}

TEST_F(Start, ShowsAValvesLastCommandAsStaleAndDoesNotSendItAgain) {
    const Payload half_open = plant.store(control_valve, {50}, 100ms).payload;
    start();
    EXPECT_TRUE(plant.commands.empty());
    plant.open(control_valve);
    ASSERT_EQ(image.writes().command({{control_valve, half_open}}, {plant.time, plant.time, 1}), Dispatch::sent);
    EXPECT_THAT(sample(control_valve), FieldsAre(ElementsAre(50), Quality::stale, 600ms));
}

TEST_F(Start, RestoresTheLastSoundValueFromBeforeAFault) {
    plant.store(pressure, {1}, 1s);
    plant.store(pressure, {NAN}, 500ms);
    start();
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
    last_values = search(restarted);
    plant.answer_queries();
    EXPECT_THAT(restarted.last_sound(pressure), ElementsAre(50));
}

}  // namespace
}  // namespace punctual::bridge
