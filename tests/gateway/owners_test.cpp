#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

// A gateway's votes on who has a valve, through restarts and lost disks.
namespace punctual::testing {
namespace {

using wire::Stance;

struct Owners : ::testing::Test {
    /// Whether the gateway votes for the term, and says that its disk has that.
    bool votes_for(std::size_t gateway, Term term, bool resumes = false) {
        const wire::Interest asked{valve, Stance::asks, term, resumes, ++requests};
        cluster.received.clear();
        cluster.send(gateway, wire::Interests{{asked}});
        cluster.run_for(100ms);
        return std::ranges::any_of(cluster.received, [&](const auto& each) {
            const auto* news = std::get_if<wire::Owners>(&each.second);
            return news != nullptr && news->votes && std::ranges::any_of(news->owners, [&](const wire::Owner& owner) {
                       return owner.interest == asked && owner.is_saved;
                   });
        });
    }
    void restart(
        std::size_t gateway, const std::function<void(DiskImage&)>& meanwhile = [](DiskImage&) {}) {
        cluster.power_off(gateway);
        meanwhile(cluster[gateway].disk);
        cluster.start(gateway);
        cluster.run_for(3s);
    }

    Cluster cluster{3};
    std::uint64_t requests = 0;
};

TEST_F(Owners, AGatewayVotesForATermOnceEvenIfItLosesPower) {
    ASSERT_TRUE(votes_for(0, 5));
    restart(0);
    EXPECT_FALSE(votes_for(0, 5));
    EXPECT_FALSE(votes_for(0, 4, true));
    EXPECT_TRUE(votes_for(0, 5, true));
    EXPECT_TRUE(votes_for(0, 6));
}

TEST_F(Owners, AControllerThatAsksIsToldTheValvesLastReceipt) {
    const Serial last = cluster.hear(0, valve);
    cluster.run_for(2s);
    ASSERT_TRUE(votes_for(0, 5));
    const auto is_it = [](const auto& each) { return std::holds_alternative<wire::LastReceipts>(each.second); };
    const auto found = std::ranges::find_if(cluster.received, is_it);
    ASSERT_NE(found, cluster.received.end());
    const auto& known = std::get<wire::LastReceipts>(found->second);
    EXPECT_EQ(known.receipts.at(0).serial, last);
    EXPECT_NEAR(to_seconds(known.answered_at - known.receipts[0].sent_after), 2, 0.1);
}

TEST_F(Owners, AVoteWaitsForTheDisk) {
    cluster[0].sync_time = 150ms;
    EXPECT_FALSE(votes_for(0, 5));
    cluster[1].disk_full = true;
    EXPECT_FALSE(votes_for(1, 5));
}

TEST_F(Owners, AGatewayThatHasLostItsVotesLearnsThemFromItsPeersBeforeItVotesAgain) {
    const std::array<std::function<void(DiskImage&)>, 2> losses{
        [](DiskImage& disk) { disk.notes.at("valve-terms").back() ^= 1; }, [](DiskImage& disk) { disk = {}; }};
    Term term = 0;
    for (const auto& loss : losses) {
        term += 5;
        ASSERT_TRUE(votes_for(0, term) && votes_for(1, term));
        cluster.power_off(1);
        restart(0, loss);
        EXPECT_FALSE(votes_for(0, term));
        cluster.start(1);
        cluster.run_for(3s);
        EXPECT_FALSE(votes_for(0, term));
        EXPECT_TRUE(votes_for(0, term + 1));
    }
}

}  // namespace
}  // namespace punctual::testing
