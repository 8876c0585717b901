// Clients whose folders remember the stores.
#include "gateway/lost_disks.hpp"

namespace punctual::testing {
namespace {

struct ClientsFolder : ::testing::Test {
    ClientsFolder() { cluster.run_with_readings(5s, 10ms); }
    void stop() {
        for (const std::size_t gateway : {0, 1}) cluster.stop(gateway);
    }
    void start() {
        for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
        cluster.run_for(1s);
        cluster.run_with_readings(10s, 100ms);
    }
    /// Returns a time whose rows are lost.
    UtcTime roll_back() {
        stop();
        const std::array backups{back_up(cluster, 0), back_up(cluster, 1)};
        cluster.run_with_readings(5s, 10ms);
        for (const std::size_t gateway : {0, 1}) restore(cluster, gateway, backups.at(gateway));
        cluster.restart_client();
        return cluster.utc() - 3s;
    }
    /// The client stays away until the gateways have run, and have restarted.
    void come_back_late() {
        const wire::StoresSeen seen = std::exchange(cluster.seen_earlier, {});
        start();
        stop();
        start();
        for (const std::size_t gateway : {0, 1}) cluster.send(gateway, wire::Hello{2, "late", false, {}, seen});
        cluster.run_for(5s);
    }
    std::string loss_at(UtcTime at) { return loss_told_by(cluster, 0, at); }

    Cluster cluster{2};
};

TEST_F(ClientsFolder, ShowsUpGatewaysThatAreAllRolledBack) {
    const UtcTime lost = roll_back();
    start();
    expect_a_loss_on_record(cluster);
    EXPECT_NE(loss_at(lost), "");
    EXPECT_EQ(loss_at(lost - 1min), "");
}

TEST_F(ClientsFolder, DoesSoForTheRightTimeAfterFurtherRestarts) {
    const UtcTime lost = roll_back();
    come_back_late();
    EXPECT_NE(loss_at(lost), "");
}

TEST_F(ClientsFolder, ShowsUpGatewaysThatAllStartFromTheirFirstFolders) {
    for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway);
    cluster.restart_client();
    start();
    expect_a_loss_on_record(cluster);
}

TEST_F(ClientsFolder, CostsASoundPlantNothing) {
    stop();
    cluster.restart_client();
    come_back_late();
    EXPECT_TRUE(called_whole(cluster));
}

TEST_F(ClientsFolder, AddsNothingToALossThatIsOnRecord) {
    for (const std::size_t gateway : {0, 1}) replace_machine(cluster, gateway, Provisioned::later);
    cluster.restart_client();
    const UtcTime replaced = cluster.utc();
    come_back_late();
    EXPECT_NE(loss_at(replaced - 3s), "");
    EXPECT_EQ(loss_at(replaced + 5s), "");
}

/// The client has been served by copies of both gateways' folders, while the originals were off.
struct AfterCopiesHaveRun : ClientsFolder {
    void run_copies(bool is_drill) {
        stop();
        for (const std::size_t gateway : {0, 1}) {
            originals.push_back({cluster[gateway].disk, cluster[gateway].boots});
            cluster[gateway].folder = wire::Folder::copied;
            cluster[gateway].is_drill = is_drill;
        }
        start();
        on_copies = cluster.utc() - 3s;
    }
    void start_the_originals() {
        for (const std::size_t gateway : {0, 1}) {
            restore(cluster, gateway, originals.at(gateway));
            cluster[gateway].folder = wire::Folder::own;
            cluster[gateway].is_drill = false;
        }
        cluster.restart_client();
        cluster.received.clear();
        start();
        spends_budgets = std::ranges::any_of(cluster.received, [](const auto& sent) {
            const auto* custody = std::get_if<wire::Custody>(&sent.second);
            return custody != nullptr && custody->loss.count > 0;
        });
    }

    const UtcTime before = cluster.utc() - 4s;
    UtcTime on_copies;
    std::vector<Backup> originals;
    bool spends_budgets = false;  ///< The client was told of lost checkpoints.
};

// The plant had moved to the copies for good, and is then put back on its old machines.
TEST_F(AfterCopiesHaveRun, ARollbackToTheOriginalsLosesJustThatTime) {
    run_copies(false);
    cluster.run_with_readings(1min, 1s);
    start_the_originals();
    EXPECT_EQ(loss_at(before), "");
    EXPECT_NE(loss_at(on_copies), "");
    EXPECT_TRUE(spends_budgets);
}

TEST_F(AfterCopiesHaveRun, ADrillCostsTheRealPlantNothing) {
    run_copies(true);
    start_the_originals();
    EXPECT_EQ(loss_at(before), "");
    EXPECT_EQ(loss_at(on_copies), "");
    EXPECT_FALSE(spends_budgets);
}

}  // namespace
}  // namespace punctual::testing
