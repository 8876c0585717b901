// Disks that look whole and are not.
#include <gmock/gmock.h>

#include "gateway/lost_disks.hpp"
#include "support/known_issue.hpp"

namespace punctual::testing {
namespace {

using ::testing::HasSubstr;

TEST(Stores, ARestoredFolderIsInDoubtUntilItHasCaughtUp) {
    Cluster cluster(3);
    cluster.run_with_readings(5s, 10ms);
    const Backup backup = back_up(cluster, 0);
    cluster.power_off(2);
    cluster.run_with_readings(5s, 10ms);
    cluster.run_for(10ms);
    restore(cluster, 0, backup);
    cluster.start(0);
    cluster.run_for(5s);
    EXPECT_FALSE(cluster[0].counters().caught_up);
    EXPECT_THAT(cluster.history(0).gap, HasSubstr("caught up with GW-2"));
}

TEST(Stores, ARestoreCausesNoLossAndALaterPlannedRestartNoDoubt) {
    Cluster cluster(3);
    const Backup backup = back_up(cluster, 0);
    cluster.run_with_readings(5s, 10ms);
    restore(cluster, 0, backup);
    cluster.start(0);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.on_disk(0).size(), cluster.heard.size());
    cluster.power_off(2);
    restart(cluster, 0);
    cluster.run_for(1s);
    EXPECT_TRUE(called_whole(cluster));
}

/// GW-2 is dead, and GW-0 is stopped and started in good order.
struct RebootBesideADeadGateway : ::testing::Test {
    RebootBesideADeadGateway() {
        cluster.run_with_readings(2s, 10ms);
        cluster.power_off(2);
        cluster.run_with_readings(2s, 10ms);
        back_up(cluster, 0);
    }

    Cluster cluster{3};
};

TEST_F(RebootBesideADeadGateway, IsWarnedOfOnlyUntilThatOneIsBack) {
    cluster.run_with_readings(5s, 10ms);
    EXPECT_FALSE(called_whole(cluster));

    cluster.start(2);
    cluster.run_for(10s);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
    for (const std::size_t gateway : {0, 1, 2}) {
        EXPECT_TRUE(cluster[gateway].counters().caught_up);
        EXPECT_EQ(cluster[gateway].counters().possible_losses, 0);
    }
}

TEST_F(RebootBesideADeadGateway, LeavesNoLossAfterALaterCrash) {
    cluster.run_with_readings(10s, 10ms);
    const UtcTime between = cluster.utc();
    cluster.run_with_readings(10s, 10ms);
    cluster.power_off(0);
    for (const std::size_t gateway : {0, 2}) cluster.start(gateway);
    cluster.run_for(10s);
    const wire::HistoryReply reply =
        cluster.ask(1, {1, sensor, wire::RowKind::arrival, between - 1s, between, 0, 1000});
    EXPECT_EQ(reply.loss + reply.gap, "");
    EXPECT_TRUE(called_whole(cluster));
}

// Without a controller that saw the later state, the surviving bytes are those of the case above.
TEST(Stores, RowsThatTwoRollbacksErasedAreWarnedOfIfAControllerSawThem) {
    Cluster cluster(3);
    cluster.run_with_readings(2s, 10ms);
    const Backup running{cluster[2].disk, cluster[2].boots};
    cluster.stop(0);
    const Backup stopped{cluster[0].disk, cluster[0].boots};
    cluster.partition({1});
    cluster.start(0);
    cluster.run_for(5s);
    for (int count = 0; count < 100; ++count, cluster.run_for(10ms)) cluster.hear(0);
    const UtcTime erased = cluster.utc();
    cluster.run_for(500ms);
    restore(cluster, 0, stopped);
    restore(cluster, 2, running);
    cluster.partition({});
    cluster.start(0);
    cluster.run_with_readings(10s, 10ms);
    cluster.power_off(0);
    for (const std::size_t gateway : {0, 2}) cluster.start(gateway);
    cluster.run_for(10s);
    const wire::HistoryReply reply = cluster.ask(1, {1, sensor, wire::RowKind::arrival, erased - 1s, erased, 0, 1000});
    EXPECT_TRUE(reply.rows.empty());
    EXPECT_NE(reply.loss, "");
}

/// The parameter is whether the snapshot is so young that its place in the mesh is still good.
class APeerThatWasAway : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Stores, APeerThatWasAway, ::testing::Bool());

