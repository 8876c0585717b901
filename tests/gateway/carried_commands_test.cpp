#include <gmock/gmock.h>

#include <numeric>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// The client holds the valve, and has sent it a command through gateway 0.
class CarriedCommand : public ::testing::Test {
protected:
    explicit CarriedCommand(std::size_t gateways = 3) : all(gateways), cluster(gateways) {
        std::iota(all.begin(), all.end(), 0);
        cluster.after_client_beat = [this](std::size_t gateway) {
            cluster.send(gateway, wire::CommandsWritten{std::min(cluster.now() - 200ms, unwritten_from), unanswered});
        };
        stand(wire::Stance::holds);
        cluster.run_for(5s);
        sent_at = cluster.utc();
        cluster.send(0, wire::Command{valve, 7, {1, 2, 3, 4, 5}, cluster[0].now() + 60ms, true});
        while (cluster[0].commands.empty()) cluster.run_for(50us);
    }

    void stand(wire::Stance stance) {
        for (const std::size_t gateway : all) cluster.send(gateway, wire::Interests{{{valve, stance, 1}}});
    }
    /// The controller ends, and so do these gateways, which start again at once.
    void crash_with(const std::vector<std::size_t>& gateways) {
        cluster.run_for(1ms);
        cut_the_client_off();
        for (const std::size_t gateway : gateways) cluster.power_off(gateway);
        for (const std::size_t gateway : gateways) cluster.start(gateway);
        cluster.run_for(10s);
        // The client gets a new link to ask on.
        cluster.stop(1);
        cluster.partition({});
        cluster.start(1);
        cluster.run_for(1s);
    }
    void cut_the_client_off() { cluster.partition({cluster.client()}); }

    wire::HistoryReply ask(std::size_t gateway, Duration after = 0s) {
        cluster.partition({});
        const UtcTime from = sent_at + after - 10ms;
        return cluster.ask(gateway, {1, valve, wire::RowKind::command, from, from + 20ms, 0, 10, true});
    }
    /// The issuers of the commands that this gateway has stored.
    std::vector<std::string> stored_at(std::size_t gateway) {
        std::vector<std::string> issuers;
        for (const wire::HistoryRow& row : ask(gateway).rows) issuers.push_back(row.text);
        return issuers;
    }
    bool warns(std::size_t gateway, Duration after = 0s) {
        const wire::HistoryReply reply = ask(gateway, after);
        return !reply.loss.empty() ||
               std::ranges::count(reply.changes, wire::RowKind::dropped, &wire::HistoryRow::kind) > 0;
    }

    std::vector<std::size_t> all;
    Cluster cluster;
    UtcTime sent_at;
    Instant unwritten_from = never;
    std::vector<wire::CommandsWritten::Unanswered> unanswered;
};

class CarriedByOneOfTwo : public CarriedCommand {
protected:
    CarriedByOneOfTwo() : CarriedCommand(2) {}
};

TEST_F(CarriedByOneOfTwo, IsWarnedOfAfterABlackoutThatCostsTheOtherItsDisk) {
    cluster.run_for(1ms);
    cut_the_client_off();
    for (const std::size_t gateway : all) cluster.power_off(gateway);
    cluster[1].disk = {};
    crash_with({0, 1});
    EXPECT_EQ(std::ranges::count(ask(1).changes, wire::RowKind::dropped, &wire::HistoryRow::kind), 1);
}

TEST_F(CarriedCommand, IsForgottenIfItsControllerLives) {
    cluster.run_for(5s);
    for (const std::size_t gateway : all) {
        EXPECT_THAT(stored_at(gateway), IsEmpty());
        for (const auto& [name, note] : cluster[gateway].disk.notes)
            EXPECT_FALSE(name.starts_with("carried/") && !note.empty());
    }
}

TEST_F(CarriedCommand, IsStoredIfItsControllerLivesButNeverWritesItsRow) {
    unwritten_from = cluster.now() - 10ms;
    cluster.run_for(9s);
    EXPECT_THAT(stored_at(1), ElementsAre("controller"));
}

TEST_F(CarriedCommand, IsKeptByALoneGatewayThatLacksTheBatchWithItsRow) {
    unanswered = {{1, cluster.now() - 10ms}};
    cluster.run_for(1ms);
    for (const std::size_t gateway : {0, 2}) cluster.power_off(gateway);
    cluster.run_for(6s);
    crash_with({0, 2});
    EXPECT_THAT(stored_at(1), ElementsAre("controller"));
}

TEST_F(CarriedCommand, IsStoredWithoutAWarningIfItsControllerCrashesWithItsGateway) {
    crash_with({0});
    EXPECT_THAT(stored_at(1), ElementsAre("controller"));
    EXPECT_FALSE(warns(1));
}

TEST_F(CarriedCommand, IsStoredWithoutAWarningIfItsControllerEndsAlone) {
    crash_with({});
    EXPECT_THAT(stored_at(1), ElementsAre("controller"));
    EXPECT_FALSE(warns(1));
}

TEST_F(CarriedCommand, OutlastsABlackoutFromTheNextBeatOn) {
    cluster.run_for(beat_period + 5ms);
    crash_with({0, 1, 2});
    EXPECT_THAT(stored_at(1), ElementsAre("controller"));
}

TEST_F(CarriedCommand, ThatABlackoutTakesIsWarnedOfForJustThatTime) {
    crash_with({0, 1, 2});
    EXPECT_TRUE(warns(1));
    EXPECT_FALSE(warns(1, -3s));
    EXPECT_FALSE(warns(1, 4s));
}

TEST_F(CarriedCommand, ThatABlackoutTakesIsWarnedOfThoughItsControllerWasOncePaused) {
    cluster.client_stopped = true;
    cluster.run_for(15s);
    cluster.client_stopped = false;
    cluster.run_for(5s);
    sent_at = cluster.utc();
    crash_with({0, 1, 2});
    EXPECT_TRUE(warns(1));
}

