#include <gtest/gtest.h>

#include "gateway/cluster.hpp"
#include "punctual/gateway/grant_book.hpp"

namespace punctual::testing {
namespace {

TEST(Grants, AControllersReachTheMeshAndAReadersDoNot) {
    const Grant refusal{sensor, FlowState::refused, true};
    for (const bool may_command : {true, false}) {
        Cluster cluster(3, {}, {std::nullopt, "client", true, {may_command}});
        cluster.send(0, wire::Grants{{refusal}});
        cluster.run_for(1ms);
        EXPECT_EQ(cluster[0].grants[sensor] == refusal, may_command);
    }
}

TEST(Grants, OfAControllerThatIsFrozenAreSetAsideUntilItGoesOn) {
    Cluster cluster(3);
    const Grant promise{sensor, FlowState::admitted};
    cluster.send(0, wire::Grants{{promise}});
    cluster.client_stopped = true;
    cluster.run_for(2s);
    EXPECT_EQ(cluster[0].grants[sensor], promise);
    cluster.run_for(10s);
    EXPECT_EQ(cluster[0].grants[sensor], Grant{sensor});
    cluster.client_stopped = false;
    cluster.run_for(1s);
    EXPECT_EQ(cluster[0].grants[sensor], promise);
}

TEST(Grants, TheBestWordOfTheControllersThatAreThereStands) {
    Cluster cluster(2);
    GrantBook book(cluster[0]);
    const Grant promise{sensor, FlowState::admitted};
    const Grant mark{sensor, FlowState::degraded, true};
    book.take(LinkId{1}, {promise});
    book.take(LinkId{2}, {mark});
    EXPECT_EQ(cluster[0].grants[sensor], promise);
    book.on_link_down(LinkId{1});
    EXPECT_EQ(cluster[0].grants[sensor], mark);
    book.on_link_down(LinkId{2});
    EXPECT_EQ(cluster[0].grants[sensor], Grant{sensor});
}

}  // namespace
}  // namespace punctual::testing
