#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

using ::testing::HasSubstr;

void lose_disk(Cluster& cluster, std::size_t gateway) {
    cluster.power_off(gateway);
    cluster[gateway].disk = {};
}

TEST(Repair, AGatewayThatHasNoPeerToNameStillWarnsInAWholeSentence) {
    Cluster cluster(2);
    cluster.run_with_readings(1s, 10ms);
    cluster.remove(1);
    cluster.power_off(0);
    cluster.start(0);
    cluster.run_for(10ms);
    EXPECT_THAT(cluster.history(0).gap, HasSubstr("has not yet caught up with its peers"));
}

TEST(Repair, AnEmptyDiskIsRefilledWithoutDelayingLiveReadings) {
    Cluster cluster(3);
    cluster.run_with_readings(30s, 3ms);
    lose_disk(cluster, 0);
    cluster.run_with_readings(1s, 3ms);
    cluster.start(0);
    cluster.run_for(10ms);
    EXPECT_THAT(cluster.history(0).gap, HasSubstr("has not yet caught up with GW-1, GW-2"));
    cluster.run_with_readings(2s, 3ms);
    cluster.run_for(10ms);

    EXPECT_EQ(cluster.on_disk(0).size(), cluster.heard.size());
    EXPECT_TRUE(cluster[0].counters().caught_up);
    EXPECT_EQ(cluster.history(0).gap, "");
    EXPECT_EQ(cluster.history(0).loss, "");
    EXPECT_LT(cluster.longest_delay(), 6ms);
}

TEST(Repair, RecentPagesShareTheirSyncs) {
    Cluster cluster(3);
    cluster.run_with_readings(3min, 3ms);
    lose_disk(cluster, 0);
    cluster[0].sync_time = 10ms;
    cluster.start(0);
    cluster.run_for(1s);
    ASSERT_TRUE(cluster[0].counters().caught_up);
    EXPECT_GT(cluster[0].counters().stored_bytes / cluster[0].disk.entries.size(), 800'000);
}

TEST(Repair, APageIsReadWhileTheLastIsOnItsWay) {
    Cluster cluster(2);
    cluster.run_with_readings(4min, 3ms);
    lose_disk(cluster, 0);
    const Notes& notes = cluster[1].disk.notes;
    const auto pages = std::distance(notes.lower_bound("segment/"), notes.lower_bound("segment0"));
    ASSERT_GE(pages, 20);
    constexpr Duration round_trip = 40ms;
    cluster.wire_delay = round_trip / 2;
    cluster[1].read_time = round_trip;
    cluster.start(0);
    while (cluster[0].counters().repaired_batches == 0) cluster.run_for(1ms);
    // The scrubber takes every fifth read.
    cluster.run_for(pages * round_trip * 3 / 2);
    EXPECT_EQ(cluster.on_disk(0), cluster.on_disk(1));
}

TEST(Repair, DisksLostOneAfterAnotherForGoodLeaveTwoCopies) {
    Cluster cluster(6);
    cluster.run_with_readings(5s, 10ms);
    for (std::size_t gateway = 0; gateway < 4; ++gateway) {
        lose_disk(cluster, gateway);
        cluster.run_with_readings(2s, 10ms);
        EXPECT_EQ(cluster.under_replicated(), 0) << gateway;
    }
}

TEST(Repair, ADiskThatHangsIsNotCountedOnForASecondCopy) {
    Cluster cluster(4);
    cluster[2].sync_time = 1h;
    cluster.run_with_readings(5s, 10ms);
    lose_disk(cluster, 1);
    cluster.run_with_readings(10s, 10ms);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.under_replicated(), 0);
}

TEST(Repair, AnOldDiskCatchesUp) {
    Cluster cluster(4);
    cluster.run_with_readings(10s, 5ms);
    const DiskImage old = cluster[2].disk;
    cluster.run_with_readings(10s, 5ms);
    const std::set<Serial> before = cluster.on_disk(2);
    cluster.power_off(2);
    cluster[2].disk = old;
    cluster.start(2);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.on_disk(2), before);
}

