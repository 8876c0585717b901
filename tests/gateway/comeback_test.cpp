// Losses that are taken back, since a disk turns out to have the rows.
#include "gateway/lost_disks.hpp"

namespace punctual::testing {
namespace {

struct UnreadableRows : ::testing::Test {
    UnreadableRows() { cluster.run_with_readings(2s, 10ms); }
    void start_beside_a_new_disk() {
        for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
        cluster[1].disk = {};
        entries = std::exchange(cluster[0].disk.entries, {});
        for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    }
    void heal() {
        cluster[0].disk.entries.merge(entries);
        cluster.run_for(15s);
    }

    Cluster cluster{2};
    std::map<LogPosition, Buffer> entries;
};

TEST_F(UnreadableRows, AreNoLossOnceTheyHaveHealed) {
    start_beside_a_new_disk();
    heal();
    EXPECT_EQ(ask_all(cluster).serials.size(), cluster.heard.size());
    EXPECT_EQ(cluster[0].counters().possible_losses, 0);
}

TEST_F(UnreadableRows, AreALossUntilThenEvenAcrossARestart) {
    start_beside_a_new_disk();
    cluster.run_for(15s);
    back_up(cluster, 0);
    EXPECT_FALSE(called_whole(cluster));
    heal();
    EXPECT_TRUE(called_whole(cluster));
    EXPECT_EQ(cluster.under_replicated(), 0);
}

TEST_F(UnreadableRows, ThatHealDoNotHideThatTheirDiskHadGoneBack) {
    const Backup backup = back_up(cluster, 0);
    cluster.run_with_readings(2s, 10ms);
    restore(cluster, 0, backup);
    start_beside_a_new_disk();
    heal();
    EXPECT_FALSE(called_whole(cluster));
}

/// GW-0 and GW-1 get new machines together, and GW-0 is then restored from a copy.
struct ReturningCopy : ::testing::Test {
    ReturningCopy() {
        cluster.run_with_readings(6s, 10ms);
        backup = back_up(cluster, 0);
    }
    void lose_both_and_restore() {
        for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway, Provisioned::later);
        cluster.stop(2);
        cluster.known_lives.clear();
        for (const std::size_t gateway : {0, 1, 2}) cluster.start(gateway);
        cluster.run_for(10s);
        ASSERT_NE(loss_told_by(cluster, 2, began), "");
        restore(cluster, 0, backup);
        cluster[0].folder = wire::Folder::copied;
        cluster.start(0);
        cluster.run_for(10s);
    }

    Cluster cluster{3};
    UtcTime began = cluster.utc();
    Backup backup;
};

TEST_F(ReturningCopy, TakesTheLossBackForItsOwnTime) {
    lose_both_and_restore();
    EXPECT_EQ(ask_all(cluster).serials.size(), cluster.heard.size());
    EXPECT_EQ(loss_told_by(cluster, 2, began), "");
}

TEST_F(ReturningCopy, LeavesItForTheTimeInWhichItsOriginalMayHaveRunOn) {
    cluster.stop(2);
    const UtcTime later = cluster.utc();
    cluster.run_with_readings(2s, 10ms);
    lose_both_and_restore();
    ASSERT_LT(ask_all(cluster).serials.size(), cluster.handovers.size());
    EXPECT_NE(loss_told_by(cluster, 2, later), "");
}

/// A backup lacks GW-0's store. The parameter is the gateway that restarts before GW-2 has started.
struct RestartInARestore : ::testing::TestWithParam<std::size_t> {};

TEST_P(RestartInARestore, BringsNoLossOfThePast) {
    Cluster cluster{3};
    const UtcTime began = cluster.utc();
    cluster.run_with_readings(10s, 10ms);
    for (const std::size_t gateway : {0, 1, 2}) {
        cluster.stop(gateway);
        cluster[gateway].folder = wire::Folder::copied;
    }
    cluster[0].disk = {};
    cluster.known_lives.clear();
    const auto start = [&](std::size_t gateway) {
        cluster.start(gateway);
        cluster.run_for(5s);
    };
    start(0);
    start(1);
    cluster.stop(GetParam());
    start(GetParam());
    const UtcTime half_restored = cluster.utc();
    start(2);
    cluster.run_for(20s);
    EXPECT_EQ(ask_all(cluster).serials.size(), cluster.heard.size());
    EXPECT_EQ(loss_told_by(cluster, 2, began), "");
    EXPECT_NE(loss_told_by(cluster, 2, half_restored - 7s), "") << "the originals may have run on";
}

INSTANTIATE_TEST_SUITE_P(Of, RestartInARestore, ::testing::Values(0, 1));

}  // namespace
}  // namespace punctual::testing
