// What history says of a controller that could not write its own last marks.
#include <gmock/gmock.h>

#include "stories/story.hpp"
#include "support/known_issue.hpp"

namespace punctual {
namespace {

using swarm::Mishap;
using testing::ElementsAre;
using testing::IsEmpty;

class SilentController : public Story {
protected:
    SilentController() {
        two_gateways();
        gateway(0, 0);
        sensor = flow(1, 0, fast_reading);
        valve = flow(0, 1, command);
    }

    void kill_controller(Duration at, Duration lasts) {
        trial.mishaps.push_back({Mishap::Kind::controller_off, at, lasts});
    }
    std::vector<HistoryRow> history(const HistoryQuery& query) {
        std::optional<History> answer;
        run().simulation().controller().act(
            [&](ControlPort& port) { port.history(query, [&](History given) { answer = std::move(given); }); });
        run().simulation().run_for(1s);
        EXPECT_EQ(answer.value().incomplete, "");
        return answer.value().rows;
    }
    /// The seconds of the run at which the gateways say that the flow's controller fell silent.
    std::vector<double> silences(FlowId flow, Duration from = 0s, Duration to = 1h) {
        std::vector<double> times_s;
        for (const HistoryRow& row : history({flow, RowKind::status, sim::midnight + from, sim::midnight + to})) {
            if (row.text.find("has stopped or is cut off") == std::string::npos) continue;
            EXPECT_EQ(row.code, number(FlowState::degraded));
            times_s.push_back(to_seconds(row.at - sim::midnight));
        }
        return times_s;
    }
    std::vector<GatewayState> states_of(std::size_t gateway) {
        std::vector<GatewayState> states;
        for (const HistoryRow& row : history({static_cast<FlowId>(gateway), RowKind::gateway}))
            states.push_back(static_cast<GatewayState>(row.code));
        return states;
    }
    static auto between(double from_s, double to_s) { return testing::AllOf(testing::Ge(from_s), testing::Le(to_s)); }

