#include <gmock/gmock.h>

#include "stories/story.hpp"

namespace punctual {
namespace {

/// What history says of a valve's fail-safe actions around its restart.
class RestartedValve : public Story, protected ControlListener {
protected:
    RestartedValve() {
        two_gateways();
        gateway(0, 0);
        repeater(1, 0);
        repeater(2, 0);
        valve = flow(3, 0, {.direction = Direction::down, .period = 25ms, .deadline = 200ms, .q = 0.9});
    }

    void on_failed_safe(const FailSafe& /*action*/) override { ++actions_told; }

    History history_from(Duration from, Duration to = 1h) {
        std::optional<History> answer;
        run().simulation().controller().act([&](ControlPort& port) {
            port.history({.flow = valve, .from = sim::midnight + from, .to = sim::midnight + to},
                         [&](History given) { answer = std::move(given); });
        });
        while (!answer) run().simulation().run_for(10ms);
        return std::move(*answer);
    }

    FlowId valve;
    int actions_told = 0;
};

// The paused gateways hear the last receipts late, and so date them widely.
TEST_F(RestartedValve, FailsSafeAfterAllThatItObeyedBeforeThoughTheReceiptsWereSlow) {
    happens(30s, 1400ms, event::Pause{{0, 1, 2}});
    happens(30'100ms, 3ms, event::PowerOff{{device_of(valve)}});
    begin(110s);
    run_until(60s);
    const History history = history_from(29s);
    const auto action = std::ranges::find(history.rows, RowKind::fail_safe, &HistoryRow::kind);
    ASSERT_NE(action, history.rows.end());
    const auto is_of_last_start = [](const HistoryRow& row) { return row.at < sim::midnight + 30'100ms; };
    ASSERT_TRUE(std::any_of(history.rows.begin(), history.rows.end(),
                            [&](const HistoryRow& row) { return is_of_last_start(row) && row.uncertainty > 1300ms; }));
    EXPECT_TRUE(std::none_of(action, history.rows.end(), is_of_last_start));
    end();
}

TEST_F(RestartedValve, CausesNoWarningIfItLostOnlyTheAnswerToItsReport) {
    happens(30s, 3s, event::Obstruct{{device_of(valve)}, 100});
    sim::Simulation& simulation = begin(130s);
    run_until(31s);
    simulation.controller().act([&](ControlPort& port) { port.subscribe(*this); });
    for (actions_told = 0; actions_told == 0 && simulation.now() < TrueTime{60s};) simulation.run_for(200us);
    ASSERT_EQ(actions_told, 1);
    simulation.device(device_of(valve)).power_off();
    simulation.run_for(100ms);
    simulation.device(device_of(valve)).power_on();
    run_until(100s);
    EXPECT_EQ(history_from(25s).incomplete, "");
    end();
}

TEST_F(RestartedValve, IsAGapInHistoryUntilItIsBackToSayWhatItDid) {
    happens(30s, 10s, event::Obstruct{{device_of(valve)}, 100});
    happens(30'500ms, 20s, event::PowerOff{{device_of(valve)}});
    begin(130s);
    run_until(45s);
    EXPECT_THAT(history_from(25s).incomplete, testing::HasSubstr("no report of a fail-safe action"));
    EXPECT_EQ(history_from(25s, 29s).incomplete, "");
    run_until(100s);
    EXPECT_EQ(history_from(25s).incomplete, "");
    end();
}

}  // namespace
}  // namespace punctual