TEST_P(APeerThatWasAway, DoesNotConfirmAFolderThatWasRolledBack) {
    Cluster cluster(3);
    cluster.run_with_readings(2s, 10ms);
    const PlantClock::Reckoning plant_time = cluster[0].side->plant_time();
    cluster.stop(0);
    const Backup backup{cluster[0].disk, cluster[0].boots};
    cluster.partition({2, cluster.client()});
    cluster.start(0);
    cluster.run_for(1s);
    for (int count = 0; count < 500; ++count, cluster.run_for(10ms)) cluster.hear(0);
    cluster.power_off(1);
    restore(cluster, 0, backup);
    cluster.start(0);
    if (GetParam()) cluster.act(0, [&](WiredSide& logic, Instant at) { logic.resume(at, true, plant_time); });
    cluster.partition({});
    cluster.run_for(5s);
    const Answer answer = ask_all(cluster);
    EXPECT_LT(answer.serials.size(), cluster.heard.size());
    EXPECT_FALSE(answer.whole);
}

TEST(Stores, ABackupThatIsOlderThanAPeersDiskCausesNoLoss) {
    Cluster cluster(3);
    cluster.run_with_readings(2s, 10ms);
    const Backup backup = back_up(cluster, 0);
    back_up(cluster, 1);
    cluster.stop(1);
    cluster[1].disk = {};
    cluster.start(1);
    cluster.run_for(5s);
    back_up(cluster, 1);
    restore(cluster, 0, backup);
    cluster.start(0);
    cluster.run_for(5s);
    for (const std::size_t gateway : {0, 1, 2}) EXPECT_EQ(cluster[gateway].counters().possible_losses, 0);
    EXPECT_TRUE(called_whole(cluster));
}

TEST(Stores, ABackupThatIsAHundredOfAPeersRestartsOldCausesNoLoss) {
    for (const int nights : {100, 520}) {
        Cluster cluster(3);
        cluster.run_with_readings(2s, 10ms);
        const Backup backup = back_up(cluster, 0);
        for (int night = 0; night < nights; ++night) back_up(cluster, 1);
        restore(cluster, 0, backup);
        cluster.start(0);
        cluster.run_for(5s);
        EXPECT_TRUE(called_whole(cluster)) << nights;
    }
}

TEST(Stores, AStopOfTheWholePlantCausesNoDoubt) {
    Cluster cluster(5);
    cluster.run_with_readings(5s, 10ms);
    // The first time, some are stopped again before the rest have started.
    for (const std::size_t started : {3, 5}) {
        for (std::size_t gateway = 0; gateway < 5; ++gateway) cluster.stop(gateway);
        for (std::size_t gateway = 0; gateway < started; ++gateway) cluster.start(gateway);
        cluster.run_for(500ms);
    }
    cluster.power_off(4);
    EXPECT_TRUE(called_whole(cluster));
}

/// The parameters are whether the machines are new or restored, and the order in which the three start.
class TwoFolders : public ::testing::TestWithParam<std::tuple<bool, std::array<std::size_t, 3>>> {};
INSTANTIATE_TEST_SUITE_P(Stores, TwoFolders,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(std::array<std::size_t, 3>{0, 1, 2},
                                                                                 std::array<std::size_t, 3>{2, 0, 1},
                                                                                 std::array<std::size_t, 3>{1, 2, 0})));

TEST_P(TwoFolders, ThatLackTheSameRowsAreNeverCalledWhole) {
    const auto [anew, order] = GetParam();
    Cluster cluster(3);
    cluster.run_with_readings(5s, 10ms);
    const std::array backups{back_up(cluster, 0), back_up(cluster, 1)};
    cluster.stop(2);
    cluster.run_with_readings(5s, 10ms);
    for (const std::size_t gateway : {0, 1}) {
        anew ? replace_machine(cluster, gateway) : restore(cluster, gateway, backups.at(gateway));
    }
    for (const std::size_t gateway : order) {
        cluster.start(gateway);
        for (int step = 0; step < 100; ++step, cluster.run_for(37ms)) ASSERT_FALSE(called_whole(cluster));
    }
    expect_a_loss_on_record(cluster);
}

TEST(Stores, CopiesOfEveryFolderAreReportedThoughNobodyKnowsOfALaterLife) {
    Cluster cluster(2);
    cluster.run_with_readings(5s, 10ms);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    const std::array backups{back_up(cluster, 0), back_up(cluster, 1)};
    cluster.run_with_readings(5s, 10ms);
    for (const std::size_t gateway : {0, 1}) {
        restore(cluster, gateway, backups.at(gateway));
        cluster[gateway].folder = wire::Folder::copied;
    }
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(5s);
    expect_a_loss_on_record(cluster);
}

