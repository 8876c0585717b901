#include "punctual/gateway/serving.hpp"

#include <gtest/gtest.h>

#include "gateway/cluster.hpp"
#include "support/known_issue.hpp"

namespace punctual::testing {
namespace {

/// The cluster's client is the one in charge at some gateways, and says at the others that it is a standby.
void run_with_a_primary_at(Cluster& cluster, const std::set<std::size_t>& hearing, int beats = 30) {
    for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway)
        cluster.send(gateway, wire::Hello{hearing.contains(gateway) ? 1U : 2U, "controller", false});
    for (int beat = 0; beat < beats; ++beat) {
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

TEST(Serving, AGatewayThatHearsOnlyTheStandbyTakesBackDevicesThatHaveNowhereToGo) {
    Cluster cluster(3);
    cluster[0].only_way = true;
    run_with_a_primary_at(cluster, {1, 2});
    EXPECT_FALSE(cluster[0].serving);
    run_with_a_primary_at(cluster, {1, 2}, 5);
    EXPECT_TRUE(cluster[0].serving) << "the standby is promised its valves within 4 s";
    for (int round = 0; round < 5; ++round) {
        run_with_a_primary_at(cluster, {1, 2});
        EXPECT_TRUE(cluster[0].serving);
    }
}

TEST(Serving, NoneWithdrawsForAPrimaryThatHasNoMajority) {
    Cluster cluster(3);
    run_with_a_primary_at(cluster, {0});
    EXPECT_TRUE(cluster[0].serving && cluster[1].serving && cluster[2].serving);
}

TEST(Serving, TheRestTakeTheirDevicesBackWhenTheControllerDiesWithTwoGateways) {
    Cluster cluster(5);
    cluster[0].only_way = true;
    cluster.power_off(3);
    cluster.power_off(4);
    cluster.client_stopped = true;
    cluster.run_for(16s);
    EXPECT_TRUE(cluster[0].serving);
    EXPECT_FALSE(cluster[1].serving);
}

TEST(Serving, OfTwoControllersWithValvesDevicesGoToTheOneWithAMajority) {
    Cluster cluster(3);
    cluster.send(0, wire::Hello{2, "controller", false});
    for (int beat = 0; beat < 30; ++beat) {
        cluster.send(0, wire::Claims{"controller", {{valve}}, 2});
        cluster.send(1, wire::Claims{"controller", {{valve}}, 1});
        cluster.run_for(100ms);
    }
    EXPECT_FALSE(cluster[0].serving);
    EXPECT_TRUE(cluster[1].serving && cluster[2].serving);
}

TEST(Serving, ACellWithNoOtherWayIsSoonTakenBackIfTheControllerDiesWithAMinorityOfTheGateways) {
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
    EXPECT_TRUE(cluster[0].serving);
    EXPECT_LE(away, 5s);
}

// Gateway 0 hears controller 1, gateway 2 hears controller 2, and gateway 1 hears both.
TEST(Serving, KnownIssueAGatewayThatHearsOneOfTwoControllersWithValvesAndAMajorityKeepsItsDevices) {
    Cluster cluster(3);
    GatewayCounters counters;
    Outlet<wire::ToPeer> outlet(cluster[0], counters);
    Ring ring(Address{0}, outlet);
    ring.set_directory(cluster.directory);
    Serving serving;
    bool serves = false;
    for (Instant now; now < Instant{3s}; now += 100ms) {
        ring.on_pong(now, ring.others().at(0).address, {.ping_sent_at = now, .controllers = {{1, true}, {2, true}}});
        ring.on_pong(now, ring.others().at(1).address, {.ping_sent_at = now, .controllers = {{2, true}}});
        serves = serving.update(now, true, {{1, true}}, ring, cluster[0]);
    }
    expect_known_issue(serves, {.right = false, .at_worst = true});
}

}  // namespace
}  // namespace punctual::testing
