// Gateways that are taken out of the plant, with whatever only they and one other had.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "gateway/lost_disks.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/gateway/stored_format.hpp"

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
    for (const std::size_t gateway : {0, 1, 2}) replace_machine(cluster, gateway);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 2}) cluster.start(gateway);
    cluster.run_for(2s);
    cluster.run_with_readings(2s, 10ms);
    for (const std::size_t gateway : {0, 2}) cluster.stop(gateway);
    EXPECT_FALSE(run().whole);
}

TEST(Departures, KnownIssueOfTwoGatewaysThatNeverRanAreALoss) {
    Cluster cluster(4);
    for (const std::size_t gateway : {0, 1, 2, 3}) replace_machine(cluster, gateway);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {2, 3}) cluster.remove(gateway);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(10s);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(called_whole(cluster)), "called_whole");
}

TEST(Departures, AreNotReadFromTheOldListsOfAnEarlierReleasesStore) {
    Cluster cluster(4);
    cluster.run_with_readings(2s, 10ms);
    cluster.run_for(5s);
    for (const std::size_t gateway : {0, 1, 2, 3}) cluster.stop(gateway);
    cluster.directory.version = 2;
    for (const std::size_t gateway : {0, 1}) cluster[gateway].disk.notes["directory"] = to_note(cluster.directory);
    for (const std::size_t gateway : {2, 3}) cluster.remove(gateway);
    cluster.directory.past.departures.clear();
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
        cluster.send(0, wire::DirectoryUpdate{lists});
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

TEST_F(Relisted, KnownIssueInItsFirstLifeIsALossThoughItNeverLeft) {
    Directory undone = all;
    undone.past.departures = {{Address{2}, 1, "GW-2"}, {Address{9}, 1, "GW-9"}};
    put_in_force(undone, 10s);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(called_whole(cluster)), "called_whole");
}

// To the gateways this is the case above, so no cure of that can go by the time at which they learn of a departure.
TEST(Departures, ThatNewMachinesLearnOfLateAreStillALoss) {
    Cluster cluster(4);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    cluster.run_with_readings(2s, 10ms);
    for (const std::size_t gateway : {0, 1, 2, 3}) replace_machine(cluster, gateway);
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 1, 2, 3}) cluster.start(gateway);
    cluster.run_for(5s);

    Directory later = cluster.directory;
    ++later.version;
    later.past.departures = {{Address{3}, 1, "GW-3"}, {Address{2}, 1, "GW-2"}};
    cluster.send(0, wire::DirectoryUpdate{later});
    cluster.run_for(10s);
    const Answer answer = ask_all(cluster);
    EXPECT_TRUE(answer.serials.empty());
    EXPECT_FALSE(answer.whole);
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
    offer.departed.open = without_it.past.departures;
    Buffer bytes;
    cluster.send_bytes(1, 0, encode_message<wire::ToPeer>(bytes, offer));
    expect_a_warning_without_the_other_holder();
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
