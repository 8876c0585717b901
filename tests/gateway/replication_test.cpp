#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

using ::testing::Each;
using ::testing::Field;
using ::testing::Ge;
using ::testing::HasSubstr;

const auto all_on_two_disks = Each(Field(&Cluster::Handover::disks, Ge(2)));

TEST(Replication, AReadingWaitsForASecondDisk) {
    Cluster cluster(3);
    cluster[1].sync_time = 50ms;
    cluster[2].sync_time = 30ms;
    cluster.hear(0);
    cluster.run_for(29ms);
    EXPECT_TRUE(cluster.handovers.empty());
    cluster.run_for(3ms);
    ASSERT_EQ(cluster.handovers.size(), 1);
    EXPECT_EQ(cluster.handovers[0].disks, 2);
}

TEST(Replication, ASignOfLifeDoesNotWaitForSlowDisks) {
    Cluster cluster(3);
    cluster.hear(0);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.proofs.empty());
    cluster[1].sync_time = cluster[2].sync_time = 800ms;
    const Serial serial = cluster.hear(0);
    cluster.run_for(250ms);
    ASSERT_EQ(cluster.proofs.size(), 1);
    EXPECT_EQ(cluster.proofs[0].next_serial, serial);
    EXPECT_EQ(cluster.handovers.size(), 1);
    cluster.run_for(2s);
    EXPECT_EQ(cluster.proofs.size(), 1);
    EXPECT_EQ(cluster.handovers.size(), 2);
    EXPECT_THAT(cluster.handovers, all_on_two_disks);
}

TEST(Replication, PulsesTellASlowDiskFromOneStall) {
    Cluster cluster(3);
    cluster[1].sync_time = cluster[2].sync_time = 400ms;
    cluster.hear(0);
    cluster.run_for(100ms);
    cluster[2].sync_time = 1ms;
    for (int beat = 0; beat < 9; ++beat) {
        cluster.run_for(beat_period);
        EXPECT_LT(cluster.pulses[2].disk.least_sync, 10ms);
    }
    EXPECT_GE(cluster.pulses[1].disk.least_sync, 300ms);
    cluster[1].sync_time = 1ms;
    cluster.run_for(2s);
    EXPECT_LT(cluster.pulses[1].disk.least_sync, 10ms);
}

TEST(Replication, PulsesTellThatAnIdleDiskIsNoLongerALittleSlow) {
    Cluster cluster(3);
    cluster[1].sync_time = 80ms;
    cluster.run_with_readings(1s, 200ms);
    cluster.run_for(5s);
    ASSERT_EQ(cluster.pulses[1].disk.least_sync, 80ms);
    cluster[1].sync_time = 1ms;
    cluster.run_for(1500ms);
    EXPECT_LT(cluster.pulses[1].disk.least_sync, 10ms);
}

TEST(Replication, AnIdleDiskThatIsALittleSlowIsProbedOnlyOnceASecond) {
    Cluster cluster(3);
    cluster[1].sync_time = 50ms;
    cluster.run_with_readings(1s, 200ms);
    cluster.run_for(5s);
    std::set<Duration> measured;
    for (int tenth = 0; tenth < 100; ++tenth) {
        cluster[1].sync_time -= 100us;
        cluster.run_for(100ms);
        measured.insert(cluster.pulses[1].disk.least_sync);
    }
    EXPECT_GE(measured.size(), 8);
    EXPECT_LE(measured.size(), 15);
}

TEST(Replication, TheSampleTimeIsBoundedOnTheControllersClock) {
    Cluster cluster(3);
    cluster.run_with_readings(1s, 10ms);
    ASSERT_EQ(cluster.handovers.size(), 300);
    for (const Cluster::Handover& handover : cluster.handovers) {
        const Instant truth = cluster.heard[handover.arrival.serial];
        EXPECT_LE(handover.arrival.sent_after, truth);
        EXPECT_GE(handover.arrival.sent_after + handover.arrival.uncertainty, truth);
        EXPECT_LT(handover.arrival.uncertainty, 1ms);
    }
}

