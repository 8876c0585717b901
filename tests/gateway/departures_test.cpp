// Gateways that are taken out of the plant, with whatever only they and one other had.
#include <gmock/gmock.h>

#include "gateway/lost_disks.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/gateway/stored_format.hpp"
#include "support/known_issue.hpp"

namespace punctual::testing {
namespace {

using ::testing::HasSubstr;

/// Only GW-0 and GW-1 have the readings, and all are stopped.
class Departure : public ::testing::Test {
protected:
    Departure() {
        for (const std::size_t gateway : {2, 3}) cluster.stop(gateway);
        cluster.run_with_readings(5s, 10ms);
        for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    }
    void run(std::initializer_list<std::size_t> gateways) {
        for (const std::size_t gateway : gateways) cluster.start(gateway);
        cluster.run_for(8s);
    }

    Cluster cluster{4};
};

TEST_F(Departure, CountsAsAnAbsentGatewayUntilItsCopiesAreMadeAgain) {
    run({2, 3});
    cluster.remove(0);
    cluster.run_for(5s);
    EXPECT_FALSE(cluster[2].counters().caught_up);
    EXPECT_FALSE(called_whole(cluster));

    run({1});
    EXPECT_TRUE(cluster[2].counters().caught_up);
    cluster.remove(1);
    cluster.run_for(8s);
    cluster.power_off(2);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

TEST_F(Departure, OfBothHoldersIsALoss) {
    for (const std::size_t gateway : {0, 1}) cluster.remove(gateway);
    for (const std::size_t gateway : {2, 3}) cluster.start(gateway);
    for (int step = 0; step < 200; ++step, cluster.run_for(37ms)) ASSERT_FALSE(called_whole(cluster));
    expect_a_loss_on_record(cluster);
    EXPECT_THAT(cluster.history(2).loss, HasSubstr("GW-0 and GW-1"));
}

TEST_F(Departure, OfBothHoldersIsNoLossOnceOneIsBackWithItsDisk) {
    const DeviceEntry entry = cluster.directory.devices.at(0);
    for (const std::size_t gateway : {0, 1}) cluster.remove(gateway);
    run({2, 3});
    ASSERT_FALSE(called_whole(cluster));

    for (const std::size_t gateway : {2, 3}) cluster.stop(gateway);
    cluster.directory.devices.push_back(entry);
    ++cluster.directory.version;
    run({0, 2, 3});
    cluster.power_off(0);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

TEST_F(Departure, OfBothHoldersAtAnUpgradeIsALoss) {
    run({0, 1, 2, 3});
    for (const std::size_t gateway : {0, 1, 2, 3}) {
        cluster.stop(gateway);
        make_released(cluster[gateway].disk);
    }
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 1}) cluster.remove(gateway);
    run({2, 3});
    expect_a_loss_on_record(cluster);
}

TEST_F(Departure, OfOneWhileTheOtherIsInDoubtIsALoss) {
    cluster[1].disk = {};
    run({1, 2, 3});
    cluster.remove(0);
    for (int step = 0; step < 200; ++step, cluster.run_for(37ms)) ASSERT_FALSE(called_whole(cluster));
    expect_a_loss_on_record(cluster);
}

/// GW-2 goes and comes back in the lists, and GW-3 leaves.
struct UndoneDeparture : ::testing::Test {
    UndoneDeparture() {
        for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
        cluster.run_with_readings(2s, 10ms);
        for (const std::size_t gateway : {2, 3}) cluster.stop(gateway);
        const DeviceEntry entry = cluster.directory.devices.at(2);
        cluster.remove(2);
        cluster.directory.devices.insert(cluster.directory.devices.begin() + 2, entry);
        cluster.remove(3);
    }
    Answer run() {
        for (const std::size_t gateway : {0, 1, 2}) cluster.start(gateway);
        cluster.run_for(10s);
        return ask_all(cluster);
    }

