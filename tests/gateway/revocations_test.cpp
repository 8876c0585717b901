#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing::revocations_test {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr const char* no_quorum = "to know which clients are revoked";
const Peer commander{std::nullopt, "controller", true, true};

bool obeys(Cluster& cluster, std::size_t gateway) {
    cluster[gateway].commands.clear();
    cluster.send(gateway, wire::Command{valve, 1, {0, 0, 0, 0, 0}, cluster[gateway].now() + 100ms});
    cluster.run_for(200ms);
    return !cluster[gateway].commands.empty();
}

void revoke_at(Cluster& cluster, std::size_t gateway, const std::string& name) {
    cluster.act(gateway, [&](WiredSide& side, Instant now) { side.revoke(now, {name}); });
    cluster.run_for(1s);
}

/// Three gateways, of which the first two come back from backups while the third is off.
class RestoredPair : public ::testing::Test {
protected:
    void restore_after_revoking(const std::string& name, wire::Folder folder = wire::Folder::copied) {
        const std::array backups{cluster[0].disk, cluster[1].disk};
        revoke_at(cluster, 2, name);
        for (const std::size_t gateway : {0, 1, 2}) cluster.power_off(gateway);
        cluster.received.clear();
        for (const std::size_t gateway : {0, 1}) {
            cluster[gateway].disk = backups.at(gateway);
            cluster[gateway].folder = folder;
            cluster.start(gateway);
        }
        cluster.run_for(2s);
    }

    Cluster cluster{3, {}, commander};
};

TEST_F(RestoredPair, ServesNobodyAndSaysWhy) {
    restore_after_revoking("controller");
    EXPECT_FALSE(obeys(cluster, 0));
    EXPECT_THAT(cluster.received, IsEmpty());
    EXPECT_THAT(cluster.pulses[0].trouble, HasSubstr(no_quorum));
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
    EXPECT_TRUE(obeys(cluster, 0));
    EXPECT_TRUE(cluster[0].counters().serving);
}

// Their bytes are those of a plant in which nobody was revoked, and the only witness is off.
TEST_F(RestoredPair, LimitTwoSnapshotsObeyARevokedClientUntilAWitnessIsHeard) {
    restore_after_revoking("controller", wire::Folder::own);
    EXPECT_TRUE(obeys(cluster, 0));
    cluster.start(2);
    cluster.run_for(100ms);
    EXPECT_FALSE(obeys(cluster, 0));
}

TEST(MissedRevocation, GatewaysThatWereOffServeNoNewLinkUntilTheyMeetTheMajority) {
    Cluster cluster(5, {}, commander);
    for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    revoke_at(cluster, 2, "controller");
    for (const std::size_t gateway : {2, 3, 4}) cluster.stop(gateway);
    cluster.received.clear();
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(2s);
    EXPECT_FALSE(obeys(cluster, 0));
    EXPECT_THAT(cluster[0].counters().trouble, HasSubstr(no_quorum));
    cluster.start(2);
    cluster.run_for(100ms);
    EXPECT_FALSE(obeys(cluster, 0));
    EXPECT_THAT(cluster.received, IsEmpty());
}

TEST(MissedRevocation, ABackupDoesNotMakeUpTheQuorumOfOneThatWasOff) {
    Cluster cluster(3, {}, commander);
    const DiskImage backup = cluster[1].disk;
    cluster.stop(0);
    revoke_at(cluster, 2, "controller");
    for (const std::size_t gateway : {1, 2}) cluster.stop(gateway);
    cluster[1].disk = backup;
    cluster[1].folder = wire::Folder::copied;
    cluster.received.clear();
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(2s);
    EXPECT_FALSE(obeys(cluster, 0) || obeys(cluster, 1));
    EXPECT_THAT(cluster.received, IsEmpty());
}

TEST(CutOffGateway, StopsServingAReaderWithinTwoSeconds) {
    Cluster cluster(3, {}, {std::nullopt, "historian", true, false});
    cluster.run_for(5s);
    EXPECT_EQ(cluster.pulses[0].trouble, "");
    cluster.partition({0, cluster.client()});
    cluster.run_for(2100ms);
    cluster.received.clear();
    cluster.send(0, wire::HistoryRequest{1, sensor, wire::RowKind::arrival, UtcTime{}, cluster.utc(), 0, 10});
    cluster.run_for(1s);
    EXPECT_THAT(cluster.received, IsEmpty());
    EXPECT_THAT(cluster.pulses[0].trouble, HasSubstr(no_quorum));
}

// News can't cross a partition, and turning every commander away would stop the valves.
TEST(CutOffGateway, KnownIssueObeysARevokedCommanderThatIsConnectedUntilTheCutHeals) {
    Cluster cluster(3, {}, commander);
    cluster.partition({0, cluster.client()});
    revoke_at(cluster, 2, "controller");
    cluster.run_for(5s);
    EXPECT_TRUE(obeys(cluster, 0));
    cluster.partition({});
    cluster.run_for(100ms);
    EXPECT_FALSE(obeys(cluster, 0));
}

TEST(Quorum, IsOneOfTwoAndTwoOfThreeOrFourAndThreeOfSix) {
    for (const auto& [listed, needed] : std::map<std::size_t, std::size_t>{{2, 1}, {3, 2}, {4, 2}, {6, 3}}) {
        Cluster cluster(listed, {}, commander);
        for (std::size_t gateway = 0; gateway < listed; ++gateway) cluster.stop(gateway);
        cluster.received.clear();
        for (std::size_t gateway = 0; gateway < needed; ++gateway) {
            EXPECT_THAT(cluster.received, IsEmpty()) << gateway << " of " << listed;
            cluster.start(gateway);
            cluster.run_for(500ms);
        }
        EXPECT_THAT(cluster.received, Not(IsEmpty())) << listed;
    }
}

TEST(NewFolders, ServeInPairsButNotAloneOrBesideACopy) {
    for (const wire::Folder other : {wire::Folder::fresh, wire::Folder::copied}) {
        Cluster cluster(3, {}, commander);
        for (const std::size_t gateway : {0, 1, 2}) cluster.power_off(gateway);
        cluster.received.clear();
        const auto start_anew = [&](std::size_t gateway, wire::Folder folder) {
            cluster[gateway].folder = folder;
            if (folder == wire::Folder::fresh) {
                cluster[gateway].disk = {};
                cluster[gateway].life = cluster[gateway].boots = 0;
            }
            cluster.start(gateway);
            cluster.run_for(2s);
        };
        start_anew(0, wire::Folder::fresh);
        EXPECT_THAT(cluster.received, IsEmpty());
        start_anew(1, other);
        EXPECT_EQ(cluster.pulses[0].ready, other == wire::Folder::fresh);
    }
}

}  // namespace
}  // namespace punctual::testing::revocations_test
