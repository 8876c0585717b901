#include <gmock/gmock.h>

#include "ends/rig.hpp"
#include "punctual/mesh/ends/grant_issuer.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

using enum FlowState;
using testing::ElementsAre;

class Grants : public testing::Test, protected Rig {
protected:
    Grants() {
        open(sensor_flow);
        run_for(5s);
    }

    void grant(FlowState state, bool spare = false) {
        root->set_grant({sensor_flow.id, state, spare});
        run_for(2s);
    }

    bool next_reading_is_spare() {
        gateway.arrivals.clear();
        device->send(now, sensor_flow.id, numbered(1));
        run_for(1s);
        return !gateway.arrivals.at(0).fits;
    }
};

TEST_F(Grants, TheApplicationHearsEachStateOnce) {
    for (const FlowState state : {admitted, degraded, admitted}) grant(state);
    run_for(3 * grant_life);
    EXPECT_THAT(states, ElementsAre(admitted, degraded, admitted));
}

TEST_F(Grants, ASensorOverItsRateMarksItselfWithoutTheControllersWord) {
    grant(admitted);
    for (int i = 0; i < 8; ++i) device->send(now, sensor_flow.id, numbered(1));
    EXPECT_THAT(states, ElementsAre(admitted, degraded));
    run_for(5s);
    EXPECT_THAT(states, ElementsAre(admitted, degraded, admitted));
}

TEST_F(Grants, ASensorAnswersOneWithAReportThatSaysForHowLongItHasKeptItsPeriod) {
    run_for(130s);
    for (const Duration gap : {sensor_flow.period / 2, sensor_flow.period, sensor_flow.period, 0us}) {
        device->send(now, sensor_flow.id, numbered(1));
        run_for(gap);
    }
    gateway.proofs.clear();
    grant(degraded);
    run_for(grant_answer_wait + 1500ms);
    const auto report =
        std::ranges::find_if(gateway.proofs, [](const Proof& proof) { return proof.sending.has_value(); });
    ASSERT_NE(report, gateway.proofs.end());
    EXPECT_EQ(report->sending.value().runs.at(0), (SendingLog::Run{2, sensor_flow.period}));
}

TEST_F(Grants, ARefusedFlowSendsSpareReadingsUntilItIsOnTrial) {
    // A grant answers a reading that contradicts it, and one that gives a flow up first waits for 16 of them.
    grant(refused, true);
    for (int i = 0; i < 16; ++i) next_reading_is_spare();
    EXPECT_TRUE(next_reading_is_spare());
    grant(refused, false);
    next_reading_is_spare();
    EXPECT_FALSE(next_reading_is_spare());
}

TEST_F(Grants, AFlowThatWouldTakeMuchOfTheAirHasItsTrialInSpareRoom) {
    FlowSpec heavy = sensor_flow;
    heavy.min_period = 2ms;
    open(heavy);
    const auto spare_when = [&](FlowState state) {
        grant(state);
        gateway.arrivals.clear();
        device->send(now, heavy.id, numbered(1));
        run_for(2ms);
        device->send(now, heavy.id, numbered(2));
        run_for(1s);
        return !gateway.arrivals.at(1).fits;
    };
    EXPECT_TRUE(spare_when(refused));
    EXPECT_FALSE(spare_when(admitted));
}

TEST_F(Grants, OneThatTheGatewayNoLongerHoldsIsWithdrawn) {
    grant(refused, true);
    restart_gateway();
    run_for(grant_life + 2s);
    EXPECT_THAT(states, ElementsAre(refused, pending));
    EXPECT_FALSE(next_reading_is_spare());
}

TEST_F(Grants, OneLapsesWhileTheRadioGivesNoWord) {
    grant(admitted);
    for (const Instant end = now + grant_life + 2s; now < end; now += 100ms) device->on_wakeup(now);
    EXPECT_THAT(states, ElementsAre(admitted, pending));
}

TEST_F(Grants, ASensorThatRestartsIsToldAgainAtOnce) {
    grant(admitted);
    run_for(10s);
    restart_device();
    run_for(5s);
    EXPECT_THAT(states, ElementsAre(admitted, admitted));
}

