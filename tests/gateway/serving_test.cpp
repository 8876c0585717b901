#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

/// The cluster's client is the one in charge at some gateways, and says at the others that it is a standby.
void run_with_a_primary_at(Cluster& cluster, const std::set<std::size_t>& hearing) {
    for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway)
        cluster.send(gateway, wire::Hello{hearing.contains(gateway) ? 1U : 2U, "controller", false});
    for (int beat = 0; beat < 30; ++beat) {
        // Not every gateway that hears a controller gets its claims.
        if (!hearing.empty()) cluster.send(*hearing.begin(), wire::Claims{"controller", {{valve}}, 1});
        cluster.run_for(100ms);
    }
}

TEST(Serving, AGatewayThatHearsOnlyTheStandbyWithdraws) {
    Cluster cluster(3);
    run_with_a_primary_at(cluster, {1, 2});
    EXPECT_FALSE(cluster[0].serving);
    EXPECT_TRUE(cluster[1].serving && cluster[2].serving);
    run_with_a_primary_at(cluster, {});
    EXPECT_TRUE(cluster[0].serving && cluster[1].serving && cluster[2].serving);
}

TEST(Serving, KnownIssueAControllerThatDiesWithTwoGatewaysIsTakenForAPartition) {
    Cluster cluster(5);
    cluster.power_off(3);
    cluster.power_off(4);
    cluster.client_stopped = true;
    cluster.run_for(5s);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster[0].serving), "serving");
}

TEST(Serving, KnownIssueAGatewayThatHearsOnlyOneOfTwoControllersWithValvesKeepsItsDevices) {
    Cluster cluster(3);
    cluster.send(0, wire::Hello{2, "controller", false});
    for (int beat = 0; beat < 30; ++beat) {
        cluster.send(0, wire::Claims{"controller", {{valve}}, 2});
        cluster.send(1, wire::Claims{"controller", {{valve}}, 1});
        cluster.run_for(100ms);
    }
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster[0].serving && cluster[1].serving), "serving");
}

}  // namespace
}  // namespace punctual::testing