TEST_F(CarriedCommand, IsNotDoubtedForGatewaysThatFailedLongBeforeItsController) {
    for (const std::size_t gateway : {1, 2}) cluster.power_off(gateway);
    cluster.run_for(8s);
    sent_at = cluster.utc();
    crash_with({1, 2});
    for (const std::size_t gateway : {0, 1}) EXPECT_FALSE(warns(gateway) || warns(gateway, -8s));
}

TEST_F(CarriedCommand, IsDoubtedAtTheGatewaysFailureIfItsControllerNeverWroteThoseRows) {
    unwritten_from = cluster.now() - 10ms;
    for (const std::size_t gateway : {0, 2}) cluster.power_off(gateway);
    cluster.run_for(8s);
    crash_with({0, 2});
    EXPECT_TRUE(warns(1));
    EXPECT_FALSE(warns(1, 8s));
}

TEST_F(CarriedCommand, IsDoubtedAfterABlackoutIfItsControllerIsHeardAgainButEndsBeforeItHasWritten) {
    unwritten_from = cluster.now() - 10ms;
    for (const std::size_t gateway : all) cluster.power_off(gateway);
    cluster.run_for(8s);
    for (const std::size_t gateway : all) cluster.start(gateway);
    cluster.run_for(1s);
    crash_with({});
    EXPECT_TRUE(warns(1));
}

TEST_F(CarriedCommand, IsNotDoubtedIfItsControllerLeftWhileTwoGatewaysWereOff) {
    for (const std::size_t gateway : {1, 2}) cluster.power_off(gateway);
    cluster.run_for(8s);
    cluster.send(0, wire::Interests{{{valve, wire::Stance::none, 1}}});
    cluster.run_for(2 * beat_period);
    cut_the_client_off();
    cluster.run_for(8s);
    crash_with({1, 2});
    EXPECT_FALSE(warns(1));
}

TEST_F(CarriedCommand, IsWarnedOfIfTheLastGatewayFailsWithItsControllerLongAfterTheOthers) {
    for (const std::size_t gateway : {1, 2}) cluster.power_off(gateway);
    cluster.run_for(8s);
    sent_at = cluster.utc();
    crash_with({0, 1, 2});
    EXPECT_TRUE(warns(1));
}

TEST_F(CarriedCommand, IsWarnedOfIfTheLastGatewayFailsWithItsControllerJustAfterTheOthersHaveStoppedInOrder) {
    for (const std::size_t gateway : {1, 2}) cluster.stop(gateway);
    cluster.run_for(100ms);
    sent_at = cluster.utc();
    crash_with({0, 1, 2});
    EXPECT_TRUE(warns(1));
}

TEST_F(CarriedCommand, IsWarnedOfIfItsGatewayIsCutOffWithItsController) {
    cluster.partition({0, cluster.client()});
    cluster.send(0, wire::Command{valve, 8, {1, 2, 3, 4, 5}, cluster[0].now() + 60ms, true});
    cluster.run_for(10s);
    cluster.power_off(0);
    EXPECT_TRUE(warns(1));
}

TEST_F(CarriedCommand, IsWarnedOfIfItsGatewayIsCutOffLongAfterThePeersLostItsController) {
    const auto talk_to_one_gateway = [&](Duration time) {
        for (const Instant end = cluster.now() + time; cluster.now() < end; cluster.run_for(beat_period))
            cluster.send(0, wire::Grants{});
    };
    cluster.client_stopped = true;
    talk_to_one_gateway(6s);
    cluster.partition({0, cluster.client()});
    sent_at = cluster.utc();
    talk_to_one_gateway(10s);
    cluster.power_off(0);
    cluster.client_stopped = false;
    EXPECT_TRUE(warns(1));
}

TEST_F(CarriedCommand, IsNoLongerWarnedOfOnceSuchACutHasHealed) {
    cluster.partition({0, cluster.client()});
    cluster.run_for(10s);
    cluster.partition({});
    cluster.run_for(30s);
    for (const std::size_t gateway : all) EXPECT_FALSE(warns(gateway));
}

TEST_F(CarriedCommand, IsNoLongerWarnedOfThoughThoseThatWarnedHaveRestartedSince) {
    cluster.partition({0, cluster.client()});
    cluster.run_for(10s);
    for (const std::size_t gateway : {1, 2}) {
        cluster.power_off(gateway);
        cluster.start(gateway);
    }
    cluster.partition({});
    cluster.run_for(10s);
    for (const std::size_t gateway : all) EXPECT_FALSE(warns(gateway));
}

TEST_F(CarriedCommand, IsStillWarnedOfAfterSuchACutWhileItsControllerHasNotWritten) {
    unwritten_from = cluster.now() - 10ms;
    cluster.partition({0, cluster.client()});
    cluster.run_for(10s);
    cluster.partition({});
    cluster.run_for(30s);
    EXPECT_TRUE(warns(1));
}

TEST_F(CarriedCommand, OutlastsAnOrderlyStopOfAllGatewaysWithoutAWarning) {
    cut_the_client_off();
    for (const std::size_t gateway : all) cluster.stop(gateway);
    crash_with({0, 1, 2});
    EXPECT_THAT(stored_at(1), ElementsAre("controller"));
    EXPECT_FALSE(warns(1));
}

TEST_F(CarriedCommand, OfAControllerThatHasLetGoIsNotDoubtedAfterABlackout) {
    stand(wire::Stance::none);
    cluster.run_for(beat_period + 5ms);
    crash_with({0, 1, 2});
    EXPECT_FALSE(warns(1));
}

}  // namespace
}  // namespace punctual::testing
