#include <gmock/gmock.h>

#include "gateway/cluster.hpp"
#include "punctual/gateway/client_scope.hpp"

namespace punctual::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::SizeIs;

Peer limited_to(std::vector<std::string> names) {
    return {.name = "pid", .may_read = true, .may_command = true, .needs_no_quorum = true, .only = std::move(names)};
}

void command(Cluster& cluster, Serial serial) {
    cluster.send(0, wire::Command{valve, serial, {1, 2, 3, 4, 5}, cluster[0].now() + 60ms, true});
    cluster.run_for(10ms);
}

TEST(Rights, AClientThatCommandsCannotChangeThePlant) {
    Cluster cluster(3, {}, limited_to({}));
    Directory changed = cluster.directory;
    changed.version = 2;
    cluster.send(0, wire::DirectoryUpdate{changed});
    command(cluster, 1);
    EXPECT_THAT(cluster[0].commands, ElementsAre(1));
    EXPECT_EQ(cluster[0].mesh_directory.version, 1);
    EXPECT_EQ(cluster[0].counters().denied_requests, 1);
}

TEST(Rights, ALimitedClientNeitherMovesNorReadsOtherFlows) {
    Cluster cluster(3, {}, limited_to({"FLOW 0"}));
    cluster.hear(0, sensor);
    cluster.hear(0, other_sensor);
    cluster.send(0, wire::HistoryRequest{1, other_sensor, wire::RowKind::arrival, {}, cluster.utc() + 1h, 0, 10});
    command(cluster, 1);
    EXPECT_TRUE(cluster[0].commands.empty());
    EXPECT_EQ(cluster[0].counters().denied_requests, 2);
    ASSERT_THAT(cluster.handovers, SizeIs(1));
    EXPECT_EQ(cluster.handovers[0].arrival.flow, sensor);
    EXPECT_THAT(cluster.history(0, sensor).rows, SizeIs(1));
}

template <class Message>
Message confined(const ClientScope& scope, Message message) {
    wire::ToGateway any = std::move(message);
    EXPECT_TRUE(scope.confine(any));
    return std::get<Message>(any);
}

TEST(ClientScope, SaysNothingOfOtherFlowsButTheLastRowsOfOneThatHasLeftItsLoop) {
    Directory lists = Cluster(2).directory;
    lists.flows[number(sensor)].loop = lists.flows[number(valve)].loop = "PIC-1";
    ClientScope scope({"pic-1"});
    scope.follow(lists);
    ASSERT_THAT(lists.flows, SizeIs(2));
    lists.flows.back().loop = "PIC-2";
    scope.follow(lists);
    ASSERT_THAT(lists.flows, SizeIs(1));

    wire::ToGateway command = wire::Command{valve};
    EXPECT_FALSE(scope.confine(command));
    const wire::Claims claims =
        confined(scope, wire::Claims{.claims = {{valve}}, .written = {{other_sensor}}, .bids = {valve}});
    EXPECT_TRUE(claims.claims.empty() && claims.written.empty() && claims.bids.empty());
    EXPECT_THAT(confined(scope, wire::Grants{{{sensor}, {other_sensor}, {valve}}}).grants, SizeIs(1));
    EXPECT_THAT(confined(scope, wire::Statuses{1, {{sensor}, {other_sensor}, {valve}}}).flows, SizeIs(1));
    EXPECT_THAT(confined(scope, wire::Checkpoints{{{sensor}, {other_sensor}, {valve}}}).checkpoints, SizeIs(2));
    EXPECT_THAT(confined(scope, wire::Notes{1, {{sensor}, {other_sensor}, {valve}}}).rows, SizeIs(2));
}

}  // namespace
}  // namespace punctual::testing
