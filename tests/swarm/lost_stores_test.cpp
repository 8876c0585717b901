// When the swarm owes a warning of lost rows, and when it forbids one.
#include "punctual/swarm/lost_stores.hpp"

#include <gmock/gmock.h>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/swarm/checked_run.hpp"
#include "punctual/swarm/needless_warnings.hpp"
#include "punctual/swarm/rollback_witnesses.hpp"

namespace punctual::swarm {
namespace {

using Kind = FolderFault::Kind;

/// Gateways 0 to 2, a sensor, and the spare gateways 4 and 5.
class LostStores : public testing::Test {
protected:
    LostStores() {
        sim::PlantBuilder builder;
        for (int i = 0; i < 3; ++i) builder.add_device(Role::gateway, {});
        builder.add_flow(builder.add_device(Role::sensor, {5, 0}), {.period = 100ms, .deadline = 500ms, .q = 0.9});
        for (int i = 0; i < 2; ++i) trial.options.spare_gateways.push_back(builder.add_device(Role::gateway, {}));
        trial.plant = builder.plant;
    }

    void black_out(Duration at) { trial.scenario.events.push_back({at, 1s, event::PowerOff{trial.gateways()}}); }
    void replace(std::size_t gateway, Duration at) {
        trial.scenario.events.push_back({at, 1s, event::PowerOff{{gateway}}});
        trial.folder_faults.push_back({Kind::new_machine, at + 500ms, gateway});
    }
    void relist(Duration at, const DeviceIndexes& gateways) {
        black_out(at);
        for (const auto kind : {Mishap::Kind::controller_off, Mishap::Kind::historian_off})
            trial.mishaps.push_back({kind, at, 1s});
        trial.relistings.push_back({at + 999ms, gateways});
    }
    [[nodiscard]] Whole duty(Duration asked, TrueTime from = TrueTime::min()) const {
        return must_be_whole(trial, from, {TrueTime{asked}, TrueTime{asked + 10ms}});
    }

    Trial trial;
};

TEST_F(LostStores, ABlackoutExcusesAWarningForTenSecondsOnly) {
    EXPECT_FALSE(has_a_blackout(trial));
    black_out(30s);
    EXPECT_TRUE(has_a_blackout(trial));
    EXPECT_EQ(duty(29s), Whole::no_two_disks_lost);
    EXPECT_EQ(duty(40s), Whole::need_not_be);
    EXPECT_EQ(duty(41s), Whole::no_two_disks_lost);
}

TEST_F(LostStores, TwoLossesExcuseNoWarningBeforeThemOrAboutLaterRows) {
    replace(0, 30s);
    replace(1, 45s);
    EXPECT_EQ(duty(60s), Whole::no_two_disks_lost);
    replace(2, 50s);
    EXPECT_EQ(duty(44s), Whole::no_two_disks_lost);
    EXPECT_EQ(duty(90s, TrueTime{60s}), Whole::need_not_be);
    EXPECT_EQ(duty(90s, TrueTime{61s}), Whole::after_the_losses);
}

TEST_F(LostStores, AnAnswerMayWarnOnlyIfItReachesPastTheRetention) {
    trial.options.gateway.retention.age = 20s;
    EXPECT_EQ(duty(60s, TrueTime{40s}), Whole::need_not_be);
    EXPECT_EQ(duty(60s, TrueTime{43s}), Whole::no_two_disks_lost);
}

TEST_F(LostStores, ARenameLosesOneDiskAndTwoInHasteLoseMost) {
    relist(30s, {1, 2, 4});
    EXPECT_FALSE(loses_two_disks(trial));
    EXPECT_FALSE(loses_most_disks(trial));
    relist(35s, {2, 4, 5});
    EXPECT_TRUE(loses_two_disks(trial));
    EXPECT_TRUE(loses_most_disks(trial));
}

TEST_F(LostStores, AddingTwoGatewaysToThreeLosesNothing) {
    relist(30s, {0, 1, 2, 4});
    relist(35s, {0, 1, 2, 4, 5});
    EXPECT_FALSE(loses_two_disks(trial));
    EXPECT_FALSE(loses_most_disks(trial));
}

TEST_F(LostStores, AGatewayThatComesBackWithItsDiskHasLostNothing) {
    relist(30s, {1, 2});
    replace(1, 35s);
    EXPECT_TRUE(loses_two_disks(trial));
    relist(60s, {0, 1, 2});
    EXPECT_FALSE(loses_two_disks(trial));
    replace(0, 65s);
    EXPECT_TRUE(loses_two_disks(trial)) << "it had had no time to make its copies";
}

TEST_F(LostStores, NoReturnUndoesTheLossOfEveryStore) {
    relist(30s, {4, 5});
    relist(60s, {0, 1, 2, 4, 5});
    EXPECT_TRUE(loses_two_disks(trial));
}

TEST_F(LostStores, EveryGatewayIsRenamedInTurnAndHistoryStaysWhole) {
    relist(20s, {1, 2, 4});
    relist(35s, {2, 4, 5});
    relist(50s, {4, 5});
    trial.scenario.duration = 70s;
    trial.scenario.score_from = 0s;
    trial.scenario.score_until = 67s;
    CheckedRun run(trial);
    const Outcome outcome = run.finish();
    EXPECT_EQ(outcome.failures.text(), "");
    EXPECT_EQ(outcome.tally.at("trials_owing_whole"), 1);
    EXPECT_GT(outcome.tally.at("history_rows"), 400);
    EXPECT_THAT(run.simulation().listed_gateways(), testing::ElementsAre(4, 5));
    EXPECT_FALSE(run.simulation().gateway(0).started());
}

/// Gateway 0 syncs all the time, and is rolled back from 20 s to 10 s.
class Rollback : public testing::Test {
protected:
    static constexpr RollbackWitnesses::Row row{FlowId{0}, 7};