TEST(Stores, ANewMachineIsNotConfirmedByAnEmptyDiskAlone) {
    Cluster cluster(2);
    cluster.run_with_readings(5s, 10ms);
    replace_machine(cluster, 0);
    restore(cluster, 1, {{}, cluster[1].boots});
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(5s);
    expect_a_loss_on_record(cluster);
}

/// Both gateways that there are have had readings.
class EveryGateway : public ::testing::Test {
protected:
    EveryGateway() { cluster.run_with_readings(5s, 10ms); }
    void start() {
        for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
        cluster.run_for(5s);
    }

    Cluster cluster{2};
};

TEST_F(EveryGateway, OnANewMachineIsReportedByAControllerThatKnewThem) {
    for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway);
    start();
    expect_a_loss_on_record(cluster);
    EXPECT_THAT(cluster.history(0).loss, HasSubstr("GW-0 and GW-1"));
}

TEST_F(EveryGateway, RolledBackInPlaceIsReportedByAControllerThatKnewThem) {
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    const std::array backups{back_up(cluster, 0), back_up(cluster, 1)};
    cluster.run_with_readings(5s, 10ms);
    for (const std::size_t gateway : {0, 1}) restore(cluster, gateway, backups.at(gateway));
    start();
    expect_a_loss_on_record(cluster);
}

TEST_F(EveryGateway, OnANewMachineIsReportedByAControllerThatComesBackLater) {
    for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway);
    const auto known = std::exchange(cluster.known_lives, {});
    start();
    for (const auto& [gateway, mark] : known) {
        cluster.send(gateway, wire::Hello{2, "late", false, std::vector{mark.value()}});
        cluster.run_for(3s);
    }
    cluster.run_for(5s);
    expect_a_loss_on_record(cluster);
}

TEST_F(EveryGateway, OnANewMachineIsReportedThoughTheControllerHasRestartedToo) {
    for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway, Provisioned::later);
    cluster.known_lives.clear();
    start();
    expect_a_loss_on_record(cluster);
}

// Every byte is then that of a new plant.
TEST_F(EveryGateway, KnownIssueFromItsFoundingFolderWithNoClientsFolderLeftIsNotReported) {
    for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway);
    cluster.known_lives.clear();
    start();
    expect_known_issue(called_whole(cluster), {.right = false, .at_worst = true});
}

/// One gateway alone acknowledges nothing. But only its disk, and its peer's blank one, knew that it had been alone.
bool is_whole_after_replacing_the_only_gateway_that_has_run(Provisioned peers_folder) {
    Cluster cluster(2);
    for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway);
    cluster.run_for(10ms);
    cluster.known_lives.clear();
    cluster.start(0);
    cluster.run_for(5s);
    replace_machine(cluster, 0, Provisioned::later);
    replace_machine(cluster, 1, peers_folder);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(10s);
    return called_whole(cluster);
}

TEST(Stores, ReplacingTheOnlyGatewayThatHasRunIsNoLossIfItsPeerKeepsItsFirstFolder) {
    EXPECT_TRUE(is_whole_after_replacing_the_only_gateway_that_has_run(Provisioned::for_founding));
}

TEST(Stores, KnownIssueReplacingTheOnlyGatewayThatHasRunIsALoss) {
    expect_known_issue(is_whole_after_replacing_the_only_gateway_that_has_run(Provisioned::later),
                       {.right = true, .at_worst = false});
}

TEST(Stores, AClientThatOnlyReadsCannotPutALossOnRecord) {
    Cluster cluster(2, {}, {std::nullopt, "reader", true, false});
    for (const std::size_t gateway : {0, 1})
        cluster.send(gateway, wire::Hello{2, "reader", true,
                                          std::vector<wire::StoreMark>{{.store = wire::StoreId{7 + gateway},
                                                                        .address = static_cast<Address>(gateway)}}});
    cluster.run_for(5s);
    EXPECT_TRUE(called_whole(cluster));
}

TEST(Stores, TwoNewMachinesAtAnUpgradeAreALossAndOneIsNone) {
    for (const std::size_t replaced : {1, 2}) {
        Cluster cluster(3);
        cluster.run_with_readings(2s, 10ms);
        for (const std::size_t gateway : {0, 1, 2}) {
            cluster.stop(gateway);
            make_released(cluster[gateway].disk);
        }
        cluster.run_for(10ms);
        cluster.known_lives.clear();
        for (std::size_t gateway = 0; gateway < replaced; ++gateway) replace_machine(cluster, gateway);
        for (const std::size_t gateway : {0, 1, 2}) cluster.start(gateway);
        cluster.run_for(5s);
        EXPECT_EQ(called_whole(cluster), replaced == 1);
    }
}