    Cluster cluster{4};
};

TEST_F(UndoneDeparture, IsNoneIfTheGatewayHasItsDisk) {
    const Answer answer = run();
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

TEST_F(UndoneDeparture, CountsIfItIsBackOnANewMachineThatHasRunAndThatNoPeerKnows) {
    for (const std::size_t gateway : {0, 1, 2}) replace_machine(cluster, gateway, Provisioned::later);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 2}) cluster.start(gateway);
    cluster.run_for(2s);
    cluster.run_with_readings(2s, 10ms);
    for (const std::size_t gateway : {0, 2}) cluster.stop(gateway);
    EXPECT_FALSE(run().whole);
}

TEST(Departures, OfTwoGatewaysThatNeverRanAreNoLoss) {
    Cluster cluster(4);
    for (const std::size_t gateway : {0, 1, 2, 3}) replace_machine(cluster, gateway);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {2, 3}) cluster.remove(gateway);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(10s);
    EXPECT_TRUE(called_whole(cluster));
}

TEST(Departures, AreNotReadFromTheOldListsOfAnEarlierReleasesStore) {
    Cluster cluster(4);
    cluster.run_with_readings(2s, 10ms);
    cluster.run_for(5s);
    for (const std::size_t gateway : {0, 1, 2, 3}) cluster.stop(gateway);
    cluster.directory.version = 2;
    for (const std::size_t gateway : {0, 1}) cluster[gateway].disk.notes["directory"] = to_note(cluster.directory);
    for (const std::size_t gateway : {0, 1}) make_released(cluster[gateway].disk);
    for (const std::size_t gateway : {2, 3}) cluster.remove(gateway);
    cluster.directory.past.departures.clear();
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(10s);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

/// The parameter is whether the copies of the gateway that comes back had been made again.
class NameThatComesBack : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Departures, NameThatComesBack, ::testing::Bool());

TEST_P(NameThatComesBack, InPlaceOfAnotherIsALossOnlyIfItsCopiesWereNotMade) {
    Cluster cluster(3);
    cluster.run_with_readings(2s, 10ms);
    const DeviceEntry entry = cluster.directory.devices.at(1);
    if (!GetParam()) cluster.stop(2);
    cluster.remove(1);
    cluster.run_with_readings(8s, 10ms);
    for (const std::size_t gateway : {0, 2}) cluster.stop(gateway);
    cluster.directory.devices.insert(cluster.directory.devices.begin() + 1, entry);
    cluster.remove(2);
    replace_machine(cluster, 1);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster[1].counters().caught_up);
    EXPECT_EQ(called_whole(cluster), GetParam());

    // Its new life counts like any other.
    replace_machine(cluster, 1);
    cluster.known_lives.clear();
    cluster[1].sync_time = 1min;
    cluster.start(1);
    cluster.run_for(3s);
    EXPECT_FALSE(cluster[1].counters().caught_up);
}

/// GW-2 runs on while the lists lose it and get it back.
struct Relisted : ::testing::Test {
    Relisted() { cluster.run_with_readings(2s, 10ms); }
    void put_in_force(Directory lists, Duration time) {
        lists.version = ++version;
        cluster.directory = lists;
        cluster.propose(0, lists);
        cluster.run_for(time);
    }
    Directory without_it() {
        Directory lists = all;
        lists.devices.erase(lists.devices.begin() + 2);
        inherit_departures(lists, all);
        return lists;
    }

    Cluster cluster{3};
    const Directory all = cluster.directory;
    std::uint64_t version = all.version;
};

TEST_F(Relisted, CountsAgainSoThatTheLossOfItsDiskIsNoticed) {
    cluster.partition({2});
    put_in_force(without_it(), 8s);
    put_in_force(all, 1s);
    cluster.partition({});
    cluster.run_for(10s);
    ASSERT_TRUE(called_whole(cluster));

    cluster.stop(0);
    cluster.run_with_readings(2s, 10ms);
    for (const std::size_t gateway : {1, 2}) replace_machine(cluster, gateway);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 1, 2}) cluster.start(gateway);
    cluster.run_for(10s);
    EXPECT_FALSE(called_whole(cluster));
}

