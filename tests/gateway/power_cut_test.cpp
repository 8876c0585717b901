#include "gateway/lost_disks.hpp"
#include "support/known_issue.hpp"

namespace punctual::testing {
namespace {

TEST(PowerCut, OfTwoGatewaysLeavesHistoryWhole) {
    Cluster cluster(3);
    cluster.run_with_readings(5s, 10ms);
    cluster.run_for(1s);
    for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
    cluster.run_for(5s);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(60s);
    const Answer answer = ask_all(cluster);
    ASSERT_EQ(answer.serials.size(), cluster.heard.size());
    EXPECT_TRUE(answer.whole);
}

// The surviving bytes are those of a plant that was off.
TEST(RolledBackTogether, KnownIssueWithNoClientsFolderLeftLackRowsWithNoWarning) {
    Cluster cluster(2);
    cluster.run_with_readings(5s, 10ms);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    const std::array backups{back_up(cluster, 0), back_up(cluster, 1)};
    cluster.run_with_readings(5s, 10ms);
    for (const std::size_t gateway : {0, 1}) restore(cluster, gateway, backups.at(gateway));
    cluster.known_lives.clear();
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(5s);
    const Answer answer = ask_all(cluster);
    ASSERT_LT(answer.serials.size(), cluster.handovers.size());
    expect_known_issue(answer.whole, {.right = false, .at_worst = true});
}

TEST(PowerCut, OfTwoGatewaysPutsNoEarlierCommandInDoubt) {
    Cluster cluster(3);
    const UtcTime at = cluster.utc();
    const wire::HistoryRequest request{1, valve, wire::RowKind::command, at - 1s, at + 1s, 0, 10};
    cluster.send(0, wire::Notes{1, {{valve, wire::RowKind::command, 1, at}}});
    cluster.run_with_readings(10min, 1s);
    ASSERT_EQ(cluster.ask(0, request).loss, "");
    for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
    cluster.run_for(5s);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(60s);
    const wire::HistoryReply reply = cluster.ask(0, request);
    ASSERT_EQ(reply.rows.size(), 1);
    EXPECT_EQ(reply.loss + reply.gap, "");
}

}  // namespace
}  // namespace punctual::testing