TEST(Stores, ARollbackBesideALostDiskIsReportedThoughItCrashesBeforeItsWitnessIsBack) {
    Cluster cluster(3);
    cluster.run_with_readings(2s, 10ms);
    const Backup snapshot{cluster[0].disk, cluster[0].boots};
    cluster.run_with_readings(3s, 10ms);
    cluster.power_off(2);
    cluster.run_with_readings(2s, 10ms);
    restore(cluster, 0, snapshot);
    restore(cluster, 1, {{}, cluster[1].boots});
    cluster.run_for(10ms);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(10ms);
    cluster[0].sync_time = 4s;
    cluster.run_for(3s);
    cluster.power_off(0);
    cluster[0].sync_time = 1ms;
    for (const std::size_t gateway : {0, 2}) cluster.start(gateway);
    cluster.run_for(5s);
    const Answer answer = ask_all(cluster);
    EXPECT_LT(answer.serials.size(), cluster.handovers.size());
    EXPECT_FALSE(answer.whole);
}

TEST(Stores, ThatAControllerCannotReachAreNamedToItByThePeersWhoseCopiesTheyTake) {
    Cluster cluster(2);
    cluster.power_off(0);
    cluster.start(0);
    cluster.run_with_readings(1s, 10ms);
    EXPECT_THAT(cluster.pulses[1].peers_marks,
                ::testing::ElementsAre(::testing::Field(&wire::StoreMark::life, cluster[0].life)));
}

TEST(Stores, ThatAreReplacedInTurnBesideAnAbsentGatewayAreNoLoss) {
    Cluster cluster(4);
    cluster.run_with_readings(2s, 10ms);
    cluster.power_off(3);
    for (const std::size_t gateway : {0, 1}) {
        restore(cluster, gateway, {{}, cluster[gateway].boots});
        cluster.start(gateway);
        cluster.run_with_readings(5s, 10ms);
    }
    cluster.start(3);
    cluster.run_for(5s);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

TEST(Stores, ANewMachineIsInDoubtThoughItsPredecessorOnlyLentItsDisk) {
    Cluster cluster(3);
    cluster.hear(0);
    cluster.run_for(1s);
    cluster.power_off(1);
    replace_machine(cluster, 2);
    cluster.start(2);
    cluster.run_for(5s);
    EXPECT_FALSE(cluster[2].counters().caught_up);
    EXPECT_FALSE(called_whole(cluster));
}

/// The parameter is how many gateways there are. With three, one has a sound copy.
class DamageAndANewDisk : public ::testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Stores, DamageAndANewDisk, ::testing::Values(2, 3));

TEST_P(DamageAndANewDisk, AreALossIfNoCopyIsLeft) {
    Cluster cluster(GetParam());
    cluster.run_with_readings(20s, 3ms);
    cluster[0].disk.entries.at(10).at(8) ^= 1;
    cluster.power_off(1);
    cluster[1].disk = {};
    cluster.start(1);
    cluster.run_for(8s);
    if (GetParam() == 2) return expect_a_loss_on_record(cluster);
    EXPECT_EQ(cluster.on_disk(1).size(), cluster.heard.size());
    EXPECT_TRUE(called_whole(cluster));
}

TEST(Stores, ABackupThatIsHundredsOfAPeersRestartsOldCausesNoLossThoughEveryDiskIsNewSince) {
    Cluster cluster(3);
    cluster.run_with_readings(2s, 10ms);
    const Backup backup = back_up(cluster, 0);
    for (int night = 0; night < 520; ++night) back_up(cluster, 1);
    for (const std::size_t gateway : {0, 2, 1}) {
        cluster.stop(gateway);
        cluster[gateway].disk = {};
        cluster.start(gateway);
        cluster.run_for(5s);
    }
    back_up(cluster, 1);
    restore(cluster, 0, backup);
    cluster.start(0);
    cluster.run_for(5s);
    const Answer answer = ask_all(cluster);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
    EXPECT_TRUE(answer.whole);

    // It still notices a life that the peer has lost.
    const Backup later = back_up(cluster, 1);
    cluster.power_off(2);
    restore(cluster, 1, later);
    cluster.start(1);
    cluster.run_for(5s);
    EXPECT_FALSE(cluster[1].counters().caught_up);
}