TEST(Departures, APeerThatMissedAReturnDoesNotExcuseTheLossOfThatDisk) {
    Cluster cluster(4);
    cluster.run_with_readings(2s, 10ms);
    const auto put_in_force = [&](Directory lists) {
        lists.version = cluster.directory.version + 1;
        inherit_departures(lists, cluster.directory);
        cluster.directory = lists;
        cluster.propose(1, lists);
        cluster.run_for(10s);
    };
    const Directory all = cluster.directory;
    Directory without_it = all;
    without_it.devices.erase(without_it.devices.begin());
    put_in_force(without_it);
    cluster.stop(2);
    put_in_force(all);
    cluster.stop(3);
    cluster.run_with_readings(2s, 10ms);

    for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {2, 0, 3, 1}) {
        cluster.start(gateway);
        cluster.run_for(5s);
    }
    const Answer answer = ask_all(cluster);
    EXPECT_LT(answer.serials.size(), cluster.heard.size());
    EXPECT_FALSE(answer.whole);
}

TEST_F(Relisted, InItsFirstLifeIsNoLossIfItNeverLeft) {
    Directory undone = all;
    undone.past.departures = {{Address{2}, 1, "GW-2"}, {Address{9}, 1, "GW-9"}};
    put_in_force(undone, 10s);
    EXPECT_TRUE(called_whole(cluster));
}

TEST(Departures, ThatNewMachinesLearnOfLateAreStillALoss) {
    Cluster cluster(4);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    cluster.run_with_readings(2s, 10ms);
    for (const std::size_t gateway : {0, 1, 2, 3}) replace_machine(cluster, gateway, Provisioned::later);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 1, 2, 3}) cluster.start(gateway);
    cluster.run_for(5s);

    Directory later = cluster.directory;
    ++later.version;
    later.past.departures = {{Address{3}, 1, "GW-3"}, {Address{2}, 1, "GW-2"}};
    cluster.propose(0, later);
    cluster.run_for(10s);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.serials.empty());
    EXPECT_FALSE(answer.whole);
}

/// GW-3 retires, as by `apply`.
struct Handover : ::testing::Test {
    Handover() {
        step_to(GatewayChange::Stage::retiring);
        cluster.run_with_readings(5s, 10ms);
    }
    void step_to(GatewayChange::Stage stage) {
        cluster.directory.membership = {cluster.directory.membership.steps + 1, GatewayChange{"GW-3", stage}};
        ++cluster.directory.version;
        cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, cluster.directory); });
    }
    void release() {
        step_to(GatewayChange::Stage::released);
        cluster.run_with_readings(5s, 10ms);
    }
    /// GW-3 is taken off the lists, and GW-2 loses its disk just then.
    Answer after_the_last_step() {
        cluster.directory.membership = {cluster.directory.membership.steps + 1};
        cluster.remove(3);
        cluster.run_for(20ms);
        replace_machine(cluster, 2, Provisioned::later);
        cluster.run_for(3s);
        cluster.start(2);
        cluster.partition({3});
        cluster.run_for(10s);
        return ask_all(cluster);
    }
    void cut_off_with_the_leaver() {
        cluster.partition({2, 3, cluster.client()});
        cluster.run_with_readings(2s, 10ms);
    }
    bool has_all(const Answer& answer) const {
        return std::ranges::all_of(cluster.handovers,
                                   [&](const auto& each) { return answer.serials.contains(each.arrival.serial); });
    }

    Cluster cluster{4};
};

TEST_F(Handover, MakesADiskThatIsLostJustAfterItNoLoss) {
    release();
    EXPECT_TRUE(after_the_last_step().whole);
}

TEST_F(Handover, LeavesNoLossIfThatDiskDiesBeforeItHasTheLists) {
    release();
    cluster.power_off(2);
    EXPECT_TRUE(after_the_last_step().whole);
}

TEST_F(Handover, LeavesNoRowWithAGatewayThatIsCutOffWithTheLeaver) {
    release();
    cut_off_with_the_leaver();
    const Answer answer = after_the_last_step();
    EXPECT_TRUE(has_all(answer));
    EXPECT_TRUE(answer.whole);
}