    /// The two hear each other.
    void talk(const Peer& other, Duration from, Duration until, bool other_syncs = true) {
        std::vector<std::uint8_t> message;
        for (TrueTime now{from}; now < TrueTime{until}; now += 100ms) {
            witnesses.on_wire_message(now, victim, other, message);
            witnesses.on_wire_message(now, other, victim, message);
            witnesses.on_synced(now, 0, {});
            if (other.gateway && other_syncs) witnesses.on_synced(now, number(*other.gateway), {});
        }
    }
    void roll_back() { witnesses.rolled_back(TrueTime{20s}, 0, TrueTime{10s}, {row}); }

    const Peer victim{.gateway = Address{0}};
    const Peer gateway{.gateway = Address{1}};
    const Peer controller{.name = ControllerConfig{}.name};
    RollbackWitnesses witnesses;
};

TEST_F(Rollback, ExcusesOnlyItsOwnRowsAndOnlyIfNobodySawTheLaterState) {
    talk(gateway, 0s, 11s);
    roll_back();
    EXPECT_TRUE(witnesses.lost_unwitnessed(row));
    EXPECT_FALSE(witnesses.lost_unwitnessed({FlowId{0}, 8}));
}

TEST_F(Rollback, IsWitnessedByAGatewayUntilThatLosesItsDisk) {
    talk(gateway, 0s, 13s);
    roll_back();
    EXPECT_FALSE(witnesses.lost_unwitnessed(row));
    witnesses.forget(1);
    EXPECT_TRUE(witnesses.lost_unwitnessed(row));
}

TEST_F(Rollback, IsNotWitnessedByAGatewayThatCouldNotWrite) {
    talk(gateway, 0s, 15s, false);
    roll_back();
    EXPECT_TRUE(witnesses.lost_unwitnessed(row));
}

TEST_F(Rollback, IsWitnessedByAControllerOnceThatIsHeardAndThenForGood) {
    talk(controller, 0s, 15s);
    roll_back();
    EXPECT_TRUE(witnesses.lost_unwitnessed(row));
    talk(controller, 21s, 25s);
    EXPECT_FALSE(witnesses.lost_unwitnessed(row));
    witnesses.forget(RollbackWitnesses::primary);
    EXPECT_FALSE(witnesses.lost_unwitnessed(row));
}

TEST(Trials, CoverEveryFolderFaultAndChangeOfGateways) {
    std::set<Kind> kinds;
    std::set<std::string> changes;
    for (std::uint64_t seed = 1; seed <= 200; ++seed) {
        const Trial trial = draw_trial(seed);
        for (const FolderFault& fault : trial.folder_faults) kinds.insert(fault.kind);
        DeviceIndexes before = trial.first_gateways();
        for (const auto& [at, gateways] : trial.relistings) {
            const bool is_spare = std::ranges::count(trial.options.spare_gateways, gateways.back()) > 0;
            if (gateways.size() < before.size()) changes.insert("removed");
            if (gateways.size() == before.size()) changes.insert("renamed");
            if (gateways.size() > before.size()) changes.insert(is_spare ? "added" : "back");
            before = gateways;
        }
    }
    EXPECT_EQ(kinds.size(), number(Kind::count));
    EXPECT_THAT(changes, testing::SizeIs(4));
}

}  // namespace
}  // namespace punctual::swarm
