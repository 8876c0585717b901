#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual::disks_test {
namespace {

using Disk = event::PowerOff::Disk;

class Disks : public Story {
protected:
    /// Every gateway hears every device, so a gateway's fault costs no flow its path.
    Disks() {
        two_gateways();
        two_gateways();
        for (int i = 0; i < 6; ++i) flows.push_back(flow(0.9, 0.05 * i, i == 0 ? command : fast_reading));
    }

    /// The checkers accept an answer that says that it may be incomplete. These faults give no cause for one.
    void end_with_whole_history() {
        const auto tally = end().tally;
        EXPECT_GT(tally.at("history_rows"), 5000);
        EXPECT_EQ(tally.at("history_answers_unsure"), 0);
    }

    std::vector<FlowId> flows;
};

TEST_F(Disks, EachIsLostInTurnElevenSecondsApart) {
    for (std::size_t gateway = 0; gateway < 4; ++gateway) {
        happens(40s + gateway * 11s, 1s, event::PowerOff{{gateway}, gateway % 2 == 0 ? Disk::empty : Disk::old});
    }
    begin(93s);
    end_with_whole_history();
}

TEST_F(Disks, ABudgetThatWasSpentIsRememberedWhenEachIsLostInTurnAndThenTheController) {
    const FlowId sensor = flow(0.9, -0.05, reading);
    for (const Duration at : {15s, 28s}) happens(at, 3s, event::Obstruct{{device_of(sensor)}, 120});
    for (std::size_t gateway = 0; gateway < 4; ++gateway) {
        happens(40s + gateway * 11s, 1s, event::PowerOff{{gateway}, Disk::empty});
    }
    trial.mishaps.push_back({swarm::Mishap::Kind::controller_off, 90s, 1s});
    begin(113s);
    run_until(89s);
    const FlowStatus before = status(sensor);
    // More than the 9 readings that a new controller charges for its own 2 s of doubt.
    ASSERT_LT(before.budget_left, before.budget - 9);
    run_until(110s);
    EXPECT_LE(status(sensor).budget_left, before.budget_left);
    end();
}

TEST_F(Disks, TwoGatewaysDieForGoodTenSecondsApart) {
    happens(40s, 100s, event::PowerOff{{1}, Disk::empty});
    happens(50s, 100s, event::PowerOff{{2}, Disk::empty});
    begin(73s);
    end();
    expect_on_most_seeds(least_arrived(flows, 55s, 70s), wrong_on_1_in_100,
                         {.right = testing::Ge(0.99), .at_worst = testing::Ge(0.5), .mean = testing::Ge(0.997)});
}

TEST_F(Disks, HistoryIsWholeWhileOneGatewayIsDown) {
    happens(40s, 100s, event::PowerOff{{1}});
    trial.history_queries = {39s, 40s, 41s, 45s};
    begin(63s);
    end_with_whole_history();
}

TEST_F(Disks, AllLosePowerInTheMiddleOfAWriteTwentyTimes) {
    sim::Simulation& simulation = begin(123s);
    for (Duration at = 20s; at < 100s; at += 4s) {
        run_until(at);
        while (!simulation.gateway(0).disk().writing() && simulation.now() < TrueTime{at + 1s})
            simulation.run_for(50us);
        simulation.run_for(random.between(0us, 1ms));
        for (const std::size_t index : simulation.gateways()) simulation.gateway(index).power_off();
        for (const std::size_t index : simulation.gateways()) simulation.gateway(index).power_on();
    }
    EXPECT_GT(end().tally.at("torn_writes"), 5);
}

TEST_F(Disks, AFullOneSaysSoAndCostsNoReading) {
    trial.mishaps.push_back({swarm::Mishap::Kind::full_disk, 30s, 20s, 0});
    sim::Simulation& simulation = begin(73s);
    run_until(35s);
    EXPECT_NE(simulation.gateway(0).gateway().counters().trouble.find("full"), std::string::npos);
    end_with_whole_history();
    EXPECT_EQ(simulation.gateway(0).gateway().counters().trouble, "");
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, 25s, 70s));
}

TEST_F(Disks, AnyTwoGatewaysThatReachTheControllerKeepDelivering) {
    happens(30s, 30s, event::Partition{{{{0, 3}, true}, {{1, 2}}}});
    begin(83s);
    end_with_whole_history();
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, 36s, 60s), 0.99);
}

TEST_F(Story, LosingBothDisksIsReportedThoughOneTimeOfDayIsBehind) {
    two_gateways();
    flow(1, 0, reading);
    happens(49s, 20s, event::ClockStep{{0}, -1h});
    happens(50s, 2s, event::PowerOff{{0}, Disk::empty});
    happens(50s, 4s, event::PowerOff{{1}, Disk::old});
    begin(83s);
    EXPECT_EQ(end().tally.at("history_answers_unsure"), 1);
}

TEST_F(Story, TwoOldDisksAreReportedThoughEveryTimeOfDayIsBehind) {
    two_gateways();
    flow(1, 0, reading);
    happens(49s, 20s, event::ClockStep{{0, 1}, -28s});
    happens(50s, 12s, event::Partition{{{{0}, true}, {{1}}}});
    happens(50s, 1s, event::PowerOff{{0}, Disk::old});
    happens(58s, 1s, event::PowerOff{{1}, Disk::old});
    begin(93s);
    EXPECT_EQ(end().tally.at("history_answers_unsure"), 1);
}