    FlowId sensor;
    FlowId valve;
};

TEST_F(SilentController, ThatIsKilledLeavesOneMarkOnEachOfItsFlows) {
    kill_controller(30s, 10s);
    begin(60s);
    run_until(50s);
    for (const FlowId flow : {sensor, valve}) EXPECT_THAT(silences(flow), ElementsAre(between(29.9, 30.2)));
    EXPECT_EQ(history({sensor, RowKind::status}).back().code, number(FlowState::admitted));
    end();
}

TEST_F(SilentController, ThatIsKilledWhileEveryGatewayIsOffIsMarkedAtTheirNextStart) {
    happens(30s, 20s, event::PowerOff{{0, 1, 2}});
    kill_controller(35s, 15s);
    begin(90s);
    run_until(80s);
    for (const FlowId flow : {sensor, valve}) EXPECT_THAT(silences(flow), ElementsAre(between(29.9, 31.2)));
    end();
}

TEST_F(SilentController, ThatIsKilledWhileCutOffIsMarkedFromTheCut) {
    happens(30s, 10s, event::Partition{{{{0, 1, 2}}, {{}, true}}});
    kill_controller(35s, 10s);
    begin(60s);
    run_until(50s);
    EXPECT_THAT(silences(sensor), ElementsAre(between(29.9, 30.2)));
    end();
}

TEST_F(SilentController, IsNotMarkedAgainByAGatewayThatWasOff) {
    happens(25s, 45s, event::PowerOff{{2}});
    kill_controller(40s, 10s);
    begin(100s);
    run_until(90s);
    EXPECT_THAT(silences(sensor), ElementsAre(between(39.9, 40.2)));
    EXPECT_THAT(silences(sensor, 24s, 39s), IsEmpty());
    EXPECT_THAT(silences(sensor, 45s), IsEmpty());
    end();
}

TEST_F(SilentController, IsNotMarkedByAMinorityThatItDoesNotReach) {
    happens(30s, 20s, event::Partition{{{{0}}, {{1, 2}, true}}});
    begin(70s);
    run_until(60s);
    EXPECT_THAT(silences(sensor, 29s), IsEmpty());
    end();
}

TEST_F(SilentController, LeavesNoMarkOnASensorThatItsStandbyHas) {
    trial.standby = true;
    kill_controller(30s, 10s);
    begin(60s);
    run_until(50s);
    EXPECT_THAT(silences(sensor), IsEmpty());
    end();
}

TEST_F(SilentController, LeavesNoMarkOnASensorOfAStandbyThatStartedWhileAGatewayWasOff) {
    trial.standby = true;
    trial.mishaps.push_back({Mishap::Kind::standby_off, 10s, 20s});
    happens(25s, 21s, event::PowerOff{{2}});
    kill_controller(45s, 10s);
    begin(80s);
    run_until(60s);
    EXPECT_THAT(silences(sensor), IsEmpty());
    EXPECT_THAT(silences(sensor, 44s), IsEmpty());
    end();
}

TEST_F(SilentController, ThatAloneHadLostAGatewayDoesNotLeaveItLostInHistory) {
    trial.standby = true;
    kill_controller(30s, 5s);
    trial.mishaps.push_back({Mishap::Kind::standby_apart, 40s, 30s, 0, {2}});
    trial.mishaps.push_back({Mishap::Kind::standby_off, 45s, 30s});
    begin(80s);
    run_until(55s);
    using enum GatewayState;
    EXPECT_THAT(states_of(2), ElementsAre(working, lost, working));
    EXPECT_THAT(states_of(1), ElementsAre(working));
}

// Readings are matched to changes of status by their dates alone.
TEST_F(SilentController, KnownIssueAMarkAlsoCoversEarlierReadingsOfItsDatesOnceTheClocksAreSetBack) {
    happens(50s, 100s, event::ClockStep{{0, 1, 2}, -20s});
    happens(53s, 6s, event::Obstruct{{device_of(sensor)}, 120});
    begin(80s);
    run_until(48s);
    const std::vector<HistoryRow> before = history({.flow = sensor, .from = sim::midnight + 30s});
    ASSERT_THAT(before, testing::Each(testing::Field(&HistoryRow::code, number(FlowState::admitted))));
    run_until(70s);
    const auto changed = std::ranges::count_if(history({.flow = sensor}), [&](const HistoryRow& row) {
        return row.serial >= before.front().serial && row.serial <= before.back().serial &&
               row.code != number(FlowState::admitted);
    });
    expect_known_issue(changed, {.right = testing::Eq(0), .at_worst = testing::Le(310)});
}

/// The parameters are the length of a pause in ms, and whether there is a standby.
class PausedController : public SilentController,
                         public testing::WithParamInterface<std::tuple<int, bool>>,
                         public ControlListener {
protected:
    void listen() {
        run().simulation().controller().act([&](ControlPort& port) {
            port_ = &port;
            port.subscribe(*this);
        });
    }
    void on_status(const FlowStatus& status) override {
        if (status.state == FlowState::refused && status.cause == Cause::other_controller) return;
        const Duration time = run().simulation().now().time_since_epoch() - (port_->now() - status.since);
        told.emplace_back(status, sim::midnight + time);
    }

    std::vector<std::pair<FlowStatus, UtcTime>> told;

private:
    ControlPort* port_ = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Pauses, PausedController,
                         testing::Combine(testing::Values(700, 1500, 2100, 2600, 3000, 9000, 35'000), testing::Bool()));

TEST_P(PausedController, HasEveryChangeThatItToldOfInHistoryWhichEndsOnTheTruth) {
    const Duration pause = std::get<0>(GetParam()) * 1ms;
    trial.standby = std::get<1>(GetParam());
    trial.mishaps.push_back({Mishap::Kind::controller_paused, 30s, pause});
    happens(29800ms + pause, 3s, event::Obstruct{{device_of(sensor)}, 120});
    begin(90s + pause);
    run_until(25s);
    listen();
    run_until(60s + pause);

    std::map<FlowId, std::vector<HistoryRow>> rows;
    for (const FlowId flow : {sensor, valve}) rows[flow] = history({flow, RowKind::status});
    ASSERT_FALSE(told.empty());
    for (const auto& change : told) {
        const auto tells = [&](const HistoryRow& row) {
            return row.code == number(change.first.state) && row.text == change.first.reason &&
                   abs(row.at - change.second) < 50ms;
        };
        EXPECT_TRUE(std::ranges::any_of(rows[change.first.flow], tells)) << change.first.reason;
    }
    const bool standby_runs_it = trial.standby && run().standby().controller().status(valve).in_charge;
    const FlowStatus truth = standby_runs_it ? run().standby().controller().status(sensor) : status(sensor);
    EXPECT_EQ(rows[sensor].back().code, number(truth.state));
    if (!trial.standby) {
        EXPECT_EQ(rows[valve].back().code, number(status(valve).state));
    }
    end();
}

/// The primary stores its marks when it is back, with their true dates. The parameter says whether it is paused, or
/// else cut off.
class ReturningPrimary : public SilentController, public testing::WithParamInterface<bool> {
protected:
    ReturningPrimary() { trial.standby = true; }

    void go_away_from_30_to_45_s() {
        if (GetParam()) {
            trial.mishaps.push_back({Mishap::Kind::controller_paused, 30s, 15s});
        } else {
            for (const auto kind : {Mishap::Kind::controller_mute, Mishap::Kind::controller_deaf})
                trial.mishaps.push_back({kind, 30s, 15s});
        }
    }
    /// For how many seconds history has the flow admitted between these times.
    double admitted_s(FlowId flow, Duration from, Duration to) {
        Duration admitted{};
        bool is_admitted = false;
        for (const HistoryRow& row : history({flow, RowKind::status})) {
            const Duration at = std::clamp<Duration>(row.at - sim::midnight, from, to);
            if (is_admitted) admitted += at - from;
            from = at;
            is_admitted = row.code == number(FlowState::admitted);
        }
        return to_seconds(is_admitted ? admitted + to - from : admitted);
    }
};
INSTANTIATE_TEST_SUITE_P(PausedOrCutOff, ReturningPrimary, testing::Bool());

TEST_P(ReturningPrimary, LeavesTheFlowsAdmittedInHistoryWhileItsStandbyHadThemSo) {
    go_away_from_30_to_45_s();
    begin(70s);
    run_until(60s);
    EXPECT_GE(admitted_s(sensor, 30s, 45s), 14.98);
    EXPECT_GE(admitted_s(valve, 36s, 45s), 8.98);
    end();
}

TEST_P(ReturningPrimary, LeavesASensorMarkedInHistoryIfItsStandbyLostItToo) {
    go_away_from_30_to_45_s();
    happens(30s, 15s, event::Obstruct{{device_of(sensor)}, 120});
    begin(90s);
    run_until(60s);
    EXPECT_EQ(admitted_s(sensor, 32s, 45s), 0);
    end();
}

TEST_F(SilentController, ThatIsPausedWithItsStandbyLeavesItsSensorMarkedInHistory) {
    trial.standby = true;
    trial.mishaps.push_back({Mishap::Kind::controller_paused, 30s, 15s});
    trial.mishaps.push_back({Mishap::Kind::standby_paused, 30200ms, 14s});
    begin(70s);
    run_until(60s);
    const auto rows = history({sensor, RowKind::status, sim::midnight + 30s, sim::midnight + 44s});
    ASSERT_FALSE(rows.empty());
    EXPECT_THAT(rows, testing::Each(testing::Field(&HistoryRow::code, number(FlowState::degraded))));
    end();
}

TEST_F(SilentController, HasASuccessorThatWritesOnlyTheGatewaysChanges) {
    using enum GatewayState;
    happens(25s, 10s, event::PowerOff{{2}});
    kill_controller(30s, 10s);
    kill_controller(45s, 1s);
    begin(70s);
    run_until(60s);
    EXPECT_THAT(states_of(0), ElementsAre(working));
    EXPECT_THAT(states_of(2), ElementsAre(working, lost, working));
    end();
}

}  // namespace
}  // namespace punctual
