// Flows whose radio path is sound, and whose trouble lies between their gateway and the application.
#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "support/known_issue.hpp"

namespace punctual::controller_test {
namespace {

using testing::HasSubstr;

struct WiredFaults : testing::Test, Bench {
    WiredFaults() { spec.deadline = 120ms; }

    void heartbeats(Duration span) {
        repeat(static_cast<int>(span / 100ms), 100ms, [&](int) { prove(level); });
    }

    FlowSpec& spec = directory.flows[number(level)].spec;
};

TEST_F(WiredFaults, ASensorIsRefusedForAsLongAsTheWireTakesMoreThanItsDeadline) {
    spec.period = spec.min_period = 30s;
    wire_lag = 150ms;
    const Seat& seat = add({level});
    heartbeats(50s);
    EXPECT_EQ(seat.state(level), FlowState::refused);
    EXPECT_EQ(seat.controller.status(level).cause, Cause::path_too_slow);
    EXPECT_THAT(seat.controller.status(level).reason, HasSubstr("wired network"));
    wire_lag = 100ms;
    sample(level);
    heartbeats(6s);
    EXPECT_EQ(seat.state(level), FlowState::admitted);
}

TEST_F(WiredFaults, ASlowSensorIsMarkedInTimeWhenTheWireSlowsDown) {
    Seat& seat = add({level});
    admit(seat, level);
    wire_lag = 150ms;
    heartbeats(2s);
    ASSERT_EQ(seat.marks(level).size(), 1);
    EXPECT_THAT(seat.marks(level)[0].reason, HasSubstr("wired network"));
}

TEST_F(WiredFaults, AShortPauseOfTheControllerIsNotTakenForASlowWire) {
    Seat& seat = add({level});
    admit(seat, level);
    for (Duration pause = 200ms; pause <= 900ms; pause += 100ms) {
        heartbeats(700ms);
        seat.running = false;
        heartbeats(pause);
        seat.running = true;
    }
    heartbeats(1s);
    EXPECT_THAT(seat.marks(level), testing::IsEmpty());
}

TEST_F(WiredFaults, ASensorWhoseLastReadingWaitedTooLongForASecondDiskStaysOut) {
    spec.period = spec.min_period = 30s;
    for (FakeGateway& gateway : gateways) gateway.disk.wait = 300ms;
    const Seat& seat = add({level});
    heartbeats(1s);
    sample(level, 300ms);
    heartbeats(30s);
    EXPECT_NE(seat.state(level), FlowState::admitted);
    sample(level);
    heartbeats(1s);
    EXPECT_EQ(seat.state(level), FlowState::admitted);
}

TEST_F(WiredFaults, ASlowSensorIsMarkedAsSoonAsNoTwoDisksAreFastEnough) {
    Seat& seat = add({level});
    admit(seat, level);
    gateways[1].disk = {.sync = 90ms, .least_sync = 400ms};
    heartbeats(2s);
    EXPECT_EQ(seat.state(level), FlowState::admitted);
    gateways[2].disk = gateways[1].disk;
    run_for(300ms);
    ASSERT_EQ(seat.marks(level).size(), 1);
    EXPECT_EQ(seat.marks(level)[0].cause, Cause::slow_disk);
    heartbeats(30s);
    EXPECT_EQ(seat.controller.status(level).cause, Cause::slow_disk);
    gateways[2].disk.least_sync = 1ms;
    heartbeats(3s);
    EXPECT_EQ(seat.state(level), FlowState::admitted);
}

TEST_F(WiredFaults, TheDiskOfAGatewayThatIsNotHeardCountsUntilReadingsWait) {
    Seat& seat = add({level});
    admit(seat, level);
    seat.deaf_to = {LinkId{2}};
    gateways[1].disk = {.sync = 400ms, .least_sync = 400ms};
    heartbeats(5s);
    EXPECT_THAT(seat.marks(level), testing::IsEmpty());
    gateways[0].disk.wait = 400ms;
    run_for(300ms);
    EXPECT_EQ(seat.controller.status(level).cause, Cause::slow_disk);
}

TEST_F(WiredFaults, ThatDiskCountsOnlyWhileAnotherGatewayReachesIt) {
    Seat& seat = add({level});
    admit(seat, level);
    const auto store_of = [](std::uint16_t gateway) { return wire::StoreMark{.address = Address{gateway}}; };
    seat.deaf_to = {LinkId{2}};
    gateways[0].peers_marks = {store_of(1), store_of(2)};
    gateways[1].peers_marks = {store_of(0)};
    gateways[1].disk = {.sync = 400ms, .least_sync = 400ms};
    heartbeats(5s);
    EXPECT_THAT(seat.marks(level), testing::IsEmpty());
    gateways[0].peers_marks.pop_back();
    run_for(300ms);
    EXPECT_EQ(seat.controller.status(level).cause, Cause::slow_disk);
}

TEST_F(WiredFaults, AWireThatLeavesTheDisksTooLittleTimeIsNamed) {
    Seat& seat = add({level});
    admit(seat, level);
    for (FakeGateway& gateway : gateways) gateway.disk = {.sync = 45ms, .least_sync = 45ms};
    wire_lag = 60ms;
    heartbeats(2s);
    EXPECT_THAT(seat.marks(level), testing::IsEmpty());
    wire_lag = 100ms;
    heartbeats(2s);
    ASSERT_EQ(seat.marks(level).size(), 1);
    EXPECT_THAT(seat.marks(level)[0].reason, HasSubstr("wired network"));
}

TEST_F(WiredFaults, HeartbeatsThroughAGatewayThatCanStoreNothingKeepNoFlowAdmitted) {
    Seat& seat = add({level});
    admit(seat, level);
    after(600ms, [this] { gateways[0].ready = false; });
    heartbeats(2s);
    ASSERT_EQ(seat.marks(level).size(), 1);
    EXPECT_EQ(seat.marks(level)[0].cause, Cause::gateway_lost);
    EXPECT_EQ(seat.marks(level)[0].blame, Address{0});
    gateways[0].running = false;
    admit(seat, level);
}

TEST_F(WiredFaults, AMarkAfterTheControllersOwnPauseDoesNotBlameTheGateways) {
    Seat& seat = add({level});
    admit(seat, level);
    seat.running = false;
    heartbeats(2500ms);
    seat.running = true;
    heartbeats(15s);
    ASSERT_EQ(seat.marks(level).size(), 1);
    EXPECT_THAT(seat.marks(level)[0].reason, HasSubstr("did not run for 2."));
    for (const FlowStatus& status : seat.statuses) EXPECT_THAT(status.reason, testing::Not(HasSubstr("power")));
}

TEST_F(WiredFaults, NorDoesOneAfterABusyListenerThatCallsThePort) {
    Seat& seat = add({level});
    admit(seat, level);
    seat.controller.history({.flow = level}, [&](const History& /*answer*/) {
        for (int i = 0; i < 25; ++i) {
            now += 100ms;
            seat.controller.catch_up();
        }
    });
    heartbeats(15s);
    ASSERT_EQ(seat.marks(level).size(), 1);
    EXPECT_THAT(seat.marks(level)[0].reason, HasSubstr("did not run for"));
}

TEST_F(WiredFaults, GatewaysThatWentDuringAPauseAreBlamedSoonAfter) {
    Seat& seat = add({level});
    admit(seat, level);
    seat.running = false;
    for (FakeGateway& gateway : gateways) gateway.running = false;
    run_for(2500ms);
    seat.running = true;
    run_for(4s);
    EXPECT_THAT(seat.statuses.back().reason, HasSubstr("the gateways' power"));
}

TEST_F(WiredFaults, AnIdleValveIsMarkedInTimeWhenTheWireSlowsDownAndReturnsAfter) {
    Seat& seat = add({valve});
    admit(seat, valve);
    for (FakeGateway& gateway : gateways) gateway.lag_to = 90ms;
    run_for(2s);
    ASSERT_EQ(seat.marks(valve).size(), 1);
    EXPECT_EQ(seat.marks(valve)[0].cause, Cause::path_too_slow);
    EXPECT_THAT(seat.marks(valve)[0].reason, HasSubstr("wired network"));
    for (FakeGateway& gateway : gateways) gateway.lag_to = 20ms;
    run_for(4s);
    EXPECT_EQ(seat.state(valve), FlowState::admitted);
}

// Commands lose that time only once the controller's last good reading of the gateway's clock is too old.
TEST_F(WiredFaults, AnIdleValveIsMarkedOnceASlowWireBackCostsItsCommandsTheirTime) {
    Seat& seat = add({valve});
    admit(seat, valve);
    wire_lag = 90ms;
    run_for(4s);
    EXPECT_EQ(seat.state(valve), FlowState::admitted);
    command(seat);
    EXPECT_GT(gateways[0].commands.back().expires, now + 50ms);
    run_for(3s);
    EXPECT_EQ(seat.controller.status(valve).cause, Cause::path_too_slow);
}

TEST_F(WiredFaults, CommandsLeaveAGatewayWhoseWireIsSlow) {
    Seat& seat = add({valve});
    admit(seat, valve);
    gateways[0].lag_to = 90ms;
    run_for(2s);
    command(seat);
    run_for(1s);
    EXPECT_EQ(gateways[1].commands.size(), 1);
    EXPECT_THAT(seat.marks(valve), testing::IsEmpty());
}

// The bridges refuse a write that has less left of its deadline.
TEST_F(WiredFaults, AValvesLeastDelayFollowsTheWire) {
    Seat& seat = add({valve});
    admit(seat, valve);
    const Duration near = seat.controller.status(valve).least_delay;
    EXPECT_LT(near, 5ms);
    for (FakeGateway& gateway : gateways) gateway.lag_to = 40ms;
    run_for(2s);
    EXPECT_NEAR(to_ms(seat.controller.status(valve).least_delay - near), 40, 1);
}

// The Modbus server holds a write back for so long.
TEST(PlannedRestart, IsShownUntilItsGatewayIsOverdue) {
    Bench bench;
    for (const std::size_t other : {1, 2}) bench.gateways[other].route_cost.reset();
    Seat& seat = bench.add({valve});
    bench.admit(seat, valve);
    ASSERT_TRUE(seat.controller.status(valve).reachable);
    bench.gateways[0].running = false;
    Buffer parting;
    encode_message<wire::ToController>(parting, wire::Pulse{.beat = {bench.now}, .ready = true, .parting = true});
    seat.controller.on_link_message(bench.now, LinkId{0}, view(parting));
    seat.controller.on_link_down(bench.now, LinkId{0});
    seat.results.clear();
    bench.command(seat);
    seat.controller.on_wakeup(bench.now);
    ASSERT_TRUE(std::ranges::none_of(
        seat.results, [](const CommandResult& result) { return result.outcome == CommandOutcome::not_sent; }));
    EXPECT_TRUE(seat.controller.gateways()[0].restarts);
    EXPECT_FALSE(seat.controller.gateways()[1].restarts);
    bench.run_for(1s);
    EXPECT_FALSE(seat.controller.gateways()[0].restarts);
}

}  // namespace
}  // namespace punctual::controller_test
