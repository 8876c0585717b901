#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

/// Three gateways, of which the first two come back from backups while the third is off.
class RestoredPair : public ::testing::Test {
protected:
    void restore_after_revoking(const std::string& name, wire::Folder folder = wire::Folder::copied) {
        const std::array backups{cluster[0].disk, cluster[1].disk};
        cluster.act(2, [&](WiredSide& side, Instant now) { side.revoke(now, {name}); });
        cluster.run_for(1s);
        for (const std::size_t gateway : {0, 1, 2}) cluster.power_off(gateway);
        cluster.received.clear();
        for (const std::size_t gateway : {0, 1}) {
            cluster[gateway].disk = backups.at(gateway);
            cluster[gateway].folder = folder;
            cluster.start(gateway);
        }
        cluster.run_for(2s);
    }

    void command() {
        cluster.send(0, wire::Command{valve, 1, {0, 0, 0, 0, 0}, cluster[0].now() + 1s});
        cluster.run_for(100ms);
    }

    Cluster cluster{3};
};

TEST_F(RestoredPair, ServesNobodyAndSaysWhy) {
    restore_after_revoking("controller");
    command();
    EXPECT_THAT(cluster[0].commands, IsEmpty());
    EXPECT_THAT(cluster.received, IsEmpty());
    EXPECT_THAT(cluster.pulses[0].trouble, HasSubstr("named the revoked"));
    cluster.start(2);
    cluster.run_for(500ms);
    EXPECT_THAT(cluster.received, IsEmpty());
    EXPECT_THAT(cluster.pulses[0].trouble, HasSubstr("has been revoked"));
}

TEST_F(RestoredPair, AnswersAWaitingClientOnceTheThirdHasSpoken) {
    restore_after_revoking("another");
    cluster[2].folder = wire::Folder::fresh;
    cluster.start(2);
    cluster.run_for(500ms);
    command();
    EXPECT_THAT(cluster[0].commands, Not(IsEmpty()));
    EXPECT_TRUE(cluster[0].counters().serving);
}

// So does a backup of 0.1.0, and a gateway that was off during the revocation.
TEST_F(RestoredPair, KnownIssueObeysNoRevokedClientThoughASnapshotLooksLikeItsOwnFolder) {
    restore_after_revoking("controller", wire::Folder::own);
    command();
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(cluster[0].commands, IsEmpty()), "");
}

TEST(MissedRevocation, KnownIssueAGatewayThatWasOffObeysTheClientUntilItReachesOneThatKnows) {
    Cluster cluster(4);
    const auto obeys = [&](Serial serial) {
        cluster.send(0, wire::Command{valve, serial, {0, 0, 0, 0, 0}, cluster[0].now() + 1s});
        cluster.run_for(100ms);
        return std::ranges::count(cluster[0].commands, serial) > 0;
    };
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    cluster.act(2, [&](WiredSide& side, Instant now) { side.revoke(now, {"controller"}); });
    cluster.run_for(1s);
    for (const std::size_t gateway : {2, 3}) cluster.stop(gateway);
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(2s);
    const bool obeyed = obeys(1);
    cluster.start(2);
    cluster.run_for(2s);
    ASSERT_FALSE(obeys(2));
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(obeyed), "obeyed");
}

TEST(NewFolders, ServeInPairsButNotAloneOrBesideACopy) {
    for (const wire::Folder other : {wire::Folder::fresh, wire::Folder::copied}) {
        Cluster cluster(3);
        for (const std::size_t gateway : {0, 1, 2}) cluster.power_off(gateway);
        cluster.received.clear();
        cluster[0].folder = wire::Folder::fresh;
        cluster.start(0);
        cluster.run_for(1s);
        EXPECT_THAT(cluster.received, IsEmpty());
        cluster[1].folder = other;
        cluster.start(1);
        cluster.run_for(2s);
        EXPECT_EQ(cluster.pulses[0].ready, other == wire::Folder::fresh);
    }
}

}  // namespace
}  // namespace punctual::testing
