#include <gtest/gtest-spi.h>

#include "gateway/lost_disks.hpp"

namespace punctual::testing {
namespace {

TEST(PowerCut, KnownIssueOfTwoGatewaysLeavesAWholeHistoryInDoubt) {
    Cluster cluster(3);
    cluster.run_with_readings(5s, 10ms);
    cluster.run_for(1s);
    for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
    cluster.run_for(5s);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(60s);
    const Answer answer = ask_all(cluster);
    ASSERT_EQ(answer.serials.size(), cluster.heard.size());
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answer.whole), "whole");
}

}  // namespace
}  // namespace punctual::testing