/// The parameters are whether the disk is old or empty, and how long its reads take, so that catching up can end
/// at any point of an answer.
class CatchingUp : public ::testing::TestWithParam<std::tuple<bool, int>> {};
INSTANTIATE_TEST_SUITE_P(Repair, CatchingUp, ::testing::Combine(::testing::Bool(), ::testing::Values(1, 30, 200)));

TEST_P(CatchingUp, NeverPassesOffAShortAnswerAsWhole) {
    const auto [is_old, read_ms] = GetParam();
    Cluster cluster(3);
    cluster.run_with_readings(15s, 3ms);
    const DiskImage old = is_old ? cluster[0].disk : DiskImage{};
    cluster.run_with_readings(25s, 3ms);
    cluster.run_for(10ms);
    cluster[0].read_time = read_ms * 1ms;
    for (const std::size_t donor : {1, 2}) cluster[donor].read_time = 100ms;
    int warned = 0;
    for (Duration asked_after = 0s; asked_after < 1500ms; asked_after += 70ms) {
        cluster.power_off(0);
        cluster[0].disk = old;
        cluster.start(0);
        cluster.run_for(asked_after);
        const wire::HistoryReply reply =
            cluster.ask(0, {1, sensor, wire::RowKind::arrival, {}, cluster.utc(), 0, 50'000});
        const std::size_t due = reply.more ? reply.rows.back().serial + 1 : cluster.heard.size();
        warned += reply.gap.empty() ? 0 : 1;
        EXPECT_TRUE(reply.rows.size() == due || !reply.gap.empty()) << to_ms(asked_after);
        cluster.run_for(8s);
        ASSERT_TRUE(cluster[0].counters().caught_up);
    }
    EXPECT_GT(warned, 0);
    EXPECT_EQ(cluster.history(0).gap, "");
}

TEST(Repair, ATornWriteIsFetchedAgain) {
    Cluster cluster(3);
    const Serial serial = cluster.hear(0);
    cluster.run_for(500us);
    cluster.power_off(1);
    cluster.start(1);
    EXPECT_EQ(cluster[1].counters().torn_entries, 1);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.on_disk(1).contains(serial));
}

/// The parameter is the seconds that the log has grown, which decides whether the damaged segment is still open.
class Damage : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Repair, Damage, ::testing::Values(1, 20));

TEST_P(Damage, ThatAReadFindsIsMended) {
    Cluster cluster(3);
    cluster.run_with_readings(GetParam() * 1s, 3ms);
    cluster[1].disk.entries.at(10).at(8) ^= 1;
    ASSERT_LT(cluster.on_disk(1).size(), cluster.heard.size());
    EXPECT_THAT(cluster.history(1).gap, HasSubstr("damaged"));
    cluster.run_for(3s);
    const wire::HistoryReply mended = cluster.history(1);
    EXPECT_EQ(mended.rows.size(), cluster.heard.size());
    EXPECT_EQ(mended.gap, "");
}

TEST(Repair, DamageThatNobodyAsksAboutIsFoundAndMended) {
    Cluster cluster(3);
    cluster.run_with_readings(20s, 3ms);
    cluster.run_for(10ms);
    cluster.power_off(1);
    cluster[1].disk.entries.erase(10);
    cluster.start(1);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.on_disk(1).size(), cluster.heard.size());
    cluster[1].disk.entries.erase(20);
    cluster.run_for(61min);
    EXPECT_EQ(cluster.on_disk(1).size(), cluster.heard.size());
    EXPECT_EQ(cluster[1].counters().trouble, "");
}

TEST(Repair, DamageToACopyThatWasKeptAsAStandInIsMended) {
    Cluster cluster(6);
    cluster.power_off(1);
    cluster.power_off(2);
    cluster.run_for(1s);
    const Serial serial = cluster.hear(0);
    cluster.run_for(1s);
    cluster.start(1);
    cluster.start(2);
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.on_disk(3).contains(serial));
    for (auto& [position, entry] : cluster[3].disk.entries) entry.back() ^= 1;
    EXPECT_THAT(cluster.history(3).gap, HasSubstr("damaged"));
    cluster.run_for(10s);
    EXPECT_EQ(cluster.history(3).gap, "");
}

