// Open bugs of the controller. The last check of each test is expected to fail.
#include <gtest/gtest.h>

#include "controller/sensor_bench.hpp"
#include "punctual/wire/message.hpp"
#include "support/known_issue.hpp"

namespace punctual::controller_test {
namespace {

/// A reading with 110 ms left arrives, and the program is paused for 200 ms just after one look at its clock.
struct PausedProgram final : Bench, ControlListener {
    explicit PausedProgram(std::optional<int> pause_after) {
        Seat& seat = add({pressure}, {.clock = {[this] { return look(); }}});
        admit(seat, pressure);
        seat.controller.subscribe(*this);
        after(10ms, [=, this] {
            looks = 0;
            paused_look = pause_after;
        });
        sent = now;
        sample(pressure, 10ms);
        run_for(1s);
    }

    Instant look() {
        const Instant seen = now;
        if (++looks == paused_look) now += 200ms;
        return seen;
    }
    void on_reading(const Reading& /*reading*/) override {
        last_look = looks;
        late = now - sent > directory.flows[number(pressure)].spec.deadline;
    }

    Instant sent;
    std::optional<int> paused_look;
    int looks = 0;
    int last_look = 0;  ///< Before the callback.
    bool late = false;
};

TEST(Pauses, KnownIssueOneJustBeforeTheCallbackMakesAReadingLate) {
    const PausedProgram unpaused(std::nullopt);
    ASSERT_FALSE(unpaused.late);
    ASSERT_GT(unpaused.last_look, 1);
    for (int look = 1; look < unpaused.last_look; ++look) ASSERT_FALSE(PausedProgram(look).late) << look;
    const bool late = PausedProgram(unpaused.last_look).late;
    expect_known_issue(late, {.right = false, .at_worst = true});
}

struct OneSensor : testing::Test, SensorBench {
    void readings(int count, std::optional<Duration> delay = 10ms) {
        repeat(count, 50ms, [&](int) { sample(pressure, delay); });
    }

    FlowSpec& spec = directory.flows[number(pressure)].spec;
};

/// Just after a heartbeat a reading is due and an alarm begins. Each restart sends one more at once, and all are lost.
struct RestartsInASilence : OneSensor {
    int promised_misses(int restarts) {
        spec.q = 0.99;
        Seat& seat = add({pressure});
        repeat(100, 100ms, [&](int i) { i % 10 == 0 ? sample(pressure) : prove(pressure); });
        EXPECT_EQ(seat.state(pressure), FlowState::admitted);
        prove(pressure);
        run_for(1us);
        sample(pressure, std::nullopt);
        int missed = 1;
        for (int i = 0; seat.state(pressure) == FlowState::admitted; ++i) {
            sample(pressure, std::nullopt);
            ++missed;
            if (i < restarts) {
                restart_sensor();
                sample(pressure, std::nullopt);
                ++missed;
            }
            run_for(spec.min_period * 15 / 16);
        }
        return missed;
    }
};

TEST_F(RestartsInASilence, OneStaysWithinTheBudget) { EXPECT_LE(promised_misses(1), 20); }

TEST_F(RestartsInASilence, LimitASecondOverdrawsIt) {
    const int missed = promised_misses(2);
    expect_known_issue(missed, {.right = testing::Le(20), .at_worst = testing::Le(21)});
}

/// A path that fails for 2.5 s whenever its flow is admitted has had its three free marks.
struct FourthRelapse : OneSensor {
    void SetUp() override {
        spec.period = 50ms;
        spec.q = 0.8;
        seat = &add({pressure});
        for (int mark = 0; mark < 3; ++mark) ASSERT_GT(fail_once(), 1800ms);
    }

    /// How long the flow stayed admitted into the failure.
    Duration fail_once() {
        for (int i = 0; i < 4000 && seat->state(pressure) != FlowState::admitted; ++i) readings(1);
        EXPECT_EQ(seat->state(pressure), FlowState::admitted);
        const Instant failed = now;
        readings(50, std::nullopt);
        return seat->marks(pressure).back().since - failed;
    }

    Seat* seat = nullptr;
};

TEST_F(FourthRelapse, IsMarkedSooner) { EXPECT_LT(fail_once(), 1s); }

TEST_F(FourthRelapse, LimitIsFreeAgainOnceAnotherGatewayHasGoneAndCome) {
    gateways[2].running = false;
    readings(20);
    gateways[2].running = true;
    readings(20);
    const Duration promised_for = fail_once();
    expect_known_issue(promised_for, {.right = testing::Lt(1s), .at_worst = testing::Le(2s)});
}

}  // namespace
}  // namespace punctual::controller_test
