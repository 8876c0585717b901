#include <gmock/gmock.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

struct Readmission : testing::Test, Bench {};

TEST_F(Readmission, WaitsWhileTheLatestReadingIsOlderThanTheBudgetLasts) {
    FlowSpec& spec = directory.flows[number(pressure)].spec;
    spec.period = 500ms;
    spec.min_period = 250ms;
    spec.deadline = 3s;
    spec.q = 0.999;
    Seat& seat = add({pressure});
    const auto run = [&](Duration delay) {
        repeat(240, 125ms, [&](int i) { i % 4 == 0 ? sample(pressure, delay) : prove(pressure); });
    };
    run(10ms);
    ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    seat.statuses.clear();
    run(2900ms);
    EXPECT_THAT(seat.statuses, testing::Each(testing::Field(&FlowStatus::state, FlowState::degraded)));
    run(10ms);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Readmission, TheFirstTrialOfAFastSensorTakesItsFourSeconds) {
    FlowSpec& spec = directory.flows[number(pressure)].spec;
    spec.period = spec.min_period = 20ms;
    spec.q = 0.9;
    const Seat& seat = add({pressure});
    repeat(195, 20ms, [&](int /*turn*/) { sample(pressure); });
    EXPECT_EQ(seat.state(pressure), FlowState::pending);
    repeat(50, 20ms, [&](int /*turn*/) { sample(pressure); });
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Readmission, OfAFastSensorWaitsLongerAtEachRelapse) {
    directory.flows[number(pressure)].spec.period = 50ms;
    const Seat& seat = add({pressure});
    const auto until = [&](FlowState state, const std::function<void(int)>& step) {
        const Instant from = now;
        for (int i = 0; i < 2000 && seat.state(pressure) != state; ++i) repeat(1, 50ms, step);
        EXPECT_EQ(seat.state(pressure), state);
        return now - from;
    };
    const auto sends = [&](int /*turn*/) { sample(pressure); };
    until(FlowState::admitted, sends);
    // A silence in which nothing is sent costs no miss, so the trial soon earns all that the flow owes.
    for (const Duration wait : {2s, 8s, 16s}) {
        until(FlowState::degraded, [](int /*turn*/) {});
        EXPECT_GT(until(FlowState::admitted, sends), wait - 100ms);
    }
}

TEST_F(Readmission, ComesToAFastValveWhoseBundledReceiptsOutlastWhatIsLeftOfItsBudget) {
    FlowSpec& spec = directory.flows[number(valve)].spec;
    spec.period = spec.min_period = 50ms;
    Seat& seat = add({valve});
    admit(seat, valve);
    const auto run = [&](int commands) { repeat(commands, spec.period, [&](int /*turn*/) { command(seat); }); };
    const auto in_a_crowd = [&] {
        const auto gateway =
            std::ranges::max_element(gateways, {}, [](const auto& one) { return one.commands.size(); });
        return gateway->commands.back().handling.urgent ? 30ms : 900ms;
    };
    for (int outage = 0; outage < 10 && seat.state(valve) == FlowState::admitted; ++outage) {
        receipt_delay = [] { return std::nullopt; };
        run(8);
        receipt_delay = in_a_crowd;
        run(30);
    }
    ASSERT_EQ(seat.state(valve), FlowState::degraded);
    ASSERT_EQ(seat.controller.status(valve).budget_left, 12);
    run(600);
    EXPECT_EQ(seat.state(valve), FlowState::admitted);
}

}  // namespace
}  // namespace punctual::controller_test