// No two clocks agree, so each row's interval is minutes wide, and holds the true time.
TEST_F(Story, HistoryOfASpanHasTheRowsWhoseTimeIsInDoubt) {
    two_gateways();
    gateway(0, 0);
    const FlowId sensor = flow(1, 0, reading);
    happens(10s, 30s, event::ClockStep{{0}, -24h});
    happens(10s, 30s, event::ClockStep{{1}, 10min});
    sim::Simulation& simulation = begin(43s);
    run_until(35s);
    std::optional<History> answer;
    simulation.controller().act([&](ControlPort& port) {
        port.history({.flow = sensor, .from = sim::midnight + 20s, .to = sim::midnight + 30s},
                     [&](History given) { answer = std::move(given); });
    });
    end();
    ASSERT_TRUE(answer);
    EXPECT_EQ(answer->incomplete, "");
    for (const auto& message : messages(sensor)) {
        if (!message.arrived() || !Span{TrueTime{20s}, TrueTime{30s}}.holds(message.sent)) continue;
        EXPECT_TRUE(std::ranges::any_of(answer->rows, [&](const HistoryRow& row) {
            return &messages(sensor)[run().ledger().find(sensor, view(row.payload)).value()] == &message;
        })) << swarm::at_time(message.sent);
    }
}

class CleanStop : public Disks {
protected:
    void stop_all(Duration at, Disk disk) {
        happens(at, 5s, event::PowerOff{{0, 1, 2, 3}, disk});
        stops.push_back(at);
    }
    void play(Duration duration) {
        sim::Simulation& simulation = begin(duration);
        for (const Duration at : stops) {
            run_until(at - sim::GatewayNode::stopping_time);
            for (const std::size_t index : simulation.gateways()) simulation.gateway(index).begin_planned_stop();
        }
    }

    std::vector<Duration> stops;
};

TEST_F(CleanStop, OfTheWholePlantLeavesHistoryWhole) {
    stop_all(40s, Disk::kept);
    play(83s);
    end_with_whole_history();
}

TEST_F(CleanStop, DoesNotVouchForADiskThatIsPutBackLater) {
    stop_all(40s, Disk::kept);
    happens(72s, 1s, event::PowerOff{{0, 1, 2, 3}, Disk::old});
    play(103s);
    EXPECT_EQ(end().tally.at("history_answers_unsure"), flows.size());
}

TEST_F(Disks, AChangeThatIsConfirmedSurvivesAPowerCutAtOnce) {
    happens(39s, 2s, event::SlowDisk{{0, 1, 2, 3}, 50ms});
    sim::Simulation& simulation = begin(63s);
    run_until(40s);
    Directory changed = trial.plant.directory;
    ++changed.version;
    simulation.controller().act([&](ControlPort& port) { port.propose(changed); });
    const auto in_force = [&] { return simulation.controller().controller().directory().version; };
    while (in_force() < changed.version && simulation.now() < TrueTime{41s}) simulation.run_for(50us);
    ASSERT_EQ(in_force(), changed.version);

    const auto everything = [&](void (sim::Process::*action)()) {
        (simulation.controller().*action)();
        for (const std::size_t index : simulation.gateways()) (simulation.gateway(index).*action)();
    };
    everything(&sim::Process::power_off);
    simulation.run_for(1s);
    everything(&sim::Process::power_on);
    run_until(50s);
    EXPECT_EQ(in_force(), changed.version);
}

TEST_F(Disks, LosingAllAtOnceIsReported) {
    happens(40s, 1s, event::PowerOff{{0, 1, 2, 3}, Disk::empty});
    begin(73s);
    EXPECT_EQ(end().tally.at("history_answers_unsure"), flows.size());
}

class AllDisks : public Story {};

TEST_F(AllDisks, ThatAreLostAsAValveRestartsDoNotLetItObeyAReplacedController) {
    two_gateways();
    const FlowId valve = flow(1, 0, command);
    trial.standby = true;
    trial.mishaps = {{swarm::Mishap::Kind::standby_off, 29s, 4s}, {swarm::Mishap::Kind::controller_paused, 30s, 25s}};
    happens(30s, 2s, event::PowerOff{{0, 1}});
    for (const std::size_t lost : {0, 1})
        trial.folder_faults.push_back({swarm::FolderFault::Kind::new_machine, 31s, lost});
    happens(30s, 20s, event::PowerOff{{device_of(valve)}});
    begin(130s);
    end();
    EXPECT_EQ(arrived(valve, 31s, 120s), 0);
    EXPECT_GT(arrived(valve, 60s, 120s, swarm::Party::standby), 0.9);
}

// The snapshots are from before the primary's term. The standby has never run, so it can't tell that they are old.
TEST_F(AllDisks, ThatAreRolledBackAsAValveRestartsDoNotLetItObeyAReplacedController) {
    using Folder = swarm::FolderFault::Kind;
    two_gateways();
    const FlowId valve = flow(1, 0, command);
    trial.standby = true;
    trial.mishaps = {{swarm::Mishap::Kind::standby_off, 1ms, 63s},
                     {swarm::Mishap::Kind::controller_off, 1ms, 10s},
                     {swarm::Mishap::Kind::controller_paused, 60s, 25s}};
    for (const auto& [at, kind] : {std::pair{5s, Folder::backed_up}, {60s, Folder::rolled_back}}) {
        happens(at, 2s, event::PowerOff{{0, 1}});
        for (const std::size_t index : {0, 1}) trial.folder_faults.push_back({kind, at + 1s, index});
    }
    happens(60s, 12s, event::PowerOff{{device_of(valve)}});
    begin(123s);
    swarm::Failures failures = run().finish().failures;
    ASSERT_GT(arrived(valve, 40s, 59s), 0.9);
    EXPECT_GT(arrived(valve, 85s, 115s, swarm::Party::standby), 0.9);
    EXPECT_EQ(arrived(valve, 61s, 115s), 0);
    EXPECT_EQ(failures.text(), "");
}

}  // namespace
}  // namespace punctual::disks_test