TEST_F(Handover, ThatSuchAGatewayNeverHeardOfIsALoss) {
    cut_off_with_the_leaver();
    step_to(GatewayChange::Stage::released);
    cluster.run_for(2500ms);
    const Answer answer = after_the_last_step();
    ASSERT_FALSE(has_all(answer));
    EXPECT_FALSE(answer.whole);
}

TEST_F(Handover, IsToldToClientsStageByStage) {
    release();
    std::optional<wire::DirectoryUpdate> last;
    for (const auto& [gateway, message] : cluster.received) {
        if (const auto* update = std::get_if<wire::DirectoryUpdate>(&message)) last = *update;
    }
    EXPECT_EQ(last.value().directory.membership, cluster.directory.membership);
}

/// GW-0 and GW-2 are stopped. GW-1 dies later, and is taken off the lists. Both tests leave the same two folders.
struct RemovedWitness : ::testing::Test {
    RemovedWitness() {
        cluster.run_with_readings(2s, 10ms);
        for (const std::size_t gateway : {0, 2}) cluster.stop(gateway);
    }
    Answer without_it() {
        cluster.remove(1);
        cluster.known_lives.clear();
        for (const std::size_t gateway : {0, 2}) cluster.start(gateway);
        cluster.run_for(10s);
        return ask_all(cluster);
    }

    Cluster cluster{3};
};

TEST_F(RemovedWitness, CostsASoundPlantNothing) {
    const Answer answer = without_it();
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
    EXPECT_TRUE(answer.whole);
}

TEST_F(RemovedWitness, LimitLeavesNobodyToShowThatAFolderWasRolledBack) {
    const Backup backup{cluster[0].disk, cluster[0].boots};
    cluster.start(0);
    cluster.run_for(1s);
    cluster.run_with_readings(2s, 10ms);
    restore(cluster, 0, backup);
    const Answer answer = without_it();
    EXPECT_LT(answer.serials.size(), cluster.heard.size());
    expect_known_issue(answer.whole, {.right = false, .at_worst = true});
}

/// GW-0 runs on after it is taken off the lists. Only it and GW-1 have the last readings: GW-2 is slow to get them.
struct RemovedButRunning : ::testing::Test {
    RemovedButRunning() {
        cluster.run_with_readings(1s, 10ms);
        back_up(cluster, 0);
        cluster.partition({2});
        cluster.run_for(1s);
        for (int count = 0; count < 100; ++count, cluster.run_for(10ms)) cluster.hear(0);
        for (const std::size_t gateway : {0, 1}) cluster[gateway].read_time = 1min;
        cluster.partition({});
        without_it.devices.erase(without_it.devices.begin());
        ++without_it.version;
        inherit_departures(without_it, cluster.directory);
    }
    void expect_a_warning_without_the_other_holder() {
        cluster.run_for(3s);
        cluster.remove(0);
        cluster.power_off(1);
        cluster.run_for(3s);
        const Answer answer = ask_all(cluster);
        EXPECT_LT(answer.serials.size(), cluster.heard.size());
        EXPECT_FALSE(answer.whole);
    }

    Cluster cluster{3};
    Directory without_it = cluster.directory;
};

/// The parameter goes through the 2 s between offers.
struct RemovedOnASlowWire : RemovedButRunning, ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Departures, RemovedOnASlowWire, ::testing::Range(0, 20));

TEST_P(RemovedOnASlowWire, DoesNotSettleItsDepartureWithPeersThatHaveYetToHearOfIt) {
    cluster.run_for(1s + GetParam() * 100ms);
    cluster.partition({0});
    cluster.act(0, [&](WiredSide& logic, Instant at) { logic.follow(at, without_it); });
    cluster.run_for(500ms);
    cluster.partition({});
    expect_a_warning_without_the_other_holder();
}

TEST_F(RemovedButRunning, DoesNotSettleADepartureThatItKnowsOnlyFromAnOffer) {
    wire::Offer offer;
    const wire::GoneStore gone{{UtcTime{}, cluster.utc()}};
    offer.stores.stores = {{cluster.known_lives.at(0).value().store, Address{0}, "GW-0", 1, gone}};
    Buffer bytes;
    cluster.send_bytes(1, 0, encode_message<wire::ToPeer>(bytes, offer));
    expect_a_warning_without_the_other_holder();
}