struct DamageOnEveryDisk : ::testing::Test {
    DamageOnEveryDisk() {
        cluster.run_with_readings(5s, 10ms);
        flip_bits();
        for (const std::size_t gateway : {0, 1}) cluster.history(gateway);
        cluster.run_for(3s);
    }
    void flip_bits() {
        for (const std::size_t gateway : {0, 1}) {
            for (LogPosition entry = 10; entry < 100; ++entry) cluster[gateway].disk.entries.at(entry).at(8) ^= 1;
        }
    }
    void expect_metrics(bool sound) {
        for (const std::size_t gateway : {0, 1}) {
            EXPECT_EQ(cluster[gateway].counters().caught_up, sound);
            EXPECT_EQ(cluster[gateway].counters().possible_losses, sound ? 0 : 1);
        }
    }

    Cluster cluster{2};
};

TEST_F(DamageOnEveryDisk, ShowsInTheMetrics) {
    cluster.run_for(20s);
    expect_metrics(false);
    EXPECT_FALSE(called_whole(cluster));
}

TEST_F(DamageOnEveryDisk, ThatPassesLeavesNoTraceThoughAGatewayHasCrashedMeanwhile) {
    cluster.power_off(0);
    cluster.start(0);
    cluster.run_for(8s);
    EXPECT_FALSE(called_whole(cluster));
    flip_bits();
    cluster.run_for(20s);
    expect_metrics(true);
    EXPECT_TRUE(called_whole(cluster));
}

