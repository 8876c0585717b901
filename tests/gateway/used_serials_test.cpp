#include <gmock/gmock.h>

#include "gateway/cluster.hpp"
#include "support/known_issue.hpp"

// A transmitter that is replaced, or put back from a backup, without its boot counter.
namespace punctual::testing {
namespace {

using ::testing::ElementsAre;

void hear(Cluster& cluster, Serial serial, std::uint8_t value) {
    cluster.act(0, [&](WiredSide& side, Instant now) {
        side.on_arrival(now, {sensor, serial, {0, 0, 0, value}, now});
    });
    cluster.run_for(2s);
}

void report(Cluster& cluster, BootReport boot) {
    cluster.act(0, [&](WiredSide& side, Instant now) {
        side.on_proof(now, {.flow = sensor, .sent_after = now, .boot = boot});
    });
    cluster.run_for(1s);
}

std::vector<int> values_in(const wire::HistoryReply& history) {
    std::vector<int> values;
    for (const wire::HistoryRow& row : history.rows) values.push_back(row.payload.back());
    return values;
}

TEST(UsedSerials, ThatCameBeforeTheNewLifesFirstReportAreInTheHistoryOnPagesOfAnySize) {
    Cluster cluster(3);
    hear(cluster, serial_block, 1);
    hear(cluster, serial_block + 1, 7);
    hear(cluster, serial_block, 2);
    hear(cluster, serial_block + 1, 7);
    ASSERT_EQ(cluster.handovers.size(), 4);
    for (const std::uint32_t page : {1, 3, 100})
        EXPECT_THAT(values_in(cluster.history(0, sensor, page)), ElementsAre(1, 2, 7, 7));
}

TEST(UsedSerials, OfEqualReadingsAreTwoRowsNearAStepOfTheClocksOrAStart) {
    for (const Duration step : {1h, -1h, 0h}) {
        Cluster cluster(3);
        hear(cluster, serial_block, 7);
        cluster.run_with_readings(1min, 1s, other_sensor);
        for (const std::size_t gateway : {0, 1, 2}) cluster[gateway].clock_step = step;
        if (step == 0h) {
            cluster.power_off(0);
            cluster.start(0);
        }
        cluster.run_for(1s);
        hear(cluster, serial_block, 7);
        EXPECT_THAT(values_in(cluster.history(0)), ElementsAre(7, 7));
    }
}

TEST(UsedSerials, KnownIssueOfEqualReadingsAreOneRowIfAStepGivesThemOneDate) {
    Cluster cluster(3);
    cluster.run_for(10s);
    const UtcTime first = cluster.utc();
    hear(cluster, serial_block, 7);
    cluster.run_for(1min);
    for (const std::size_t gateway : {0, 1, 2}) cluster[gateway].clock_step = first - (cluster.utc() + 1s);
    cluster.run_for(1s);
    hear(cluster, serial_block, 7);
    ASSERT_EQ(cluster.handovers.size(), 2);
    expect_known_issue(values_in(cluster.history(0)), {.right = ElementsAre(7, 7), .at_worst = ElementsAre(7)});
}

TEST(UsedSerials, AreNotSeenInOneReadingThatAGatewayHearsWhichWasLongOffAndMissedTheStep) {
    Cluster cluster(3);
    cluster.power_off(2);
    cluster.run_for(1min);
    hear(cluster, serial_block, 7);
    for (const std::size_t gateway : {0, 1, 2}) cluster[gateway].clock_step = 1h;
    cluster.start(2);
    cluster.run_for(1s);
    cluster.act(2, [](WiredSide& side, Instant now) {
        side.on_arrival(now, {sensor, serial_block, {0, 0, 0, 7}, now - 3s});
    });
    cluster.run_for(1s);
    EXPECT_THAT(values_in(cluster.history(0)), ElementsAre(7));
}

TEST(UsedSerials, AreNotSeenInOneReadingThatTwoGatewaysHearAcrossAStepOfTheClocks) {
    for (const Duration step : {Duration{1h}, Duration{-2s}}) {
        Cluster cluster(3);
        const auto hear_at = [&](std::size_t gateway, Duration age) {
            cluster.act(gateway, [&](WiredSide& side, Instant now) {
                side.on_arrival(now, {sensor, serial_block, {0, 0, 0, 7}, now - age});
            });
        };
        hear_at(0, 0ms);
        cluster.run_for(10ms);
        for (std::size_t i = 0; i < 3; ++i) cluster[i].clock_step = step;
        cluster.run_for(500ms);
        hear_at(1, 510ms);
        cluster.run_for(2s);
        EXPECT_THAT(values_in(cluster.history(0)), ElementsAre(7));
    }
}

TEST(UsedSerials, AreNotSeenInOneReadingThatIsHeardAgainByAGatewayThatRestartedAcrossAStep) {
    for (const Duration running : {0ms, 500ms}) {
        Cluster cluster(3);
        cluster.run_for(5s);
        const auto hear_at_age = [&](Duration age) {
            cluster.act(0, [&](WiredSide& side, Instant now) {
                side.on_arrival(now, {sensor, serial_block, {0, 0, 0, 7}, now - age});
            });
        };
        hear_at_age(0ms);
        cluster.run_for(10ms);
        cluster.power_off(0);
        for (std::size_t i = 0; i < 3; ++i) cluster[i].clock_step = 1h;
        cluster.start(0);
        cluster.run_for(running);
        hear_at_age(10ms + running);
        cluster.run_for(2s);
        EXPECT_THAT(values_in(cluster.history(0)), ElementsAre(7));
    }
}

TEST(UsedSerials, AreNotAcknowledgedFromThatReportUntilTheCure) {
    Cluster cluster(3);
    report(cluster, {.count = 1, .life = 1});
    hear(cluster, serial_block, 1);
    report(cluster, {.count = 1, .life = 2});
    hear(cluster, serial_block, 2);
    EXPECT_EQ(cluster.handovers.size(), 1);
    hear(cluster, 66 * serial_block, 3);
    EXPECT_THAT(values_in(cluster.history(0)), ElementsAre(1, 3));
}

}  // namespace
}  // namespace punctual::testing
