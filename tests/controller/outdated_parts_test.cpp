// A device or a gateway has missed a change of the lists.
#include <gmock/gmock.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class OutdatedParts : public testing::Test, protected Bench {
protected:
    /// The last gateway tells of the replacement. The first, which hears the devices, is cut off from it.
    Directory replace_behind_a_cut(Address device) {
        Directory replaced = directory;
        ++replaced.version;
        ++replaced.devices[number(device)].hardware;
        heard_only_by = LinkId{2};
        tell(wire::DirectoryUpdate{replaced});
        heard_only_by = LinkId{0};
        run_for(1s);
        return replaced;
    }

    void report_watchdog(Duration watchdog) {
        Proof proof{valve, next_serial[valve], now, PathReport{}};
        proof.watchdog = watchdog;
        tell(wire::Evidence{.proofs = {proof}});
    }

    FlowSpec& spec_of(FlowId flow) { return directory.flows[number(flow)].spec; }
    Duration longest_gap() { return spec_of(valve).period + spec_of(valve).deadline; }

    Seat& admitted_valve() {
        for (auto& gateway : gateways) gateway.route_cost.reset();
        gateways[0].route_cost = 1ms;
        Seat& seat = add({valve});
        admit(seat, valve);
        report_watchdog(longest_gap());
        return seat;
    }

    void slow_the_valve() {
        spec_of(valve).period += 1ms;
        ++directory.version;
        tell(wire::DirectoryUpdate{directory});
    }

    void commands(Seat& seat, int count) {
        repeat(count, 250ms, [&](int /*turn*/) { command(seat); });
    }
};

TEST_F(OutdatedParts, AReplacedTransmitterIsNotHeardThroughAGatewayWithOldLists) {
    Seat& seat = add({pressure});
    admit(seat, pressure);
    tell(wire::DirectoryUpdate{directory});
    const Directory replaced = replace_behind_a_cut(pressure_device);
    seat.readings.clear();
    repeat(400, 50ms, [&](int /*turn*/) { sample(pressure); });
    ASSERT_EQ(seat.controller.directory().version, replaced.version);
    EXPECT_THAT(seat.readings, IsEmpty());
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);

    tell(wire::DirectoryUpdate{replaced});
    repeat(400, 50ms, [&](int /*turn*/) { sample(pressure); });
    EXPECT_EQ(seat.readings.size(), 400U);
}

TEST_F(OutdatedParts, AReplacedValveIsNotCommandedThroughAGatewayWithOldLists) {
    Seat& seat = admitted_valve();
    tell(wire::DirectoryUpdate{directory});
    replace_behind_a_cut(spec_of(valve).device);
    commands(seat, 8);
    EXPECT_EQ(seat.results.back().outcome, CommandOutcome::not_sent);
}

TEST_F(OutdatedParts, AValveIsMarkedWhileItsWatchdogIsTooShortForItsRow) {
    Seat& seat = admitted_valve();
    commands(seat, 12);
    ASSERT_THAT(seat.marks(valve), IsEmpty());
    slow_the_valve();
    commands(seat, 9);
    ASSERT_EQ(seat.state(valve), FlowState::degraded);
    commands(seat, 100);
    EXPECT_THAT(seat.controller.status(valve).reason, HasSubstr("watchdog"));
    report_watchdog(longest_gap());
    commands(seat, 40);
    EXPECT_EQ(seat.state(valve), FlowState::admitted);
}

TEST_F(OutdatedParts, AValveThatGetsItsFileWithTheRowIsNotMarked) {
    Seat& seat = admitted_valve();
    slow_the_valve();
    commands(seat, 6);
    report_watchdog(longest_gap());
    commands(seat, 12);
    EXPECT_THAT(seat.marks(valve), IsEmpty());
}

TEST_F(OutdatedParts, AWatchdogIsJudgedByTheListedDeadlineThoughTheControllerKeepsItsOld) {
    command_delay = 20ms;
    Seat& seat = admitted_valve();
    spec_of(valve).deadline = 1ms;
    ++directory.version;
    tell(wire::DirectoryUpdate{directory});
    report_watchdog(longest_gap());
    commands(seat, 12);
    EXPECT_THAT(seat.controller.status(valve).change_waiting, testing::Not(IsEmpty()));
    EXPECT_THAT(seat.marks(valve), IsEmpty());
}

TEST_F(OutdatedParts, TheWatchdogOfAValveThatIsOffIsUnknown) {
    Seat& seat = admitted_valve();
    valve_alive = false;
    run_for(3s);
    EXPECT_EQ(seat.controller.status(valve).watchdog, std::nullopt);
}

TEST_F(OutdatedParts, OfTheWatchdogsThatGatewaysRememberTheLatestCounts) {
    Seat& seat = add({valve});
    run_for(1s);
    for (const Duration age : {20s, 10s, 30s}) tell(wire::Fences{.watchdogs = {{valve, age / 100, age}}});
    prove(valve);
    run_for(1s);
    EXPECT_EQ(seat.controller.status(valve).watchdog, 100ms);
}

}  // namespace
}  // namespace punctual::controller_test
