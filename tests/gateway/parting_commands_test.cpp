#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

/// The client holds the valve, and never writes its command's row.
class CommandAtClosedDisks : public ::testing::Test {
protected:
    void hold_the_valve() {
        for (const std::size_t gateway : all) cluster.send(gateway, wire::Interests{{{valve, wire::Stance::holds, 1}}});
        cluster.run_for(5s);
    }
    void close_disks_and_command(bool restarts) {
        hold_the_valve();
        for (const std::size_t gateway : all)
            cluster.act(gateway, [&](WiredSide& side, Instant now) { side.close_disk(now, restarts); });
        cluster.run_for(20ms);
        command_and_leave();
    }
    void command_and_leave() {
        sent_at = cluster.utc();
        cluster.send(0, wire::Command{valve, 7, {1, 2, 3, 4, 5}, cluster[0].now() + 60ms, true});
        cluster.run_for(20ms);
        cluster.partition({cluster.client()});
    }
    void start_all_again(bool with_places) {
        std::map<std::size_t, std::vector<wire::CarriedCommand>> places;
        for (const std::size_t gateway : all) {
            if (with_places) places[gateway] = cluster[gateway].side->unsaved_commands();
            cluster.power_off(gateway);
        }
        for (const std::size_t gateway : all) {
            cluster.start(gateway);
            cluster.act(gateway, [&](WiredSide& side, Instant now) { side.keep_commands(now, places[gateway]); });
        }
    }
    wire::HistoryReply history() {
        cluster.run_for(10s);
        // The client gets a new link to ask on.
        cluster.stop(1);
        cluster.partition({});
        cluster.start(1);
        cluster.run_for(1s);
        return cluster.ask(1, {1, valve, wire::RowKind::command, sent_at - 10ms, sent_at + 10ms, 0, 10, true});
    }
    static bool warns(const wire::HistoryReply& reply) {
        return std::ranges::count(reply.changes, wire::RowKind::dropped, &wire::HistoryRow::kind) > 0;
    }

    static constexpr std::array<std::size_t, 3> all{0, 1, 2};
    Cluster cluster{3};
    UtcTime sent_at;
};

TEST_F(CommandAtClosedDisks, IsNotCarriedInAStop) {
    close_disks_and_command(false);
    EXPECT_TRUE(cluster[0].commands.empty());
    start_all_again(false);
    EXPECT_FALSE(warns(history()));
}

TEST_F(CommandAtClosedDisks, IsCarriedInARestartAndStoredByTheNextStart) {
    close_disks_and_command(true);
    EXPECT_EQ(cluster[0].commands.size(), 1);
    start_all_again(true);
    EXPECT_EQ(history().rows.size(), 1);
}

TEST_F(CommandAtClosedDisks, IsWarnedOfIfAPowerCutEndsTheRestart) {
    close_disks_and_command(true);
    start_all_again(false);
    EXPECT_TRUE(warns(history()));
}

TEST_F(CommandAtClosedDisks, IsNotLeftForTheNextStartOnceItsRowIsWritten) {
    close_disks_and_command(true);
    ASSERT_EQ(cluster[0].side->unsaved_commands().size(), 1);
    cluster.partition({});
    cluster.send(0, wire::CommandsWritten{cluster.now() + 1s, {}});
    cluster.run_for(2 * beat_period);
    EXPECT_TRUE(cluster[0].side->unsaved_commands().empty());
}

using CommandAtHungDisks = CommandAtClosedDisks;

TEST_F(CommandAtHungDisks, IsWarnedOfAfterAPowerCut) {
    hold_the_valve();
    for (const std::size_t gateway : all) cluster[gateway].sync_time = 1min;
    cluster.run_for(5s);
    command_and_leave();
    ASSERT_EQ(cluster[0].commands.size(), 1);
    for (const std::size_t gateway : all) cluster[gateway].sync_time = 1ms;
    start_all_again(false);
    EXPECT_TRUE(warns(history()));
}

}  // namespace
}  // namespace punctual::testing
