// Every gateway's time of day is wrong for a while, and is then put right.
#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing::wrong_clock_test {
namespace {

using ::testing::HasSubstr;

constexpr Duration month = std::chrono::days{30};

void reboot_with_clocks(Cluster& cluster, Duration step, wire::Folder folder = wire::Folder::own) {
    cluster.run_for(10ms);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster.power_off(gateway);
    cluster.run_for(10s);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        cluster[gateway].clock_step = step;
        cluster[gateway].folder = folder;
    }
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        cluster.start(gateway);
        cluster[gateway].folder = wire::Folder::own;
    }
    cluster.run_for(1s);
}

wire::HistoryReply since(Cluster& cluster, UtcTime from, std::size_t gateway = 0) {
    return cluster.ask(gateway, {1, sensor, wire::RowKind::arrival, from, cluster.utc() + 12 * month, 0, 10});
}

void expect_the_present_whole(Cluster& cluster) {
    const UtcTime from = cluster.utc();
    cluster.run_with_readings(1s, 100ms);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        if (!cluster[gateway].side) continue;
        const wire::HistoryReply reply = since(cluster, from, gateway);
        EXPECT_EQ(reply.loss + reply.gap, "");
    }
}

/// The parameter is how many boots had their clocks ahead.
class ClocksAhead : public ::testing::TestWithParam<int> {
protected:
    void run_ahead(Cluster& cluster, Duration each) {
        for (int boot = 0; boot < GetParam(); ++boot) {
            reboot_with_clocks(cluster, month);
            cluster.run_with_readings(each, 3ms);
        }
        reboot_with_clocks(cluster, 0s);
    }
};
INSTANTIATE_TEST_SUITE_P(WrongClocks, ClocksAhead, ::testing::Values(1, 2));

TEST_P(ClocksAhead, SpoilNoLaterQueryOfThePresentAndWipeNothing) {
    Cluster cluster(3);
    cluster.run_with_readings(20s, 3ms);
    const UtcTime before = cluster.utc();
    run_ahead(cluster, 10s);
    expect_the_present_whole(cluster);
    EXPECT_EQ(since(cluster, before).loss, "");
    EXPECT_EQ(cluster.on_disk(0).size(), cluster.heard.size());

    // A later restore of every folder is reported like any other, and a restart of one gateway changes nothing.
    cluster.run_for(1min);
    const UtcTime cut = cluster.utc();
    EXPECT_EQ(since(cluster, cut).loss, "");
    reboot_with_clocks(cluster, 0s, wire::Folder::copied);
    EXPECT_THAT(since(cluster, cut).loss, HasSubstr("may have been only on"));
    const UtcTime after = cluster.utc();
    cluster.run_for(1min);
    cluster.power_off(2);
    cluster.power_off(0);
    cluster.start(0);
    cluster.run_for(1s);
    EXPECT_EQ(since(cluster, after).loss, "");
    expect_the_present_whole(cluster);
}

TEST_P(ClocksAhead, LeaveAFullLogToThePresent) {
    Cluster cluster(3, {.retention = {.bytes = 1 << 20}});
    run_ahead(cluster, 1min);
    const Serial first = cluster.heard.size();
    cluster.run_with_readings(15s, 3ms);
    expect_the_present_whole(cluster);
    const std::set<Serial> kept = cluster.on_disk(0);
    EXPECT_EQ(std::distance(kept.lower_bound(first), kept.end()), cluster.heard.size() - first);
    EXPECT_THAT(cluster.history(0).loss, ::testing::Not(""));
}

TEST(WrongClocks, ABootInThePastForgetsNoLossAndNoTrim) {
    Cluster cluster(3, {.retention = {.bytes = 1 << 20}});
    const UtcTime trimmed = cluster.utc() + 1s;
    cluster.run_with_readings(1min, 3ms);
    const UtcTime lost = cluster.utc() + 5s;
    reboot_with_clocks(cluster, 0s, wire::Folder::copied);
    reboot_with_clocks(cluster, -12 * month);
    cluster.run_with_readings(5s, 100ms);
    const auto loss_at = [&](UtcTime at) {
        return cluster.ask(0, {1, sensor, wire::RowKind::arrival, at, at + 1s, 0, 10}).loss;
    };
    EXPECT_NE(loss_at(trimmed), "");
    EXPECT_NE(loss_at(lost), "");
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster[gateway].clock_step = 0s;
    cluster.run_for(2s);
    EXPECT_NE(loss_at(trimmed), "");
    EXPECT_NE(loss_at(lost), "");
    expect_the_present_whole(cluster);
}

void step_clocks(Cluster& cluster, Duration step) {
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster[gateway].clock_step = step;
    cluster.run_for(2s);
}

void replace_disk(Cluster& cluster, std::size_t gateway) {
    cluster.power_off(gateway);
    cluster[gateway].disk = {};
    cluster.start(gateway);
    cluster.run_for(5s);
}