struct Issuer : testing::Test {
    /// How many grants are sent in answer to a message of this kind every 100 ms.
    int sent_in(Duration time, Kind kind) {
        int sent = 0;
        for (const Instant end = now + time; now < end; now += 100ms)
            sent += issuer.on_message(now, {.kind = kind, .flow = flow}) ? 1 : 0;
        return sent;
    }

    GrantIssuer issuer;
    Instant now = start;
    FlowId flow = sensor_flow.id;
};

TEST_F(Issuer, RepeatsAGrantUntilAReportConfirmsIt) {
    issuer.set({flow, admitted});
    EXPECT_EQ(sent_in(6s, Kind::reading), 1);
    EXPECT_EQ(sent_in(54s, Kind::reading), 4);
    issuer.on_held(now, {flow, admitted});
    EXPECT_EQ(sent_in(10min, Kind::reading), 0);
    issuer.on_held(now, {flow, pending});
    EXPECT_EQ(sent_in(1s, Kind::reading), 1);
}

TEST_F(Issuer, TellsAStateAgainIfAnotherGatewayMayHaveToldTheOneBetween) {
    issuer.set({flow, admitted});
    issuer.on_held(now, {flow, admitted});
    for (const FlowState state : {degraded, admitted}) issuer.set({flow, state});
    EXPECT_EQ(sent_in(1s, Kind::reading), 1);
}

TEST_F(Issuer, DoesNotArgueWithASensorWhoseRouterHasGivenItUp) {
    issuer.set({flow, admitted});
    EXPECT_EQ(sent_in(4s, Kind::spare_reading), 1);
    issuer.on_held(now, {flow, admitted});
    EXPECT_EQ(sent_in(1min, Kind::spare_reading), 0);
}

TEST_F(Issuer, InsistsLessAndLessToASensorThatDoesNotHear) {
    issuer.set({flow, refused, true});
    EXPECT_EQ(sent_in(2s, Kind::reading), 2);
    EXPECT_EQ(sent_in(58s, Kind::reading), 5);
    issuer.set({flow, refused, false});
    EXPECT_EQ(sent_in(2s, Kind::spare_reading), 2);
    EXPECT_EQ(sent_in(3s, Kind::reading), 0);
    issuer.on_held(now, {flow, refused});
    EXPECT_EQ(sent_in(1min, Kind::reading), 0);
}

TEST_F(Issuer, AsksLessAndLessForTheSerialOfADeviceWithAnOutdatedKey) {
    int asks = 0;
    for (const Instant end = now + 1min; now < end; now += 100ms) asks += issuer.on_refused(now, flow) ? 1 : 0;
    EXPECT_EQ(asks, 6);
}

TEST_F(Issuer, KnownIssueABusyGatewayTakesMinutesToTellAHundredSensorsOfTheirMarks) {
    constexpr int sensors = 100;
    constexpr double busy_rate = 1000;
    issuer = GrantIssuer(0, busy_rate);
    const auto states_told_in_a_round = [&] {
        int told = 0;
        for (int id = 0; id < sensors; ++id, now += 500us) {
            issuer.on_traffic(now, Direction::up);
            told += issuer.on_message(now, {.flow = static_cast<FlowId>(id)}) ? 1 : 0;
        }
        return told;
    };
    while (now < start + 10s) states_told_in_a_round();
    for (int id = 0; id < sensors; ++id) issuer.set({static_cast<FlowId>(id), degraded});
    const Instant marked = now;
    for (int told = 0; told < sensors && now < marked + 5min;) told += states_told_in_a_round();
    expect_known_issue(to_seconds(now - marked), {.right = testing::Le(15), .at_worst = testing::Le(210)});
}

TEST_F(Issuer, RationsStatesButNeverWordOfSpareness) {
    int sent = 0;
    for (int change = 0; change < 600; ++change) {
        for (int id = 10; id < 20; ++id) {
            issuer.set({static_cast<FlowId>(id), change % 2 == 0 ? admitted : degraded});
            sent += issuer.on_message(now, {.flow = static_cast<FlowId>(id)}) ? 1 : 0;
        }
        now += 100ms;
    }
    EXPECT_NEAR(sent, 50 + 5 * 60, 2);
    issuer.set({flow, degraded, true});
    EXPECT_EQ(sent_in(100ms, Kind::reading), 1);
}

}  // namespace
}  // namespace punctual::mesh