TEST(Departures, OfAGatewayThatIsBackOnANewMachineCostOnlyThatOneDisk) {
    Cluster cluster(3);
    cluster.run_with_readings(2s, 10ms);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    const DeviceEntry entry = cluster.directory.devices.at(2);
    cluster.remove(2);
    cluster.directory.devices.insert(cluster.directory.devices.begin() + 2, entry);
    replace_machine(cluster, 2);
    for (const std::size_t gateway : {0, 1, 2}) cluster.start(gateway);
    cluster.run_for(10s);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

/// Gateways that are renamed one at a time, each with a restart of the plant.
struct Renamings : ::testing::Test {
    /// Only the first so many have ever been listed.
    void begin_with(std::size_t gateways) {
        for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway) replace_machine(cluster, gateway);
        cluster.known_lives.clear();
        std::erase_if(cluster.directory.devices, [&](const DeviceEntry& node) {
            return node.role == Role::gateway && number(node.address) >= gateways;
        });
        for (std::size_t gateway = 0; gateway < gateways; ++gateway) cluster.start(gateway);
        cluster.run_for(3s);
        for (int count = 0; count < 100; ++count, cluster.run_for(10ms)) cluster.hear(0);
        early = {UtcTime{}, cluster.utc()};
        cluster.run_for(10s);
        cluster.run_with_readings(1s, 10ms);
    }
    void rename(std::size_t from, std::size_t to) {
        for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway) cluster.stop(gateway);
        cluster.directory.devices.push_back(all.devices.at(to));
        cluster.remove(from);
        replace_machine(cluster, to);
        cluster.known_lives.clear();
        // The newest first.
        for (std::size_t gateway = cluster.client(); gateway-- > 0;) {
            if (!cluster.is_listed(gateway)) continue;
            cluster.start(gateway);
            cluster.run_for(1s);
        }
        cluster.run_for(10s);
        cluster.run_with_readings(1s, 10ms);
    }
    wire::HistoryReply ask(std::size_t gateway, const wire::TimeSpan& span) {
        return cluster.ask(gateway, {1, sensor, wire::RowKind::arrival, span.from, span.to, 0, 1000});
    }

    Cluster cluster{6};
    const Directory all = cluster.directory;
    wire::TimeSpan early;
};

TEST_F(Renamings, BackToAFormerNameAreNoLossBesideAGatewayThatNeverKnewIt) {
    begin_with(3);
    rename(2, 3);
    rename(1, 2);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

TEST_F(Renamings, BackToAFormerNameAreNoLossIfNoGatewayKnewIt) {
    begin_with(2);
    rename(0, 2);
    rename(1, 0);
    EXPECT_TRUE(called_whole(cluster));
}

TEST_F(Renamings, BackToAFormerNameAreNoLossAfterARestartBesideANewerGateway) {
    begin_with(3);
    rename(0, 3);
    for (const std::size_t gateway : {1, 2, 3}) cluster.stop(gateway);
    cluster.directory.devices.push_back(all.devices.at(0));
    cluster.remove(1);
    replace_machine(cluster, 0);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {3, 0}) cluster.start(gateway);
    cluster.run_with_readings(5s, 10ms);
    restart(cluster, 0);
    cluster.run_for(3s);
    cluster.start(2);
    cluster.run_for(15s);
    const Answer answer = ask_all(cluster);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
    EXPECT_TRUE(answer.whole);
}

/// GW-0 has left, and GW-1 is renamed to it. GW-3 is late to start.
struct ReturningName : Renamings {
    ReturningName() {
        begin_with(4);
        cluster.remove(0);
        cluster.run_with_readings(10s, 10ms);
        for (const std::size_t gateway : {1, 2, 3}) cluster.stop(gateway);
        cluster.directory.devices.push_back(all.devices.at(0));
        cluster.remove(1);
        replace_machine(cluster, 0);
        cluster.known_lives.clear();
        for (const std::size_t gateway : {2, 0}) cluster.start(gateway);
        cluster.run_with_readings(5s, 10ms);
    }
    Answer with_the_late_one() {
        cluster.run_for(3s);
        cluster.start(3);
        cluster.run_for(15s);
        return ask_all(cluster);
    }
};