TEST(WrongClocks, ThatAreSetRightWipeNoRowAndStopNoRepair) {
    Cluster cluster(3);
    cluster.run_with_readings(15s, 3ms);
    reboot_with_clocks(cluster, -month);
    cluster.run_with_readings(30s, 3ms);
    step_clocks(cluster, 0s);
    EXPECT_EQ(cluster.on_disk(0).size(), cluster.heard.size());
    replace_disk(cluster, 1);
    EXPECT_EQ(cluster.on_disk(1).size(), cluster.heard.size());
    EXPECT_EQ(cluster.history(1).gap, "");
}

TEST(WrongClocks, ThatLeapAheadStopNoRepair) {
    Cluster cluster(3);
    cluster.run_with_readings(15s, 3ms);
    step_clocks(cluster, month);
    replace_disk(cluster, 1);
    EXPECT_EQ(cluster.on_disk(1).size(), cluster.heard.size());
}

/// The parameter is the leap, in minutes.
class LeapBeforeNewDisks : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(WrongClocks, LeapBeforeNewDisks, ::testing::Values(3, 7, 50'000));

TEST_P(LeapBeforeNewDisks, ShortensNoRowsLife) {
    Cluster cluster(3, {.retention = {.age = 5min}});
    const Instant began = cluster.now();
    cluster.run_with_readings(15s, 3ms);
    step_clocks(cluster, GetParam() * 1min);
    cluster.run_with_readings(1min, 30ms);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) replace_disk(cluster, gateway);
    cluster.run_for(began + 4min + 50s - cluster.now());
    for (std::size_t gateway = 0; gateway < 3; ++gateway)
        EXPECT_EQ(cluster.on_disk(gateway).size(), cluster.heard.size());
    cluster.run_for(2min);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) EXPECT_FALSE(cluster.on_disk(gateway).contains(0));
}

TEST(WrongClocks, LeaveAFullLogToTheRowsThatWereWrittenLast) {
    Cluster cluster(3, {.retention = {.bytes = 2 << 20}});
    cluster.run_with_readings(1min, 3ms);
    reboot_with_clocks(cluster, -month);
    const Serial first = cluster.heard.size();
    cluster.run_with_readings(15s, 3ms);
    step_clocks(cluster, 0s);
    cluster.run_with_readings(15s, 3ms);
    const std::set<Serial> kept = cluster.on_disk(0);
    ASSERT_FALSE(kept.contains(0));
    EXPECT_EQ(std::distance(kept.lower_bound(first), kept.end()), cluster.heard.size() - first);
}

TEST(WrongClocks, KeepARowForItsRetentionAndNoLonger) {
    Cluster cluster(3, {.retention = {.age = 5min}});
    cluster.run_with_readings(15s, 3ms);
    step_clocks(cluster, -month);
    cluster.run_with_readings(15s, 3ms);
    const Serial misdated = cluster.hear(0);
    cluster.run_with_readings(15s, 3ms);
    step_clocks(cluster, 0s);
    cluster.run_for(4min);
    EXPECT_TRUE(cluster.on_disk(0).contains(misdated));
    cluster.run_for(1min);
    EXPECT_FALSE(cluster.on_disk(0).contains(misdated));
}

/// Gateways 0 and 1 lose the only copies of some rows, and their new machines start with clocks that are behind.
class SlowNewMachines : public ::testing::Test {
protected:
    void lose_rows(Duration behind) {
        cluster.run_with_readings(1s, 100ms);
        cluster.stop(2);
        cluster.run_for(1min);
        lost_at = cluster.utc();
        cluster.run_with_readings(1s, 100ms);
        for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
        for (const std::size_t gateway : {0, 1}) cluster[gateway].disk = {};
        for (const std::size_t gateway : {0, 1}) reboot(gateway, -behind);
    }
    void reboot(std::size_t gateway, Duration step = 0s) {
        cluster.stop(gateway);
        cluster[gateway].clock_step = step;
        cluster.start(gateway);
        cluster.run_for(5s);
    }
    void TearDown() override {
        EXPECT_NE(since(cluster, lost_at).loss, "");
        expect_the_present_whole(cluster);
    }

    Cluster cluster{3};
    UtcTime lost_at;
};

TEST_F(SlowNewMachines, HideNoLossIfTheyAreSetRightInTurn) {
    lose_rows(30s);
    for (const std::size_t gateway : {2, 0, 1}) reboot(gateway);
}

TEST_F(SlowNewMachines, HideNoLossIfTheyAreSetRightBeforeTheThirdIsBack) {
    lose_rows(24h);
    for (const std::size_t gateway : {0, 1, 2}) reboot(gateway);
}

TEST_F(SlowNewMachines, HideNoLossIfTheyAreSetRightWhileAllAreOff) {
    lose_rows(24h);
    reboot(2, -24h);
    reboot_with_clocks(cluster, 0s);
}

TEST(WrongClocks, ThatLeapAheadShortenNoRowsLife) {
    Cluster cluster(3, {.retention = {.age = 5min}});
    cluster.run_with_readings(15s, 3ms);
    step_clocks(cluster, month);
    cluster.run_for(4min);
    EXPECT_TRUE(cluster.on_disk(0).contains(0));
    cluster.run_for(1min);
    EXPECT_FALSE(cluster.on_disk(0).contains(0));
}

}  // namespace
}  // namespace punctual::testing::wrong_clock_test