TEST_F(DamageOnEveryDisk, ThatPassesLeavesNoTrace) {
    flip_bits();
    cluster.run_for(10s);
    expect_metrics(true);
    for (const std::size_t gateway : {0, 1}) back_up(cluster, gateway);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

/// The parameter is how many gateways there are. With six, most never hold the damaged rows.
class DamageAndALostDisk : public ::testing::TestWithParam<std::size_t> {
protected:
    DamageAndALostDisk() {
        for (int count = 0; count < 500; ++count, cluster.run_for(10ms)) cluster.hear(0);
        flip_bits();
        cluster.power_off(0);
        for (const std::size_t gateway : homes) cluster.history(gateway);
        cluster.run_for(100ms);
        lose_third_home();
    }
    void flip_bits() {
        for (const std::size_t gateway : homes) {
            for (LogPosition entry = 10; entry < 400; ++entry) cluster[gateway].disk.entries.at(entry).at(8) ^= 1;
        }
    }
    void lose_third_home() {
        cluster.power_off(0);
        cluster[0].disk = {};
        cluster.start(0);
        cluster.run_for(8s);
    }

    static constexpr std::array<std::size_t, 2> homes{1, 2};
    Cluster cluster{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Stores, DamageAndALostDisk, ::testing::Values(3, 6));

TEST_P(DamageAndALostDisk, AreALossOnlyUntilTheRowsAreReadAgain) {
    EXPECT_THAT(cluster.history(1).loss, HasSubstr("may have been only on"));
    // The last gateway misses the news, and comes back with the loss on its disk.
    const std::size_t last = GetParam() - 1;
    cluster.stop(last);
    flip_bits();
    cluster.run_for(20s);
    cluster.start(last);
    cluster.run_for(10s);
    for (std::size_t gateway = 0; gateway <= last; ++gateway) EXPECT_EQ(cluster[gateway].counters().possible_losses, 0);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

TEST_P(DamageAndALostDisk, ThatComeAgainAreALossAgain) {
    flip_bits();
    cluster.run_for(20s);
    ASSERT_TRUE(called_whole(cluster));
    flip_bits();
    cluster.power_off(0);
    for (const std::size_t gateway : homes) cluster.history(gateway);
    lose_third_home();
    EXPECT_THAT(cluster.history(GetParam() - 1).loss, HasSubstr("may have been only on"));
}

TEST_P(DamageAndALostDisk, StayALossWhenTheDamagedDisksHaveBeenReplaced) {
    for (const std::size_t gateway : homes) {
        cluster.stop(gateway);
        cluster[gateway].disk = {};
        cluster.start(gateway);
        cluster.run_for(8s);
    }
    for (std::size_t gateway = 0; gateway < GetParam(); ++gateway) back_up(cluster, gateway);
    for (std::size_t gateway = 0; gateway < GetParam(); ++gateway)
        EXPECT_THAT(cluster.history(gateway).loss, HasSubstr("may have been only on"));
}

class DamageFoundAtTheStart : public ::testing::TestWithParam<int> {
protected:
    static void harm(DiskImage& disk) {
        if (GetParam() == 0) disk.entries.erase(disk.end - 5);
        if (GetParam() == 1) disk.entries.at(disk.end - 5).at(8) ^= 1;
        if (GetParam() == 2) disk.entries.at(disk.end - 1).at(8) ^= 1;
        if (GetParam() == 3) disk.notes.lower_bound("segment/")->second.at(8) ^= 1;
    }
};
INSTANTIATE_TEST_SUITE_P(Stores, DamageFoundAtTheStart, ::testing::Range(0, 4));

TEST_P(DamageFoundAtTheStart, IsAGapUntilItIsMended) {
    Cluster cluster(2);
    cluster.run_with_readings(35s, 3ms);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    harm(cluster[0].disk);
    cluster.start(0);
    cluster.run_for(1s);
    cluster.stop(0);
    cluster.start(0);
    cluster.run_for(1s);
    const UtcTime early = cluster.utc() - 30s;
    EXPECT_NE(cluster.ask(0, {1, sensor, wire::RowKind::arrival, early, early + 1s, 0, 10}).gap, "");
    cluster.start(1);
    cluster.run_for(5s);
    cluster.power_off(1);
    EXPECT_TRUE(called_whole(cluster));
    EXPECT_EQ(cluster.history(0).rows.size(), cluster.heard.size());
}

TEST(Stores, RowsThatAStartCouldNotReadAreCopiedOnceTheyCanBe) {
    Cluster cluster(2);
    cluster.run_with_readings(2s, 10ms);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    const auto flip_bits = [&] {
        for (LogPosition entry = 0; entry < 150; ++entry) cluster[0].disk.entries.at(entry).at(8) ^= 1;
    };
    flip_bits();
    cluster[1].disk = {};
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(5s);
    ASSERT_GT(cluster.on_disk(1).size(), 0);
    ASSERT_GT(cluster.under_replicated(), 0);

    flip_bits();
    back_up(cluster, 0);  // A pass over the disk begins at each start.
    cluster.run_for(5s);
    EXPECT_EQ(cluster.under_replicated(), 0);
    const UtcTime first = cluster.history(0).rows.at(0).at;
    EXPECT_FALSE(cluster.ask(0, {1, sensor, wire::RowKind::arrival, first - 1ms, first + 1ms, 0, 10}).rows.empty());
}

TEST(Stores, AStartThatCanReadNoneOfItsNewestRowsKeepsThemUntilItCan) {
    Cluster cluster(2);
    cluster.run_with_readings(2s, 10ms);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    cluster[1].disk = {};
    const auto flip_bits = [&] {
        for (auto& [position, entry] : cluster[0].disk.entries) entry.at(8) ^= 1;
    };
    flip_bits();
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(2s);
    flip_bits();
    cluster.run_for(15s);
    EXPECT_EQ(cluster.under_replicated(), 0);
}

TEST(Stores, AStandInsNewDiskIsInDoubtUntilTheHomeOfItsCopiesHasThem) {
    Cluster cluster(6, {.old_repair_bytes_per_s = 200'000});
    cluster.partition({0, 3, cluster.client()});
    cluster.run_for(1s);
    for (int count = 0; count < 30'000; ++count, cluster.run_for(3ms)) cluster.hear(0);
    cluster.run_for(11min);
    cluster.power_off(3);
    cluster[3].disk = {};
    cluster.start(3);
    cluster.partition({});
    const Instant healed = cluster.now();
    do cluster.run_for(100ms);
    while (!cluster[3].counters().caught_up && cluster.now() < healed + 1min);
    EXPECT_TRUE(cluster[3].counters().caught_up);
    EXPECT_EQ(cluster.under_replicated(), 0);
}

/// Both disks go back to this moment, after `meanwhile`.
void lose_both_disks_after(Cluster& cluster, const std::function<void()>& meanwhile) {
    cluster.run_with_readings(5s, 10ms);
    const std::array old{cluster[0].disk, cluster[1].disk};
    cluster.power_off(2);
    meanwhile();
    for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
    for (const std::size_t gateway : {0, 1}) cluster[gateway].disk = old.at(gateway);
    for (const std::size_t gateway : {0, 1, 2}) cluster.start(gateway);
    cluster.run_for(5s);
}

class MisdatedRows : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Stores, MisdatedRows, ::testing::Values(1, -1));

TEST_P(MisdatedRows, OfAControllerAreWarnedOfAtTheirOwnTimes) {
    Cluster cluster(3);
    UtcTime at;
    const auto write = [&] {
        at = cluster.utc() + GetParam() * 1h;
        cluster.send(0, wire::Notes{1, {{valve, wire::RowKind::command, 1, at}}});
        cluster.run_with_readings(5s, 10ms);
    };
    write();
    lose_both_disks_after(cluster, write);
    const auto reply = cluster.ask(2, {1, valve, wire::RowKind::command, at - 1s, at + 1s, 0, 10});
    EXPECT_TRUE(reply.rows.empty());
    EXPECT_NE(reply.loss, "");
    EXPECT_EQ(cluster.ask(2, {1, sensor, wire::RowKind::arrival, at - 1s, at + 1s, 0, 10}).loss, "");
}

TEST_P(MisdatedRows, OfClocksThatAllSteppedAreWarnedOfAtTheirOwnTimes) {
    Cluster cluster(3);
    const auto set_clocks = [&](Duration error) {
        for (const std::size_t gateway : {0, 1, 2}) cluster[gateway].clock_step = error;
    };
    // The lost rows are dated before the last that the old disks have, which were ahead or were right.
    const Duration first = GetParam() > 0 ? 1min : 0s;
    set_clocks(first);
    cluster.run_with_readings(2s, 10ms);
    set_clocks(first - 1min);
    cluster.run_for(1s);
    set_clocks(first);
    UtcTime at;
    lose_both_disks_after(cluster, [&] {
        set_clocks(first - 1min);
        cluster.run_for(1s);
        at = cluster.utc() + first - 1min;
        cluster.run_with_readings(5s, 10ms);
        set_clocks(0s);
        cluster.run_for(2min);
    });
    EXPECT_NE(cluster.ask(2, {1, sensor, wire::RowKind::arrival, at, at + 1s, 0, 10}).loss, "");
}

/// Has a row stored that has waited for a gateway, and gives the question for its time.
wire::HistoryRequest write_late_row(Cluster& cluster, Duration waited) {
    const UtcTime at = cluster.utc() - waited;
    cluster.send(0, wire::Notes{1, {{valve, wire::RowKind::command, 1, at}}});
    cluster.run_with_readings(5s, 10ms);
    return {1, valve, wire::RowKind::command, at - 1s, at + 1s, 0, 10};
}

TEST(Stores, ALossIsWarnedOfAtTheTimesOfRowsThatHadWaitedForAGateway) {
    Cluster cluster(3);
    wire::HistoryRequest request;
    lose_both_disks_after(cluster, [&] { request = write_late_row(cluster, 50s); });
    EXPECT_NE(cluster.ask(2, request).loss, "");
}

TEST(Stores, ALossIsWarnedOfAtTheTimesOfRowsThatHadWaitedForMinutes) {
    Cluster cluster(3);
    wire::HistoryRequest request;
    lose_both_disks_after(cluster, [&] { request = write_late_row(cluster, 5min); });
    EXPECT_THAT(cluster.ask(2, request).loss, HasSubstr("Rows with earlier times"));
    EXPECT_EQ(cluster.ask(2, {1, valve, wire::RowKind::command, cluster.utc() - 1s, cluster.utc(), 0, 10}).loss, "");
}

TEST(Stores, AnOldDiskDoubtsRowsThatHadWaitedForAnyTime) {
    Cluster cluster(3);
    cluster.run_with_readings(5s, 10ms);
    const DiskImage old = cluster[1].disk;
    cluster.stop(2);
    const wire::HistoryRequest request = write_late_row(cluster, 1h);
    for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
    cluster[1].disk = old;
    for (const std::size_t gateway : {1, 2}) cluster.start(gateway);
    cluster.run_for(5s);
    EXPECT_NE(cluster.ask(1, request).gap, "");
}

TEST(Stores, ALossIsWarnedOfAtTheRowsOwnTimesIfOnlyAClientSawTheirClocksStep) {
    Cluster cluster(3);
    UtcTime at;
    lose_both_disks_after(cluster, [&] {
        for (const std::size_t gateway : {0, 1}) cluster[gateway].clock_step = -1h;
        cluster.run_for(1s);
        at = cluster.utc() - 1h;
        cluster.run_with_readings(5s, 10ms);
        for (const std::size_t gateway : {0, 1}) cluster[gateway].clock_step = 0s;
    });
    const auto reply = cluster.ask(2, {1, sensor, wire::RowKind::arrival, at, at + 1s, 0, 10});
    EXPECT_NE(reply.loss, "");
}

TEST(Stores, ADiskThatHangsSaysSoInsteadOfKeepingAQueryWaiting) {
    Cluster cluster(3);
    cluster.run_with_readings(1s, 10ms);
    cluster[0].read_time = 2min;
    for (const Duration most : {3s, 1s}) {
        const Instant asked = cluster.now();
        EXPECT_THAT(cluster.history(0).gap, HasSubstr("does not answer"));
        EXPECT_LT(cluster.now() - asked, most);
    }
    cluster[0].read_time = 1ms;
    cluster.run_for(2min);
    EXPECT_EQ(cluster.history(0).gap, "");
    EXPECT_EQ(cluster.history(0).rows.size(), cluster.heard.size());
}

TEST(Stores, ADiskWhoseSyncHangsIsNotFitForARestart) {
    Cluster cluster(3);
    cluster[0].sync_time = 10s;
    cluster.run_with_readings(6s, 100ms);
    EXPECT_TRUE(cluster[0].counters().disk_fails);
}

constexpr int seeds_without_removals = 20;

class LostPasts : public ::testing::TestWithParam<int> {
protected:
    void harm(std::size_t gateway) {
        Cluster::Node& node = cluster[gateway];
        switch (random.below(9)) {
            case 0:
                if (!node.side) return;
                cluster.stop(gateway);
                backups[gateway] = {node.disk, node.boots};
                cluster.start(gateway);
                return;
            case 1:
                if (!may_forget(gateway)) return;
                restore(cluster, gateway, backups[gateway]);
                node.folder = wire::Folder::copied;
                return;
            case 2:
                if (may_forget(gateway)) replace_machine(cluster, gateway);
                return;
            case 3:
                if (node.disk.entries.size() < 2) return;
                std::next(node.disk.entries.begin(), random.below(node.disk.entries.size() - 1))->second.assign(9, 0);
                return;
            case 4:
                node.crowded = !node.crowded;
                return;
            case 5:
                return node.side ? cluster.stop(gateway) : start(gateway);
            default:
                return node.side ? cluster.power_off(gateway) : start(gateway);
        }
    }
    void start(std::size_t gateway) {
        if (!cluster.is_listed(gateway)) return;
        cluster.start(gateway);
        cluster[gateway].folder = wire::Folder::own;
    }
    /// Some seeds take gateways out of the plant too, by dice of its own.
    void maybe_remove() {
        const std::size_t gateway = removals.below(gateways);
        const auto listed = std::ranges::count(cluster.directory.devices, Role::gateway, &DeviceEntry::role);
        if (GetParam() >= seeds_without_removals && listed > 2 && gateway != witness && removals.chance(0.4))
            cluster.remove(gateway);
    }
    /// One gateway keeps its folder in each round. Nobody could tell if all were put back.
    [[nodiscard]] bool may_forget(std::size_t gateway) const { return gateway != witness; }

    void expect_whole_or_warned() {
        const std::size_t due = cluster.handovers.size();
        const Answer answer = ask_all(cluster);
        for (std::size_t i = 0; i < due && answer.whole; ++i) {
            const Serial serial = cluster.handovers[i].arrival.serial;
            ASSERT_TRUE(answer.serials.contains(serial)) << serial;
        }
    }

    Random random{static_cast<std::uint64_t>(GetParam())};
    Random removals{~static_cast<std::uint64_t>(GetParam())};
    std::uint32_t gateways = 2 + random.below(4);
    Cluster cluster{gateways};
    std::map<std::size_t, Backup> backups;
    std::size_t witness = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostPasts, ::testing::Range(0, 2 * seeds_without_removals));

// Folders are put back, machines replaced, entries damaged and disks crowded, at random.
TEST_P(LostPasts, AreNeverCalledWhole) {
    for (int round = 0; round < 2; ++round) {
        do witness = random.below(gateways);
        while (!cluster.is_listed(witness));
        if (gateways > 2 && random.chance(0.7)) cluster.stop(witness);
        for (int step = 0; step < 4; ++step) {
            cluster.run_with_readings(random.between(500ms, 6s), 5ms);
            for (int n = 1 + random.below(3); n > 0; --n) harm(random.below(gateways));
            maybe_remove();
            if (random.chance(0.5)) {
                const auto g = random.below(gateways);
                if (!cluster[g].side) start(g);
            }
            cluster.run_for(random.between(0ms, 400ms));
            ASSERT_NO_FATAL_FAILURE(expect_whole_or_warned()) << round << " " << step;
        }
        for (std::size_t gateway = 0; gateway < gateways; ++gateway) {
            if (!cluster[gateway].side) start(gateway);
        }
        cluster.run_for(6s);
        ASSERT_NO_FATAL_FAILURE(expect_whole_or_warned()) << round;
        cluster.run_for(6s);
        for (std::size_t gateway = 0; gateway < gateways; ++gateway)
            ASSERT_TRUE(!cluster.is_listed(gateway) || cluster[gateway].counters().caught_up);
    }
}

}  // namespace
}  // namespace punctual::testing