TEST_F(ReturningName, IsNoLossThoughItIsRestartedBeforeItHasHeardEveryPeer) {
    for (int count = 0; count < 2; ++count) {
        restart(cluster, 0);
        cluster.run_for(3s);
        EXPECT_FALSE(cluster[0].counters().caught_up);
    }
    const Answer answer = with_the_late_one();
    EXPECT_TRUE(answer.whole);
    EXPECT_EQ(answer.serials.size(), cluster.heard.size());
}

TEST_F(ReturningName, IsNoLossIfItIsStoppedAndStartedBeforeThen) {
    back_up(cluster, 0);
    EXPECT_TRUE(with_the_late_one().whole);
}

// Without the controller, the surviving bytes are those of the case above.
TEST_F(ReturningName, IsALossIfItIsRolledBackToThatStopWithTheOnlyGatewayThatSawIt) {
    for (const std::size_t gateway : {0, 2}) cluster.stop(gateway);
    const Backup first{cluster[0].disk, cluster[0].boots};
    const Backup third{cluster[2].disk, cluster[2].boots};
    for (const std::size_t gateway : {0, 2}) cluster.start(gateway);
    cluster.run_for(1s);
    cluster.run_with_readings(2s, 10ms);
    restore(cluster, 0, first);
    restore(cluster, 2, third);
    for (const std::size_t gateway : {0, 2}) cluster.start(gateway);
    const Answer answer = with_the_late_one();
    EXPECT_LT(answer.serials.size(), cluster.heard.size());
    EXPECT_FALSE(answer.whole);
}

/// GW-4 is added with the plant stopped. To GW-1 and GW-2, it is listed and never runs.
struct UnmetNewcomer : Renamings {
    UnmetNewcomer() {
        begin_with(3);
        for (const std::size_t gateway : {0, 1, 2}) cluster.stop(gateway);
        cluster.directory.devices.push_back(all.devices.at(4));
        ++cluster.directory.version;
        replace_machine(cluster, 4, Provisioned::later);
    }
    void run_beside_the_first() {
        for (const std::size_t gateway : {0, 4}) cluster.start(gateway);
        cluster.run_with_readings(3s, 10ms);
    }
    Answer ask_with_no_witness() {
        cluster.run_for(10ms);
        cluster.known_lives.clear();
        for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway) {
            if (cluster.is_listed(gateway)) cluster.start(gateway);
        }
        cluster.run_for(10s);
        return ask_all(cluster);
    }
    void expect_whole_with_no_witness() {
        const Answer answer = ask_with_no_witness();
        const auto is_missing = [&](const auto& each) { return !answer.serials.contains(each.arrival.serial); };
        EXPECT_EQ(std::ranges::count_if(cluster.handovers, is_missing), 0);
        EXPECT_TRUE(answer.whole);
    }
};

TEST_F(UnmetNewcomer, TakesNoRowAwayIfItIsRemovedWithTheOnlyGatewayThatMetIt) {
    run_beside_the_first();
    for (const std::size_t gateway : {0, 4}) cluster.remove(gateway);
    expect_whole_with_no_witness();
}

TEST_F(UnmetNewcomer, TakesNoRowAwayIfBothGetNewMachines) {
    run_beside_the_first();
    for (const std::size_t gateway : {0, 4}) replace_machine(cluster, gateway, Provisioned::later);
    expect_whole_with_no_witness();
}

TEST_F(UnmetNewcomer, IsNoLossIfItNeverRan) {
    for (const std::size_t gateway : {0, 4}) cluster.remove(gateway);
    expect_whole_with_no_witness();
}

TEST_F(UnmetNewcomer, SaysWhyItAndOneOtherDeliverNothing) {
    run_beside_the_first();
    EXPECT_THAT(cluster.pulses.at(0).trouble, HasSubstr("GW-4 is new"));
    EXPECT_THAT(cluster.pulses.at(4).trouble, HasSubstr("once two other gateways have met it"));
}

