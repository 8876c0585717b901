// What a gateway's pulses say of the plant's age, its clock and its radios.
#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

TEST(Pulses, GiveThePlantsAgeThoughEveryGatewayHasRestartedInTurn) {
    Cluster cluster(3);
    cluster.run_for(60s);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        cluster.power_off(gateway);
        cluster.start(gateway);
        cluster.run_for(1s);
    }
    for (const auto& [gateway, pulse] : cluster.pulses) EXPECT_GT(pulse.running_for, 60s);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster.power_off(gateway);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster.start(gateway);
    cluster.run_for(1s);
    EXPECT_LE(cluster.pulses.at(0).running_for, 1s);
}

// `apply` goes by it to tell whether edited settings still wait for a restart of the plant.
TEST(Pulses, GiveAnAgeOfDaysAfterTheGatewaysHaveRestartedInTurn) {
    Cluster cluster(3);
    cluster[2].clock_offset += 48h;
    cluster.run_for(5s);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        cluster.power_off(gateway);
        cluster.start(gateway);
        cluster.run_for(2s);
    }
    for (const auto& [gateway, pulse] : cluster.pulses) EXPECT_GT(pulse.running_for, 48h);
}

TEST(Pulses, GiveThePlantsAgeOnceASensorHasShownThatItRanThroughTheGatewaysBlackout) {
    for (const SendingLog& log : {SendingLog{.runs = {{50, 1s}, {200, 50ms}}}, SendingLog{.start = {{.ago = 60s}}}}) {
        Cluster cluster(3);
        ASSERT_LT(cluster.pulses.at(0).running_for, 30s);
        cluster.act(1, [&](WiredSide& side, Instant now) {
            side.on_proof(now, {.flow = sensor, .sent_after = now, .sending = log});
        });
        cluster.run_for(1s);
        for (const auto& [gateway, pulse] : cluster.pulses) EXPECT_NEAR(to_seconds(pulse.running_for), 61, 0.5);
    }
}

TEST(Pulses, TellOfAStepOnlyIfMostClocksTookIt) {
    Cluster cluster(3);
    cluster[1].clock_step = 1h;
    cluster.run_for(2s);
    EXPECT_THAT(cluster.pulses.at(0).date_steps, ::testing::IsEmpty());
    const UtcTime before = cluster.utc();
    cluster[2].clock_step = 1h;
    cluster.run_for(2s);
    const std::vector<wire::DateStep>& steps = cluster.pulses.at(0).date_steps;
    ASSERT_EQ(steps.size(), 1);
    EXPECT_LT(abs(steps[0].from - before), 2s);
    EXPECT_LT(abs(steps[0].by - 1h), 10ms);
}

TEST(Pulses, TellOfSmallStepsTooAndThoseDoNotPushALargeOneOut) {
    Cluster cluster(3);
    const auto step_all = [&](Duration by) {
        for (const std::size_t gateway : {0, 1, 2}) cluster[gateway].clock_step += by;
        cluster.run_for(2s);
    };
    cluster.run_for(1min);
    EXPECT_THAT(cluster.pulses.at(0).date_steps, ::testing::IsEmpty());
    step_all(3s);
    for (int i = 0; i < 20; ++i) step_all(20ms);
    const std::vector<wire::DateStep>& steps = cluster.pulses.at(0).date_steps;
    ASSERT_EQ(steps.size(), 9);
    EXPECT_LT(abs(steps.front().by - 3s), 10ms);
    EXPECT_LT(abs(steps.back().by - 20ms), 2ms);
}

TEST(Pulses, StillTellOfAStepOnceEveryGatewayHasRestarted) {
    Cluster cluster(3);
    for (const std::size_t gateway : {0, 1, 2}) cluster[gateway].clock_step = 3s;
    cluster.run_for(2s);
    for (const std::size_t gateway : {0, 1, 2}) cluster.power_off(gateway);
    for (const std::size_t gateway : {0, 1, 2}) cluster.start(gateway);
    cluster.run_for(2s);
    const std::vector<wire::DateStep>& steps = cluster.pulses.at(0).date_steps;
    ASSERT_EQ(steps.size(), 1);
    EXPECT_LT(abs(steps[0].by - 3s), 10ms);
}

TEST(Pulses, GiveTheLastChangesSerialThoughItsGatewayIsOffAndTheOthersHaveRestarted) {
    using enum wire::RowKind;
    Cluster cluster(3);
    cluster.send(0, wire::Notes{1, {{sensor, status, 70}, {sensor, gateway, 80}, {valve, command, 90}}});
    cluster.send(0, wire::Notes{2, {{sensor, status, 60}, {sensor, status, ~Serial{0}}}});
    cluster.run_for(1s);
    for (const std::size_t each : {0, 1, 2}) cluster.power_off(each);
    for (const std::size_t each : {1, 2}) cluster.start(each);
    cluster.run_for(2s);
    for (const std::size_t each : {1, 2}) EXPECT_EQ(cluster.pulses.at(each).last_change, 80);
}

void set_radio_link(Cluster& cluster, std::size_t gateway, bool up) {
    cluster.act(gateway, [up](WiredSide& side, Instant now) { side.on_radio_link(now, up); });
}

TEST(Pulses, BringANewClientTheWaysDownThatAreStillCurrent) {
    for (const auto& [age, told] : {std::pair{500ms, 1}, {1100ms, 0}}) {
        Cluster cluster(3);
        cluster.power_off(0);
        cluster.partition({cluster.client()});
        cluster.start(0);
        cluster.run_for(200ms);
        cluster.act(0, [](WiredSide& side, Instant now) { side.on_route_down(now, valve, PathReport{}, 10ms); });
        cluster.run_for(age);
        cluster.partition({});
        cluster.run_for(400ms);
        EXPECT_EQ(cluster.routes.size(), told);
    }
}

TEST(Pulses, OfAGatewayThatHasLostItsRadiosSaySoAndItOffersNoWayDown) {
    Cluster cluster(3);
    set_radio_link(cluster, 0, false);
    cluster.run_for(1s);
    EXPECT_FALSE(cluster.pulses.at(0).ready);
    EXPECT_THAT(cluster.pulses.at(0).trouble, ::testing::HasSubstr("radios"));
    EXPECT_FALSE(cluster[0].serving);

    cluster.act(0, [](WiredSide& side, Instant now) { side.on_route_down(now, valve, PathReport{}, 10ms); });
    cluster.run_for(200ms);
    ASSERT_EQ(cluster.routes.size(), 1);
    EXPECT_FALSE(cluster.routes[0].path);

    set_radio_link(cluster, 0, true);
    cluster.run_for(200ms);
    EXPECT_TRUE(cluster.pulses.at(0).ready && cluster[0].serving);
}

TEST(Pulses, StayReadyWhileNoGatewayHasRadios) {
    Cluster cluster(3);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) set_radio_link(cluster, gateway, false);
    cluster.run_for(2s);
    EXPECT_TRUE(cluster.pulses.at(0).ready);
}

}  // namespace
}  // namespace punctual::testing