class OneBadGateway : public ::testing::TestWithParam<std::size_t> {
protected:
    void expect_no_cost() {
        cluster.run_with_readings(2s, 5ms);
        cluster.run_for(1s);
        EXPECT_EQ(cluster.handovers.size(), cluster.heard.size());
        EXPECT_THAT(cluster.handovers, all_on_two_disks);
        EXPECT_LT(cluster.longest_delay(), 4ms);
    }

    Cluster cluster{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Gateways, OneBadGateway, ::testing::Values(3, 6));

TEST_P(OneBadGateway, ADeadOneCostsNothing) {
    cluster.power_off(1);
    expect_no_cost();
}

TEST_P(OneBadGateway, ASlowDiskCostsNothing) {
    cluster[1].sync_time = 400ms;
    expect_no_cost();
    EXPECT_EQ(cluster[1].counters().trouble, "its disk is slow");
}

TEST_P(OneBadGateway, AFullDiskCostsNothingSaysSoAndCatchesUpLater) {
    cluster[1].disk_full = true;
    expect_no_cost();
    EXPECT_THAT(cluster[1].counters().trouble, HasSubstr("the disk is full"));
    cluster[1].disk_full = false;
    cluster.run_for(4s);
    EXPECT_EQ(cluster[1].counters().trouble, "");
    EXPECT_EQ(cluster.on_disk(1).size(), cluster.heard.size() * 3 / GetParam());
}

TEST(Replication, BothUsualPeersDyingAtOnceCostsMilliseconds) {
    Cluster cluster(6);
    cluster.power_off(1);
    cluster.power_off(2);
    cluster.run_with_readings(1s, 5ms);
    EXPECT_EQ(cluster.handovers.size(), cluster.heard.size());
    EXPECT_THAT(cluster.handovers, all_on_two_disks);
    EXPECT_LT(cluster.longest_delay(), 15ms);
}

TEST(Replication, AnyTwoThatReachTheControllerKeepDelivering) {
    Cluster cluster(12);
    cluster.partition({0, 6, cluster.client()});
    cluster.run_for(600ms);
    cluster.hear(0);
    cluster.hear(6);
    cluster.run_for(3ms);
    EXPECT_EQ(cluster.handovers.size(), 2);
    cluster.run_for(1s);
    for (std::size_t i = 0; i < 12; ++i) EXPECT_EQ(cluster[i].serving, i == 0 || i == 6) << i;
}

TEST(Replication, ALoneGatewayHandsOverNothingAndSaysWhy) {
    Cluster cluster(3);
    cluster.power_off(1);
    cluster.power_off(2);
    cluster.run_with_readings(600ms, 10ms);
    EXPECT_FALSE(cluster.pulses[0].ready);
    EXPECT_THAT(cluster.pulses[0].trouble, HasSubstr("no other gateway"));
    cluster.run_for(5s);
    EXPECT_FALSE(cluster[0].serving);
    EXPECT_TRUE(cluster.handovers.empty());
    EXPECT_EQ(cluster[0].drops[DropReason::not_replicated], cluster.heard.size());

    cluster.start(1);
    cluster.run_for(200ms);
    EXPECT_TRUE(cluster.pulses[0].ready);
    EXPECT_TRUE(cluster[0].serving);
}

TEST(Serving, AGatewayCutOffFromTheControllerWithdraws) {
    Cluster cluster(4);
    cluster.partition({0, 1});
    cluster.run_for(1s);
    EXPECT_FALSE(cluster[0].serving);
    EXPECT_FALSE(cluster[1].serving);
    EXPECT_TRUE(cluster[2].serving);
    cluster.partition({});
    cluster.run_for(200ms);
    EXPECT_TRUE(cluster[0].serving);
}

TEST(Serving, NoneWithdrawsWhenTheControllerStops) {
    Cluster cluster(3);
    cluster.power_off(2);
    cluster.run_for(2s);
    cluster.client_stopped = true;
    for (int step = 0; step < 50; ++step) {
        cluster.run_for(100ms);
        ASSERT_TRUE(cluster[0].serving && cluster[1].serving);
    }
}

TEST(Serving, NoneWithdrawsWhenTheControllerDiesWithOneGateway) {
    Cluster cluster(3);
    cluster.power_off(2);
    cluster.client_stopped = true;
    for (int step = 0; step < 50; ++step) {
        cluster.run_for(100ms);
        ASSERT_TRUE(cluster[0].serving && cluster[1].serving);
    }
}

TEST(Replication, AGatewaysTrafficDoesNotGrowWithThePlant) {
    const auto traffic = [](std::size_t gateways) {
        Cluster cluster(gateways);
        cluster.run_with_readings(1s, 20ms);
        const GatewayCounters before = cluster[0].counters();
        cluster.run_with_readings(4s, 20ms);
        return cluster[0].counters().wire_messages_sent - before.wire_messages_sent;
    };
    EXPECT_LE(traffic(60), traffic(6) * 102 / 100);
}

TEST(Replication, ReadingsShareBatchesUnderLoad) {
    Cluster cluster(3);
    cluster.run_with_readings(1s, 250us);
    cluster.run_for(10ms);
    EXPECT_EQ(cluster[0].counters().acknowledged, 4000);
    EXPECT_LT(cluster[0].counters().batches, 510);
    EXPECT_LT(cluster.longest_delay(), 5ms);
}

TEST(Replication, OneSyncServesTheBatchesOfThreeBusyGateways) {
    Cluster cluster(3);
    for (const std::size_t gateway : {0, 1, 2}) cluster[gateway].sync_time = 100us;
    const auto hear_in_turn = [&](std::size_t readings) {
        for (std::size_t count = 0; count < readings; ++count) {
            cluster.hear(count % 3);
            cluster.run_for(500us);
        }
    };
    hear_in_turn(2000);
    const std::uint64_t syncs = cluster[0].counters().syncs;
    hear_in_turn(2000);
    EXPECT_LT(cluster[0].counters().syncs - syncs, 550);
    cluster.run_for(1s);
    EXPECT_EQ(cluster[0].counters().acknowledged, cluster[0].counters().arrivals);
    EXPECT_EQ(cluster.under_replicated(), 0);
    EXPECT_LT(cluster.longest_delay(), 4ms);
}

TEST(Replication, TheMeshIsToldWhatTheDisksTake) {
    Cluster cluster(3);
    cluster[0].sync_time = 25ms;
    cluster.run_with_readings(2s, 3ms);
    EXPECT_LT(cluster[0].wired_time.value().mean, 5ms);
    cluster[1].sync_time = 25ms;
    cluster.run_with_readings(2s, 3ms);
    const WiredTime slow = cluster[0].wired_time.value();
    EXPECT_GT(slow.mean, 25ms);
    EXPECT_LT(slow.mean, 50ms);
    EXPECT_GT(slow.mean + 4 * slow.deviation, cluster.longest_delay());
    cluster.run_for(6s);
    EXPECT_FALSE(cluster[0].wired_time);
}

TEST(Replication, TheFirstReadingAfterALullIsNotMeasuredWithAStallBeforeIt) {
    Cluster cluster(2);
    const Duration usual = std::exchange(cluster[0].sync_time, 60ms);
    cluster.run_with_readings(2s, 3ms);
    EXPECT_GT(cluster[0].wired_time.value().mean, 50ms);
    cluster[0].sync_time = usual;
    cluster.run_for(6s);
    cluster.run_with_readings(1s, 1s);
    EXPECT_LT(cluster[0].wired_time.value().mean, 5ms);
    EXPECT_LT(cluster[0].wired_time.value().deviation, 5ms);
}

}  // namespace
}  // namespace punctual::testing
