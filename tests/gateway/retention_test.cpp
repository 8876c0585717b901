// What a gateway may delete, and what it says of it afterwards.
#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

using ::testing::HasSubstr;

constexpr Duration month = std::chrono::days{30};
constexpr Retention one_mib{.bytes = 1 << 20};

void replace_disk(Cluster& cluster, std::size_t gateway) {
    cluster.power_off(gateway);
    cluster[gateway].disk = {};
    cluster.start(gateway);
    cluster.run_with_readings(3s, 3ms);
    ASSERT_TRUE(cluster[gateway].counters().caught_up);
}

void crowd_disks(Cluster& cluster, std::initializer_list<std::size_t> gateways) {
    for (const std::size_t gateway : gateways) cluster[gateway].crowded = true;
    cluster.run_with_readings(1s, 3ms);
    for (const std::size_t gateway : gateways) ASSERT_FALSE(cluster.on_disk(gateway).contains(0));
}

/// How many of the readings from this one on the disk lacks.
std::size_t lacks(Cluster& cluster, std::size_t gateway, Serial first = 0) {
    cluster.run_for(10ms);
    const std::set<Serial> kept = cluster.on_disk(gateway);
    return cluster.heard.size() - first - std::distance(kept.lower_bound(first), kept.end());
}

std::string warning(Cluster& cluster, std::size_t gateway, UtcTime from = {}) {
    const auto reply = cluster.ask(gateway, {1, sensor, wire::RowKind::arrival, from, cluster.utc(), 0, 10});
    return reply.loss + reply.gap;
}

TEST(Retention, ARefilledDiskDropsItsOldestRowsFirst) {
    Cluster cluster(3, {.retention = {.bytes = 2 << 20}});
    cluster.run_with_readings(30s, 3ms);
    const Serial recent = cluster.heard.size();
    const UtcTime since = cluster.utc() + 8s;
    cluster.run_with_readings(15s, 3ms);
    replace_disk(cluster, 0);
    while (cluster.on_disk(0).contains(0)) cluster.run_with_readings(2s, 3ms);
    cluster.run_with_readings(5s, 3ms);
    EXPECT_EQ(lacks(cluster, 0, recent), 0);
    EXPECT_EQ(warning(cluster, 0, since), "");
}

/// The parameter is which way the clock is wrong.
class OneWrongClock : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Retention, OneWrongClock, ::testing::Values(1, -1));

TEST_P(OneWrongClock, OfTwoAgesNoRow) {
    Cluster cluster(2);
    cluster.run_with_readings(15s, 3ms);
    cluster[1].clock_step = GetParam() * month;
    cluster.run_with_readings(30s, 3ms);
    cluster.power_off(1);
    cluster.start(1);
    cluster.run_for(1s);
    cluster.run_with_readings(15s, 3ms);
    cluster[1].clock_step = 0s;
    cluster.run_for(5s);
    EXPECT_EQ(lacks(cluster, 0), 0);
    EXPECT_EQ(lacks(cluster, 1), 0);
}

TEST_P(OneWrongClock, WipesNothingBeforeItHasHeardThePeers) {
    Cluster cluster(3);
    cluster[1].clock_step = GetParam() * month;
    replace_disk(cluster, 1);
    cluster.run_with_readings(30s, 3ms);
    cluster.power_off(1);
    cluster.partition({1, cluster.client()});
    cluster.start(1);
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.on_disk(1).contains(0));
    cluster.partition({});
    cluster.run_for(5s);
    EXPECT_EQ(lacks(cluster, 1), 0);
    EXPECT_EQ(warning(cluster, 1), "");
}

TEST_P(OneWrongClock, OfAControllerStopsNoRepairAtTheSizeLimit) {
    Cluster cluster(3, {.retention = one_mib});
    Serial command = 0;
    const auto run = [&](int seconds) {
        for (; seconds > 0; --seconds, ++command) {
            cluster.send(
                0, wire::Notes{command, {{valve, wire::RowKind::command, command, cluster.utc() + GetParam() * 1h}}});
            cluster.run_with_readings(1s, 3ms);
        }
    };
    run(60);
    cluster.power_off(1);
    const Serial first = cluster.heard.size();
    const Serial first_command = command;
    const UtcTime from = cluster.utc();
    run(10);
    cluster.start(1);
    run(3);
    EXPECT_EQ(lacks(cluster, 1, first), 0);
    EXPECT_EQ(warning(cluster, 1, from), "");
    const auto commands = cluster.ask(1, {1, valve, wire::RowKind::command, {}, cluster.utc() + 2h, first_command, 99});
    EXPECT_EQ(commands.rows.size(), 13);
}

TEST(Retention, OneDisksTrimIsOnlyItsOwnGapAndIsUndoneWhenThereIsRoom) {
    Cluster cluster(3);
    cluster.run_with_readings(30s, 3ms);
    crowd_disks(cluster, {0});
    cluster.run_for(5s);
    EXPECT_THAT(cluster.history(0).gap, HasSubstr("retention"));
    EXPECT_EQ(cluster.history(0).loss, "");
    EXPECT_EQ(cluster[0].counters().repaired_batches, 0);
    cluster[0].crowded = false;
    cluster.run_for(5s);
    EXPECT_EQ(lacks(cluster, 0), 0);
    EXPECT_EQ(warning(cluster, 0), "");
}

TEST(Retention, WhatEveryDiskDroppedIsRememberedByTheDisksThatReplaceThem) {
    Cluster cluster(3);
    cluster.run_with_readings(30s, 3ms);
    crowd_disks(cluster, {0, 1, 2});
    const UtcTime since = cluster.utc() + 1s;
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster[gateway].crowded = false;
    for (std::size_t gateway = 0; gateway < 3; ++gateway) replace_disk(cluster, gateway);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        EXPECT_THAT(cluster.history(gateway).loss, HasSubstr("retention"));
        EXPECT_EQ(warning(cluster, gateway, since), "");
    }
}

