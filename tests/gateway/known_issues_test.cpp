// Open bugs of the gateways. The last check of each test is expected to fail.

#include "gateway/lost_disks.hpp"
#include "support/known_issue.hpp"

namespace punctual::testing {
namespace {

TEST(Serving, KnownIssueACellWithNoOtherWayWaitsOverTenSecondsIfTheControllerDiesWithTwoGateways) {
    Cluster cluster(5);
    cluster[0].only_way = true;
    ASSERT_TRUE(cluster[0].serving);
    for (const std::size_t gateway : {3, 4}) cluster.power_off(gateway);
    cluster.client_stopped = true;
    Duration away{};
    for (int step = 0; step < 200; ++step) {
        cluster.run_for(100ms);
        if (!cluster[0].serving) away += 100ms;
    }
    ASSERT_TRUE(cluster[0].serving);
    expect_known_issue(away, {.right = ::testing::Le(10s), .at_worst = ::testing::Le(16s)});
}

}  // namespace
}  // namespace punctual::testing