TEST_F(UnmetNewcomer, IsNotEnrolledByAnother) {
    cluster.directory.devices.push_back(all.devices.at(5));
    replace_machine(cluster, 5, Provisioned::later);
    cluster.start(5);
    run_beside_the_first();
    for (const std::size_t gateway : {0, 4, 5}) replace_machine(cluster, gateway, Provisioned::later);
    expect_whole_with_no_witness();
}

/// GW-1 has seen GW-4 for a second, and is off again.
struct MetNewcomer : UnmetNewcomer {
    MetNewcomer() {
        for (const std::size_t gateway : {0, 1, 4}) cluster.start(gateway);
        cluster.run_for(1s);
        for (const std::size_t gateway : {0, 1, 4}) cluster.power_off(gateway);
    }
    void expect_a_warning_with_no_witness() {
        const Answer answer = ask_with_no_witness();
        ASSERT_LT(answer.serials.size(), cluster.handovers.size());
        EXPECT_FALSE(answer.whole);
    }
};

TEST_F(MetNewcomer, IsALossIfItIsRemovedWithTheOnlyGatewayThatSharedItsRows) {
    run_beside_the_first();
    for (const std::size_t gateway : {0, 4}) cluster.remove(gateway);
    expect_a_warning_with_no_witness();
}

TEST_F(MetNewcomer, DeliversOnANewMachineThatOnlyOneHasMetAndIsMissedWithThatOne) {
    replace_machine(cluster, 4, Provisioned::later);
    run_beside_the_first();
    for (const std::size_t gateway : {0, 4}) replace_machine(cluster, gateway, Provisioned::later);
    expect_a_warning_with_no_witness();
}

TEST_F(MetNewcomer, HasToBeMetAgainOnceItHasLeftAndIsBack) {
    cluster.remove(4);
    expect_whole_with_no_witness();
    for (const std::size_t gateway : {0, 1, 2}) cluster.stop(gateway);
    cluster.directory.devices.push_back(all.devices.at(4));
    ++cluster.directory.version;
    run_beside_the_first();
    for (const std::size_t gateway : {0, 4}) replace_machine(cluster, gateway, Provisioned::later);
    expect_whole_with_no_witness();
}

/// GW-2 first starts while GW-1 is off, and delivers beside GW-0. The parameter is whether it is then removed.
class UnmetFounder : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Departures, UnmetFounder, ::testing::Bool());

TEST_P(UnmetFounder, IsALossIfItGoesWithTheOnlyGatewayThatMetIt) {
    Cluster cluster(3);
    for (const std::size_t gateway : {0, 1, 2}) replace_machine(cluster, gateway);
    const auto run = [&](std::initializer_list<std::size_t> gateways) {
        cluster.run_for(10ms);
        cluster.known_lives.clear();
        for (const std::size_t gateway : gateways) {
            if (cluster.is_listed(gateway)) cluster.start(gateway);
        }
        cluster.run_with_readings(10s, 100ms);
    };
    run({0, 1});
    cluster.stop(1);
    run({2});
    for (const std::size_t gateway : {0, 2}) replace_machine(cluster, gateway, Provisioned::later);
    if (GetParam()) cluster.remove(2);
    run({0, 1, 2});
    const Answer answer = ask_all(cluster);
    ASSERT_LT(answer.serials.size(), cluster.handovers.size());
    EXPECT_FALSE(answer.whole);
}

TEST(Departures, KnownIssueAFounderThatNeverRanIsALossBesideAnotherIfItGetsANewFolder) {
    Cluster cluster(3);
    for (const std::size_t gateway : {0, 1, 2}) replace_machine(cluster, gateway);
    cluster.run_for(10ms);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_with_readings(5s, 100ms);
    for (const std::size_t gateway : {0, 2}) replace_machine(cluster, gateway, Provisioned::later);
    for (const std::size_t gateway : {0, 2}) cluster.start(gateway);
    cluster.run_for(10s);
    ASSERT_EQ(cluster.under_replicated(), 0);
    expect_known_issue(called_whole(cluster), {.right = true, .at_worst = false});
}

