#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing::boot_keeper_test {
namespace {

using ::testing::HasSubstr;

/// Stops a gateway, and starts it with this boot count and disk.
void start_from(Cluster& cluster, std::size_t gateway, std::uint64_t boots, const DiskImage& disk = {}) {
    cluster.power_off(gateway);
    cluster[gateway].boots = boots;
    cluster[gateway].disk = disk;
    cluster.start(gateway);
}

void restart(Cluster& cluster, std::size_t gateway) {
    start_from(cluster, gateway, cluster[gateway].boots, DiskImage(cluster[gateway].disk));
    cluster.run_for(1500ms);
}

TEST(BootCounts, AnOrdinaryRestartKeepsItsOwnAndWaitsOnlyForTheAnswers) {
    Cluster cluster(3);
    start_from(cluster, 0, 1, DiskImage(cluster[0].disk));
    EXPECT_FALSE(cluster[0].epoch);
    cluster.run_for(5ms);
    EXPECT_EQ(cluster[0].epoch, 2);
}

TEST(BootCounts, AFolderOfAnyAgeGoesOnAboveAllThatItsGatewayHasUsed) {
    for (const std::uint64_t backup : {0, 1, 3, 499}) {
        Cluster cluster(3);
        for (int i = 0; i < 3; ++i) restart(cluster, 0);
        cluster[0].boots = 500;  // Its frame counter has run through these blocks.
        cluster.run_for(200ms);
        start_from(cluster, 0, backup);
        cluster.run_for(1s);
        EXPECT_GT(cluster[0].epoch, 500);
        EXPECT_TRUE(cluster[0].serving);
    }
}

TEST(BootCounts, AGatewayThatReachesNobodyKeepsOffTheAirAndSaysSo) {
    Cluster cluster(3);
    cluster.partition({0});
    start_from(cluster, 0, 0);
    cluster.run_for(60s);
    EXPECT_FALSE(cluster[0].epoch);
    EXPECT_FALSE(cluster[0].counters().serving);
    EXPECT_THAT(cluster[0].counters().trouble, HasSubstr("reaches no other gateway"));
    cluster.partition({});
    cluster.run_for(1s);
    EXPECT_GT(cluster[0].epoch, 1);
}

TEST(BootCounts, OneWitnessIsEnoughAfterASecondAndItRemembersAcrossABlackout) {
    Cluster cluster(3);
    for (const std::size_t gateway : {0, 2}) cluster.power_off(gateway);
    restart(cluster, 1);
    start_from(cluster, 0, 0);
    cluster.run_for(800ms);
    EXPECT_FALSE(cluster[0].epoch);
    EXPECT_FALSE(cluster.pulses[0].ready);
    EXPECT_THAT(cluster[0].counters().trouble, HasSubstr("boot counter"));
    cluster.run_for(500ms);
    EXPECT_GT(cluster[0].epoch, 1);
    EXPECT_TRUE(cluster[0].serving);
}

TEST(BootCounts, APeerThatComesLateWithAHigherOneStillMovesTheGatewayOn) {
    Cluster cluster(3);
    cluster.power_off(2);
    cluster[0].boots = 500;
    cluster.run_for(200ms);
    cluster.power_off(1);
    start_from(cluster, 0, 0);
    cluster.start(2);
    cluster.run_for(2s);
    ASSERT_LT(cluster[0].epoch.value(), 500);
    cluster.start(1);
    cluster.run_for(5ms);
    EXPECT_GT(cluster[0].epoch, 500);
}

TEST(BootCounts, TwoReplacedAtOnceLearnFromTheThird) {
    Cluster cluster(3);
    for (const std::size_t gateway : {0, 1}) cluster[gateway].boots = 500;
    cluster.run_for(200ms);
    cluster.power_off(1);
    for (const std::size_t gateway : {0, 1}) start_from(cluster, gateway, 0);
    cluster.run_for(1s);
    for (const std::size_t gateway : {0, 1}) EXPECT_GT(cluster[gateway].epoch, 500);
}

TEST(BootCounts, AnyGatewayNamesADeviceThatHasGoneBackButNotForAReportThatWasOvertaken) {
    Cluster cluster(3);
    const auto told = [&](std::size_t gateway, BootReport boot, Duration age = {}) {
        cluster.act(gateway, [&](WiredSide& side, Instant now) {
            side.on_proof(now, {.flow = sensor, .sent_after = now - age, .boot = boot});
        });
        cluster.run_for(300ms);
        return cluster.proofs.back().boot;
    };
    EXPECT_FALSE(told(0, {8, 1}).value().safe_count);
    EXPECT_FALSE(told(0, {9, 2}).value().safe_count);
    EXPECT_FALSE(told(1, {8, 1}, 1s));
    restart(cluster, 2);
    EXPECT_FALSE(told(2, {9, 2}).value().safe_count);
    EXPECT_GT(told(2, {9, 3}).value().safe_count, 9);
}

TEST(DeputysCounts, AreNotUsedAgainByTheNextStart) {
    Cluster cluster(3);
    const std::uint64_t stored = cluster[0].boots;
    cluster.act(0, [](WiredSide& side, Instant now) { side.close_disk(now); });
    cluster[0].boots = stored + 5;
    cluster.run_for(2 * beat_period);
    cluster.power_off(0);
    cluster[0].boots = stored;
    cluster.start(0);
    cluster.run_for(2s);
    EXPECT_GT(cluster[0].epoch, stored + 5);
}

}  // namespace
}  // namespace punctual::testing::boot_keeper_test