TEST(Retention, ANewDiskIsWholeIfOnePeerStillHasWhatAnotherDropped) {
    Cluster cluster(3);
    cluster.run_with_readings(30s, 3ms);
    crowd_disks(cluster, {0});
    replace_disk(cluster, 1);
    EXPECT_EQ(lacks(cluster, 1), 0);
    EXPECT_EQ(warning(cluster, 1), "");
}

/// GW-0 keeps next to nothing. GW-1 is at its size limit, and is put back to a copy of its disk, so it takes GW-0's
/// horizon for its own.
struct RestoredBesideASmallPeer : ::testing::Test {
    RestoredBesideASmallPeer() {
        cluster.run_with_readings(90s, 3ms);
        cluster[0].crowded = true;
        cluster.stop(1);
        copy = cluster[1].disk;
        cluster.start(1);
        cluster.run_for(1s);
        first_after_copy = cluster.heard.size();
    }

    void expect_two_copies_after_the_restore() {
        cluster.power_off(1);
        cluster[1].disk = copy;
        cluster.start(1);
        cluster.run_for(10s);
        ASSERT_FALSE(cluster.on_disk(1).contains(0));
        ASSERT_FALSE(cluster.on_disk(0).contains(first_after_copy));
        ASSERT_EQ(lacks(cluster, 2, first_after_copy), 0);
        EXPECT_EQ(lacks(cluster, 1, first_after_copy), 0);
    }

    Cluster cluster{3, {.retention = {.bytes = 2 << 20}}};
    DiskImage copy;
    Serial first_after_copy = 0;
};

TEST_F(RestoredBesideASmallPeer, TakesTheRowsThatAreNewerThanItsOldest) {
    cluster.run_with_readings(20s, 3ms);
    expect_two_copies_after_the_restore();
}

TEST_F(RestoredBesideASmallPeer, TakesThemThoughTheClocksWereAhead) {
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster[gateway].clock_step = 1h;
    cluster.run_with_readings(20s, 3ms);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster[gateway].clock_step = 0s;
    cluster.run_for(5s);
    expect_two_copies_after_the_restore();
}

/// GW-0 has rows that its peers have dropped. It finds damage in those, and in a recent one.
struct DamageInRowsThatPeersDropped : ::testing::Test {
    DamageInRowsThatPeersDropped() {
        cluster.run_with_readings(30s, 3ms);
        for (const std::size_t gateway : {1, 2}) cluster[gateway].half_of_reserve_gone = true;
        crowd_disks(cluster, {1, 2});
        for (const std::size_t gateway : {1, 2}) cluster[gateway].crowded = false;
        between = cluster.utc() + 20s;
        cluster.run_with_readings(1min, 3ms);
        auto& entries = cluster[0].disk.entries;
        for (const LogPosition position : {LogPosition{100}, cluster[0].disk.end - 5000})
            entries.at(position).back() ^= 1;
    }

    Cluster cluster{3};
    UtcTime between;
};

TEST_F(DamageInRowsThatPeersDropped, IsGivenUpAndSpoilsNoLaterTime) {
    cluster.history(0);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster[0].counters().caught_up);
    EXPECT_EQ(warning(cluster, 0, between), "");
    EXPECT_THAT(warning(cluster, 0), HasSubstr("retention"));
}

TEST_F(DamageInRowsThatPeersDropped, WaitsForAPeerThatIsOff) {
    cluster.power_off(2);
    cluster.history(0);
    cluster.run_for(20s);
    EXPECT_THAT(warning(cluster, 0), HasSubstr("damaged"));
    EXPECT_EQ(cluster.ask(0, {1, sensor, wire::RowKind::arrival, between, between + 1s, 0, 10}).gap, "");
}

TEST(Retention, ATrimOfTheLastSegmentsIsNotTakenForDamage) {
    Cluster cluster(3);
    cluster.run_with_readings(30s, 3ms);
    crowd_disks(cluster, {0});
    cluster.stop(0);
    cluster.start(0);
    EXPECT_EQ(cluster[0].counters().torn_entries, 0);
}

TEST(Retention, DisksThatRunOutOfRoomHaveTheirRowsCopiedToOthersFirst) {
    Cluster cluster(6);
    cluster.run_with_readings(15s, 3ms);
    for (const std::size_t gateway : {0, 1, 2, 3}) cluster[gateway].half_of_reserve_gone = true;
    cluster.run_for(5s);
    for (const std::size_t gateway : {0, 1, 2, 3}) EXPECT_EQ(cluster[gateway].counters().repaired_batches, 0);
    crowd_disks(cluster, {0, 1, 2, 3});
    EXPECT_EQ(cluster.under_replicated(), 0);
}

TEST(Retention, WhatOnlyARemovedGatewayDroppedLeavesNoWarning) {
    Cluster cluster(3);
    cluster.run_with_readings(1s, 10ms);
    Buffer offer;
    cluster.send_bytes(2, 0, encode_message<wire::ToPeer>(offer, wire::Offer{.trimmed = {.for_good = cluster.utc()}}));
    cluster.run_for(1ms);
    cluster.remove(2);
    for (const std::size_t gateway : {0, 1})
        cluster.act(gateway, [&](WiredSide& logic, Instant now) { logic.follow(now, cluster.directory); });
    cluster.run_for(10s);
    ASSERT_EQ(cluster[0].side->directory().devices.size(), cluster.directory.devices.size());
    EXPECT_EQ(warning(cluster, 0), "");
}

}  // namespace
}  // namespace punctual::testing