TEST_F(Renamings, WhoseNewcomerNeverStartsHoldUpNoRepairAndAreNoLossIfUndone) {
    begin_with(3);
    cluster.known_lives.clear();
    cluster.directory.devices.push_back(all.devices.at(4));
    cluster.directory.membership = {1, GatewayChange{"GW-4"}};
    ++cluster.directory.version;
    for (const std::size_t gateway : {0, 1, 2}) back_up(cluster, gateway);
    replace_machine(cluster, 0, Provisioned::later);
    cluster.start(0);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster[1].counters().caught_up);

    cluster.directory.membership = {2};
    cluster.remove(4);
    for (const std::size_t gateway : {0, 1, 2}) back_up(cluster, gateway);
    cluster.run_for(10s);
    EXPECT_TRUE(called_whole(cluster));
}

TEST_F(Renamings, LeaveAnOldMachineThatIsStartedAgainUnsureOfLaterRows) {
    begin_with(2);
    const Directory old = cluster.directory;
    rename(1, 2);
    // Live gateways turn it away, so it never learns of the new lists.
    for (const std::size_t gateway : {0, 2}) cluster.stop(gateway);
    cluster.directory = old;
    cluster.start(1);
    cluster.run_for(10s);
    EXPECT_NE(ask(1, {cluster.utc() - 5s, cluster.utc()}).gap, "");
}

/// GW-0's first readings move to GW-2, GW-3 and GW-4, and the backups of the last two are from before that.
struct BackupsFromBeforeRenamings : Renamings, ::testing::WithParamInterface<bool> {
    BackupsFromBeforeRenamings() {
        begin_with(4);
        const Backup third = back_up(cluster, 3);
        rename(0, 4);
        const Backup fourth = back_up(cluster, 4);
        rename(1, 5);
        for (const std::size_t gateway : {2, 3, 4}) cluster.stop(gateway);
        restore(cluster, 3, third);
        restore(cluster, 4, fourth);
        // The parameter is whether the two meet before either hears that the departures were settled.
        if (GetParam()) cluster.stop(5);
        for (const std::size_t gateway : {3, 4}) cluster.start(gateway);
        cluster.run_for(8s);
        if (GetParam()) cluster.start(5);
        cluster.run_for(8s);
    }
};
INSTANTIATE_TEST_SUITE_P(Departures, BackupsFromBeforeRenamings, ::testing::Bool());

TEST_P(BackupsFromBeforeRenamings, DoubtTheOlderRowsThatTheyHadBeenGivenSince) {
    for (const std::size_t gateway : {3, 4}) EXPECT_NE(ask(gateway, early).gap, "");
    replace_machine(cluster, 2);
    cluster.start(2);
    cluster.run_for(10s);
    EXPECT_FALSE(ask_all(cluster).serials.contains(0));
    for (const std::size_t gateway : {2, 3, 4, 5}) EXPECT_NE(ask(gateway, early).loss, "");
}

TEST_F(Departure, BesideDamageIsALoss) {
    cluster[1].disk.entries.at(10).at(8) ^= 1;
    cluster.remove(0);
    run({1, 2, 3});
    EXPECT_FALSE(called_whole(cluster));
}

TEST_F(Departure, LeavesWhatTheOtherHolderHadTrimmedOnRecord) {
    run({0, 1});
    cluster.run_with_readings(20s, 2ms);
    cluster[1].crowded = true;
    cluster.run_for(2s);
    cluster.remove(0);
    run({2, 3});
    const Answer answer = ask_all(cluster);
    EXPECT_LT(answer.serials.size(), cluster.heard.size());
    EXPECT_FALSE(answer.whole);
}

TEST_F(Departure, ThatIsLongSettledCostsANewDiskNothing) {
    run({0, 1, 2, 3});
    cluster.remove(0);
    cluster.run_for(8s);
    cluster.remove(1);
    cluster.run_for(8s);
    replace_machine(cluster, 2);
    run({2});
    EXPECT_TRUE(cluster[2].counters().caught_up);
    EXPECT_TRUE(called_whole(cluster));
}

}  // namespace
}  // namespace punctual::testing
