// Open bugs of history.
#include "gateway/lost_disks.hpp"
#include "support/known_issue.hpp"

namespace punctual::testing {
namespace {

void expect_a_needless_loss(Cluster& cluster) {
    ASSERT_EQ(ask_all(cluster).serials.size(), cluster.heard.size());
    expect_known_issue(cluster[0].counters().possible_losses, {.right = 0, .at_worst = 1});
}

TEST(Stores, KnownIssueALossStaysOnRecordAfterUnreadableRowsHaveHealed) {
    Cluster cluster(2);
    cluster.run_with_readings(2s, 10ms);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    cluster[1].disk = {};
    auto entries = std::exchange(cluster[0].disk.entries, {});
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster[0].disk.entries.merge(entries);
    cluster.run_for(15s);
    expect_a_needless_loss(cluster);
}

TEST(Stores, KnownIssueALossStaysOnRecordAfterADiskHasComeBackAsACopy) {
    Cluster cluster(3);
    cluster.run_with_readings(2s, 10ms);
    cluster.stop(0);
    const Backup backup{cluster[0].disk, cluster[0].boots};
    for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway, Provisioned::later);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(10s);
    restore(cluster, 0, backup);
    cluster[0].folder = wire::Folder::copied;
    cluster.start(0);
    cluster.run_for(10s);
    expect_a_needless_loss(cluster);
}

TEST(UsedSerials, KnownIssueOfEqualReadingsAreOneRowNearAStepOfTheClocks) {
    Cluster cluster(3);
    for (const Duration step : {0h, 1h}) {
        cluster.run_for(1min);
        for (const std::size_t gateway : {0, 1, 2}) cluster[gateway].clock_step = step;
        cluster.run_for(1s);
        cluster.act(0, [](WiredSide& side, Instant now) {
            side.on_arrival(now, {sensor, serial_block, {0, 0, 0, 7}, now});
        });
    }
    cluster.run_for(1s);
    ASSERT_EQ(cluster.handovers.size(), 2);
    expect_known_issue(cluster.history(0).rows.size(), {.right = 2, .at_worst = 1});
}

}  // namespace
}  // namespace punctual::testing