TEST(Repair, DamageThatCannotBeMendedIsReportedAfterARestartAndOnlyForItsTime) {
    Cluster cluster(3);
    cluster.run_with_readings(20s, 3ms);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        auto& entries = cluster[gateway].disk.entries;
        for (LogPosition position = 0; position < 100; ++position) entries.at(position).back() ^= 1;
        cluster.history(gateway);
    }
    cluster.run_for(5s);
    cluster.power_off(0);
    cluster.start(0);
    cluster.run_for(5s);
    EXPECT_THAT(cluster.history(0).gap, HasSubstr("damaged"));
    EXPECT_EQ(cluster.ask(0, {1, sensor, wire::RowKind::arrival, cluster.utc() - 1s, cluster.utc(), 0, 10}).gap, "");
}

TEST(Repair, TheLastTenMinutesComeFirstAndTheRestAtTheStatedRate) {
    Cluster cluster(3, {.old_repair_bytes_per_s = 100'000});
    cluster.run_with_readings(40min, 100ms);
    lose_disk(cluster, 0);
    cluster.start(0);
    const Instant lost_at = cluster.now();
    cluster.run_for(1s);
    const std::set<Serial> early = cluster.on_disk(0);
    for (const auto& [serial, at] : cluster.heard) {
        ASSERT_TRUE(at < lost_at - 10min || early.contains(serial));
        ASSERT_TRUE(at > lost_at - 30min || !early.contains(serial));
    }
    cluster.run_for(30s);
    EXPECT_EQ(cluster.on_disk(0).size(), cluster.heard.size());
}

TEST(Repair, LosingTwoDisksAtOnceIsReportedAndRemembered) {
    Cluster cluster(3);
    cluster.run_with_readings(5s, 10ms);
    lose_disk(cluster, 0);
    lose_disk(cluster, 1);
    cluster.start(0);
    cluster.start(1);
    cluster.run_for(3s);
    cluster.power_off(2);
    cluster.start(2);
    EXPECT_THAT(cluster.history(2).loss, HasSubstr("GW-0 and GW-1"));
    EXPECT_EQ(cluster[0].counters().possible_losses, 1);
    EXPECT_EQ(cluster.ask(2, {1, sensor, wire::RowKind::arrival, cluster.utc() - 1s, cluster.utc(), 0, 10}).loss, "");
}

/// Leaves readings whose only copies are on gateways 0 and 6, which are far apart in the ring.
void write_during_a_partition(Cluster& cluster) {
    cluster.partition({0, 6, cluster.client()});
    cluster.run_for(1s);
    for (int count = 0; count < 10; ++count, cluster.run_for(10ms)) cluster.hear(0);
    ASSERT_EQ(cluster.handovers.size(), 10);
}

TEST(Repair, TheOnlyCopyLeftIsFetchedFromFarOffInTheRing) {
    Cluster cluster(12);
    write_during_a_partition(cluster);
    lose_disk(cluster, 0);
    cluster.partition({});
    cluster.run_for(3s);
    EXPECT_EQ(cluster.under_replicated(), 0);
}

TEST(Repair, AnEmptyDiskIsInDoubtUntilEvenFarGatewaysHaveBeenHeard) {
    Cluster cluster(12);
    write_during_a_partition(cluster);
    lose_disk(cluster, 0);
    lose_disk(cluster, 6);
    cluster.partition({});
    cluster.start(0);
    cluster.run_for(5s);
    EXPECT_THAT(cluster.history(0).gap, HasSubstr("caught up with GW-6"));
    cluster.start(6);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.history(0).gap, "");
    EXPECT_THAT(cluster.history(0).loss, HasSubstr("GW-0 and GW-6"));
}

TEST(Repair, ANewMachineUnderAnOldAddressKnowsThatItLacksThePast) {
    Cluster cluster(3);
    cluster.run_with_readings(1s, 10ms);
    lose_disk(cluster, 0);
    cluster[0].life = 0;
    cluster.power_off(2);
    cluster.start(0);
    cluster.run_for(1s);
    EXPECT_THAT(cluster.history(0).gap, HasSubstr("caught up with GW-2"));
}

TEST(Retention, OldRowsGoAndAreNotFetchedBack) {
    Cluster cluster(3, {.retention = {.age = 1min}});
    cluster.run_with_readings(4min, 5ms);
    const std::set<Serial> kept = cluster.on_disk(0);
    EXPECT_LT(cluster.heard[*kept.begin()], cluster.now() - 1min);
    EXPECT_GT(cluster.heard[*kept.begin()], cluster.now() - 90s);
    EXPECT_EQ(cluster[0].counters().repaired_batches, 0);
    EXPECT_THAT(cluster.history(0).loss, HasSubstr("retention"));
}

TEST(Retention, TheSizeIsBounded) {
    Cluster cluster(3, {.retention = {.bytes = 1 << 20}});
    cluster.run_with_readings(2min, 3ms);
    std::size_t bytes = 0;
    for (const auto& [position, entry] : cluster[0].disk.entries) bytes += entry.size();
    EXPECT_LT(bytes, 1'100'000);
    EXPECT_GT(bytes, 700'000);
    const Notes& notes = cluster[0].disk.notes;
    EXPECT_LE(std::distance(notes.lower_bound("segment/"), notes.lower_bound("segment0")), 4);
    EXPECT_LT(notes.size(), 13);
}

TEST(Retention, EveryClockLeapingAYearAheadWipesNothing) {
    Cluster cluster(3);
    cluster.run_with_readings(30s, 3ms);
    for (std::size_t i = 0; i < 3; ++i) cluster[i].clock_step = std::chrono::days{365};
    cluster.run_with_readings(5s, 3ms);
    cluster.run_for(10ms);
    EXPECT_EQ(cluster.on_disk(0).size(), cluster.heard.size());
}

class RandomFaults : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaults, ::testing::Range(0, 25));

// Gateways crash, slow down, fill up and are cut off at random. Now and then, once all is well, one loses its disk.
TEST_P(RandomFaults, NeverLoseAnAcknowledgedReading) {
    Random random(GetParam());
    const std::uint32_t gateways = 3 + random.below(6);
    Cluster cluster(gateways);
    for (int round = 0; round < 4; ++round) {
        const std::size_t victim = random.below(gateways);
        const DiskImage old = random.chance(0.5) ? cluster[victim].disk : DiskImage{};
        for (int step = 0; step < 12; ++step) {
            const std::size_t gateway = random.below(gateways);
            switch (random.below(6)) {
                case 0:
                    cluster[gateway].sync_time = random.between(1ms, 300ms);
                    break;
                case 1:
                    cluster[gateway].disk_full = !cluster[gateway].disk_full;
                    break;
                case 2:
                    cluster.partition({gateway, random.below(gateways + 1), random.below(gateways + 1)});
                    break;
                default:
                    cluster[gateway].side ? cluster.power_off(gateway) : cluster.start(gateway);
            }
            cluster.run_with_readings(random.between(1ms, 800ms), random.between(2ms, 20ms));
            cluster.hear(gateway);
            cluster.run_for(random.between(0ms, 2ms));
        }
        cluster.power_off(victim);
        cluster[victim].disk = old;
        cluster.partition({});
        for (std::size_t gateway = 0; gateway < gateways; ++gateway) {
            cluster[gateway].sync_time = 1ms;
            cluster[gateway].disk_full = false;
            if (!cluster[gateway].side && (gateway != victim || round % 2 == 0)) cluster.start(gateway);
        }
        cluster.run_with_readings(5s, 20ms);
        ASSERT_EQ(cluster.under_replicated(), 0) << "round " << round;
    }
    for (const Cluster::Handover& handover : cluster.handovers) ASSERT_GE(handover.disks, 2);
}

}  // namespace
}  // namespace punctual::testing
