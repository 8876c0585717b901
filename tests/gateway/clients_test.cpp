#include <gmock/gmock.h>

#include "gateway/cluster.hpp"
#include "punctual/gateway/checkpoint_shelf.hpp"
#include "punctual/gateway/stored_format.hpp"

namespace punctual::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

wire::Command command(Cluster& cluster, Serial serial, Duration life, FlowId flow = valve) {
    return {flow, serial, {1, 2, 3, 4, 5}, cluster[0].now() + life, true};
}

template <class Message>
std::optional<Message> last_from(const Cluster& cluster, std::size_t gateway) {
    std::optional<Message> last;
    for (const auto& [from, message] : cluster.received) {
        if (from == gateway && std::holds_alternative<Message>(message)) last = std::get<Message>(message);
    }
    return last;
}

void power_cycle(Cluster& cluster, std::size_t gateway) {
    cluster.power_off(gateway);
    cluster.start(gateway);
}

TEST(Commands, ANewControllerIsToldHowFarEachValveHasCome) {
    Cluster cluster(3);
    cluster.hear(0, sensor);
    const Serial obeyed = cluster.hear(0, valve);
    cluster.send(0, command(cluster, obeyed + 9, 60ms));
    cluster.run_for(100ms);
    cluster.send(0, wire::Hello{2, "controller"});
    cluster.run_for(10ms);
    EXPECT_THAT(last_from<wire::Fences>(cluster, 0).value().fences,
                ElementsAre(::testing::FieldsAre(valve, obeyed + 1)));
}

TEST(Commands, OneThatWasHeldUpOnTheWireIsDropped) {
    Cluster cluster(3);
    cluster.send(0, command(cluster, 1, 60ms));
    cluster.send(0, command(cluster, 2, 60ms, sensor));
    cluster.run_for(1ms);
    cluster.partition({0});
    cluster.send(0, command(cluster, 3, 60ms));
    cluster.run_for(60ms);
    cluster.partition({});
    cluster.run_for(1ms);
    EXPECT_THAT(cluster[0].commands, ElementsAre(1));
    EXPECT_EQ(cluster[0].drops[DropReason::expired_at_gateway], 1);
}

TEST(Rights, AReaderReadsAndChangesNothing) {
    Cluster cluster(3, {}, {std::nullopt, "viewer", true, false});
    Directory changed = cluster.directory;
    changed.version = 2;
    cluster.send(0, command(cluster, 1, 60ms));
    cluster.propose(0, changed);
    cluster.send(0, wire::Checkpoints{{{valve, 9, {1}}}});
    cluster.send(0, wire::Claims{"viewer", {{valve}}});
    cluster.send(0, wire::Notes{1, {{valve, wire::RowKind::command}}});
    cluster.hear(0);
    EXPECT_EQ(cluster[0].counters().denied_requests, 0);
    cluster.run_for(10ms);
    EXPECT_EQ(cluster[0].counters().denied_requests, 5);
    EXPECT_TRUE(cluster[0].commands.empty());
    EXPECT_EQ(cluster[0].mesh_directory.version, 1);
    EXPECT_EQ(cluster.handovers.size(), 1);
    EXPECT_EQ(cluster.history(0).rows.size(), 1);
}

TEST(Rights, AClientWithNoneLearnsOnlyThat) {
    Cluster cluster(3, {}, {std::nullopt, "stranger", false, false});
    cluster.hear(0);
    cluster.send(0, wire::HistoryRequest{1, sensor, wire::RowKind::arrival, {}, cluster.utc() + 1h, 0, 10});
    cluster.run_for(200ms);
    EXPECT_TRUE(cluster.handovers.empty());
    EXPECT_TRUE(cluster.received.empty());
    EXPECT_THAT(cluster.pulses[0].trouble, HasSubstr("no right to read"));
}

TEST(Rights, NoClientCanWriteAReadingIntoTheHistory) {
    Cluster cluster(3);
    cluster.send(0, wire::Notes{1, {{sensor, wire::RowKind::arrival, 5, cluster.utc()}}});
    cluster.run_for(10ms);
    EXPECT_TRUE(cluster.history(0).rows.empty());
}

TEST(Revocations, SpreadAlsoToAGatewayThatWasOffAndAreNeverForgotten) {
    Cluster cluster(3);
    cluster.power_off(2);
    cluster.act(0, [](WiredSide& side, Instant now) { side.revoke(now, {"Controller"}); });
    cluster.run_for(1s);
    // Gateway 1 has it only from its disk, and gateway 2 only from gateway 1.
    cluster.power_off(0);
    power_cycle(cluster, 1);
    cluster.start(2);
    cluster.run_for(150ms);
    EXPECT_THAT(cluster.pulses[2].trouble, HasSubstr("revoked"));
    cluster.run_for(2s);
    for (const std::size_t gateway : {1, 2}) {
        cluster.send(gateway, wire::Command{valve, 1, {1, 2, 3, 4, 5}, cluster[gateway].now() + 60ms});
        cluster.hear(gateway);
        cluster.run_for(10ms);
        EXPECT_TRUE(cluster[gateway].commands.empty());
        EXPECT_EQ(cluster[gateway].counters().clients, 0);
    }
    EXPECT_TRUE(cluster.handovers.empty());
}

TEST(Revocations, AGatewayFromABackupObeysNobodyUntilAPeerHasSpoken) {
    Cluster cluster(3, {}, {std::nullopt, "controller", true, true});
    const DiskImage backup = cluster[0].disk;
    cluster.act(1, [](WiredSide& side, Instant now) { side.revoke(now, {"controller"}); });
    cluster.run_for(1s);
    cluster.power_off(0);
    cluster[0].disk = backup;
    cluster.partition({0, cluster.client()});
    cluster.start(0);
    for (Serial serial = 0; serial < 40; ++serial) {
        if (serial == 20) cluster.partition({});
        cluster.send(0, command(cluster, serial, 60ms));
        cluster.run_for(100ms);
    }
    EXPECT_TRUE(cluster[0].commands.empty());
}

const Peer commander{.name = "operator", .may_read = true, .permit = Permit::full(), .needs_no_quorum = true};

TEST(Places, ReadersAndCommandersHaveTheirOwnAndAStoppedClientGivesWay) {
    Cluster cluster(3);
    std::uint32_t last = 1000;
    const auto connect = [&](bool observer, bool says_hello = true) {
        const LinkId link{++last};
        cluster.act(0, [&](WiredSide& side, Instant now) {
            side.on_link_up(now, link, commander);
            Buffer bytes;
            const wire::Hello hello{last, "operator", observer};
            if (says_hello) side.on_link_message(now, link, encode_message<wire::ToGateway>(bytes, hello));
        });
        return link;
    };
    const auto is_obeyed = [&](LinkId link) {
        cluster.act(0, [&](WiredSide& side, Instant now) {
            Buffer bytes;
            side.on_link_message(now, link, encode_message<wire::ToGateway>(bytes, command(cluster, 1, 60ms)));
        });
        return !std::exchange(cluster[0].commands, {}).empty();
    };
    for (int count = 0; count < 64; ++count) connect(true);
    EXPECT_FALSE(is_obeyed(connect(true)));
    EXPECT_TRUE(is_obeyed(connect(false)));
    connect(true, false);
    cluster.run_for(6s);
    EXPECT_EQ(cluster[0].counters().clients, 64 + 2);
    EXPECT_TRUE(is_obeyed(connect(true)));
    cluster.run_for(1s);
    EXPECT_EQ(cluster[0].counters().clients, 64 + 2);
}

TEST(Stops, AreToldOnlyOfAControllerThatWasTalkingAndSavingToTheEndAndHasNotComeBack) {
    Cluster cluster(3);
    const auto connect = [&](LinkId link, std::uint64_t instance,
                             const std::vector<wire::ToGateway>& words = {wire::CheckpointsKept{1}}) {
        cluster.act(0, [&](WiredSide& side, Instant now) {
            side.on_link_up(now, link, commander);
            Buffer bytes;
            side.on_link_message(now, link, encode_message<wire::ToGateway>(bytes, wire::Hello{instance, "operator"}));
            for (const wire::ToGateway& word : words)
                side.on_link_message(now, link, encode_message<wire::ToGateway>(bytes, word));
        });
    };
    const auto close_after = [&](LinkId link, Duration silence) {
        cluster.run_for(silence);
        cluster.act(0, [&](WiredSide& side, Instant now) { side.on_link_down(now, link); });
        cluster.run_for(200ms);
    };
    connect(LinkId{1001}, 71);
    close_after(LinkId{1001}, 100ms);
    connect(LinkId{1002}, 72);
    close_after(LinkId{1002}, 400ms);
    connect(LinkId{1004}, 73, {wire::CheckpointsKept{1}, wire::CheckpointsWithheld{}});
    close_after(LinkId{1004}, 100ms);
    connect(LinkId{1005}, 74, {});
    close_after(LinkId{1005}, 100ms);
    EXPECT_EQ(cluster.pulses[0].stopped, std::vector<std::uint64_t>{71});
    connect(LinkId{1003}, 71);
    close_after(LinkId{1003}, 2s);
    EXPECT_TRUE(cluster.pulses[0].stopped.empty());
}

TEST(Evidence, AProofGoesOutByItself) {
    Cluster cluster(3);
    const Instant alive_at = cluster.now();
    cluster.act(0, [](WiredSide& side, Instant now) { side.on_proof(now, {sensor, 12, now}); });
    cluster.run_for(6ms);
    ASSERT_EQ(cluster.proofs.size(), 1);
    EXPECT_LE(cluster.proofs[0].sent_after, alive_at);
    EXPECT_GT(cluster.proofs[0].sent_after, alive_at - 1ms);
}

TEST(Evidence, NothingPilesUpForAClientThatHasStopped) {
    Cluster cluster(3);
    cluster.client_stopped = true;
    cluster.run_for(1100ms);
    cluster.run_with_readings(1s, 10ms);
    EXPECT_TRUE(cluster.handovers.empty());
    EXPECT_EQ(cluster.on_disk(0).size(), cluster.heard.size());
}

TEST(Checkpoints, TheHighestSurvivesARestart) {
    Cluster cluster(3);
    cluster.send(0, wire::Checkpoints{{{sensor, 9, {1}}, {sensor, 9, {2}}, {sensor, 8, {3}}}});
    cluster.run_for(200ms);
    power_cycle(cluster, 0);
    cluster.run_for(2ms);
    const auto kept = last_from<wire::Checkpoints>(cluster, 0).value().checkpoints;
    ASSERT_EQ(kept.size(), 1);
    EXPECT_THAT(kept[0].state, ElementsAre(2));
}

TEST(Checkpoints, OfAReaderGoToNoDiskAndNoController) {
    Cluster cluster(3);
    cluster.send(0, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    cluster.received.clear();
    cluster.act(0, [&](WiredSide& side, Instant now) {
        side.on_link_up(now, LinkId{1001}, {.name = "reader", .may_read = true});
        Buffer bytes;
        for (const wire::ToGateway& word :
             std::vector<wire::ToGateway>{wire::Hello{71, "reader", true}, wire::Checkpoints{{{sensor, 99, {2}}}}})
            side.on_link_message(now, LinkId{1001}, encode_message<wire::ToGateway>(bytes, word));
    });
    cluster.run_for(200ms);
    EXPECT_FALSE(last_from<wire::Checkpoints>(cluster, 0));
    power_cycle(cluster, 0);
    cluster.run_for(2ms);
    EXPECT_THAT(last_from<wire::Checkpoints>(cluster, 0).value().checkpoints.at(0).state, ElementsAre(1));
}

TEST(Checkpoints, OfObserversTakeBoundedRoom) {
    CheckpointShelf shelf;
    const auto count = [&] {
        std::size_t checkpoints = 0;
        for (const wire::Checkpoints& list : shelf.all({})) checkpoints += list.checkpoints.size();
        return checkpoints;
    };
    for (std::uint64_t observer = 0; observer < 20; ++observer)
        shelf.keep(observer / 2, {sensor, observer, {1}}, never);
    EXPECT_EQ(count(), 4);
    EXPECT_EQ(shelf.all({}).at(0).checkpoints.back().next_serial, 19);
    const std::vector<std::uint8_t> largest(wire::max_checkpoint_bytes);
    for (std::uint16_t flow = 1; flow < 2000; ++flow) shelf.keep(1, {FlowId{flow}, 1, largest}, never);
    EXPECT_EQ(count(), 4 + (std::size_t{16} << 20) / largest.size());
}

TEST(SerialBlocks, ReachEveryGatewayAndSurviveABlackout) {
    Cluster cluster(3);
    cluster.power_off(2);
    cluster.act(0, [](WiredSide& side, Instant /*now*/) { side.on_serial_news(sensor, 3 * serial_block); });
    cluster.run_for(1s);
    EXPECT_EQ(cluster[1].learnt[sensor], 3 * serial_block);
    cluster.power_off(0);
    power_cycle(cluster, 1);
    EXPECT_EQ(cluster[1].learnt[sensor], 3 * serial_block);
    cluster.start(2);
    cluster.run_for(1ms);
    EXPECT_EQ(cluster[2].learnt[sensor], 3 * serial_block);
}

TEST(SerialBlocks, PeersHearOfEachStrideWithinABlock) {
    Cluster cluster(3);
    for (const Serial serial : {serial_block + 32, serial_block + 64}) {
        cluster.act(0, [&](WiredSide& side, Instant /*now*/) { side.on_serial_news(sensor, serial); });
        cluster.run_for(600ms);
        EXPECT_EQ(cluster[2].learnt[sensor], serial);
    }
}

TEST(SerialBlocks, OfACommandReachPeersBeforeItsReceiptCanAndLaterControllersToo) {
    Cluster cluster(3);
    for (const Serial serial : {5 * serial_block, 9 * serial_block}) {
        cluster.send(0, command(cluster, serial, 50ms));
        cluster.run_for(2ms);
        EXPECT_EQ(cluster[2].learnt[valve], serial);
    }
    cluster.run_for(200ms);
    power_cycle(cluster, 2);
    cluster.run_for(2ms);
    const auto told = last_from<wire::Checkpoints>(cluster, 2).value().checkpoints;
    ASSERT_EQ(told.size(), 1);
    EXPECT_EQ(told[0].next_serial, 9 * serial_block);
}

TEST(Directory, AChangeReachesAGatewayThatWasOffAndSurvivesABlackout) {
    Cluster cluster(3);
    Directory changed = cluster.directory;
    changed.version = 2;
    changed.flows[0].spec.deadline = 200ms;
    cluster.power_off(2);
    cluster.propose(0, changed);
    cluster.run_for(10ms);
    changed.past.deadlines = {{sensor, 120ms, 1}};
    EXPECT_EQ(last_from<wire::DirectoryUpdate>(cluster, 1).value().directory, changed);

    cluster.power_off(0);
    power_cycle(cluster, 1);
    cluster.start(2);
    cluster.run_for(10ms);
    EXPECT_EQ(cluster[1].mesh_directory, changed);
    EXPECT_EQ(cluster[2].mesh_directory, changed);
}

TEST(Directory, ClientsGetAChangeOnceAMajorityHasSavedItThoughTheirOwnGatewayHasNot) {
    Cluster cluster(3);
    Directory changed = cluster.directory;
    changed.version = 2;
    changed.flows[0].spec.q = 0.99;
    const auto given = [&](std::size_t gateway) {
        return last_from<wire::DirectoryUpdate>(cluster, gateway).value().directory.version;
    };
    for (const std::size_t gateway : {0, 1}) cluster[gateway].disk_full = true;
    cluster.propose(0, changed);
    cluster.run_for(3s);
    for (const std::size_t gateway : {0, 1, 2}) EXPECT_EQ(given(gateway), 1);
    cluster[1].disk_full = false;
    cluster.run_for(3s);
    for (const std::size_t gateway : {0, 1, 2}) EXPECT_EQ(given(gateway), 2);
}

TEST(Directory, GatewaysWithoutAMajorityTakeNoChangeFromAController) {
    Cluster cluster(4);
    cluster.partition({0, 1, cluster.client()});
    Directory changed = cluster.directory;
    changed.version = 2;
    changed.flows[0].spec.q = 0.99;
    cluster.propose(0, changed);
    cluster.run_for(3s);
    cluster.partition({});
    cluster.run_for(1s);
    EXPECT_EQ(cluster[0].mesh_directory.version, 1);
    cluster.propose(0, changed);
    cluster.run_for(10ms);
    EXPECT_EQ(cluster[3].mesh_directory.version, 2);
}

/// Twelve gateways, and lists with many more devices than they have.
struct LargeLists : ::testing::Test {
    static constexpr std::uint16_t added = 2000;
    static constexpr std::size_t gateways = 12;
    /// So many have a change at once, as from `apply`.
    static constexpr std::size_t told = 6;
    /// One for each gateway, and one from each to the client.
    static constexpr std::size_t most_copies = 2 * gateways;

    LargeLists() {
        changed.version = 2;
        for (std::uint16_t each = 0; each < added; ++each)
            changed.devices.push_back({"a long name of a sensor " + std::to_string(each), Address(2000 + each)});
    }

    std::uint64_t bytes_to_spread_the_change() {
        std::uint64_t sent = 0;
        for (std::size_t gateway = 0; gateway < gateways; ++gateway)
            sent -= cluster[gateway].counters().wire_bytes_sent;
        for (std::size_t gateway = 0; gateway < told; ++gateway) cluster.propose(gateway, changed);
        cluster.client_stopped = true;
        cluster.run_for(100ms);
        for (std::size_t gateway = 0; gateway < gateways; ++gateway) {
            EXPECT_EQ(cluster[gateway].mesh_directory.version, changed.version);
            sent += cluster[gateway].counters().wire_bytes_sent;
        }
        return sent;
    }

    Cluster cluster{gateways};
    Directory changed = cluster.directory;
};

TEST_F(LargeLists, EachGatewayFetchesAChangeOnce) {
    cluster.propose(0, changed);
    cluster.run_for(10s);
    changed.version = 3;
    changed.flows[0].spec.q = 0.9;
    EXPECT_LE(bytes_to_spread_the_change() / encoded(changed).size(), most_copies);
}

TEST_F(LargeLists, EachGatewayThatIsToldOfAChangeSendsItsRowsOfTheAuditTrailOnce) {
    constexpr std::size_t row_bytes = 220;
    EXPECT_LE(bytes_to_spread_the_change(), most_copies * encoded(changed).size() + told * added * row_bytes);
}

TEST(Directory, TwoChangesWithOneVersionEndTheSameEverywhere) {
    Cluster cluster(4);
    for (const std::size_t gateway : {0, 2}) {
        Directory changed = cluster.directory;
        changed.version = 2;
        changed.flows[0].spec.q = gateway == 0 ? 0.9 : 0.99;
        cluster.propose(gateway, changed);
    }
    cluster.run_for(10ms);
    EXPECT_EQ(cluster[0].mesh_directory.version, 2);
    for (std::size_t i = 1; i < 4; ++i) EXPECT_EQ(cluster[i].mesh_directory, cluster[0].mesh_directory);
}

TEST(Directory, OneThatMakesNoSenseIsIgnored) {
    Cluster cluster(3);
    Directory changed = cluster.directory;
    changed.version = 2;
    changed.flows[0].spec.q = 95;
    cluster.propose(0, changed);
    cluster.run_for(10ms);
    EXPECT_EQ(cluster[0].mesh_directory.version, 1);
}

TEST(Formats, AStoreOfAnotherVersionIsRefusedUntouched) {
    Cluster cluster(3);
    cluster.power_off(0);
    Buffer entry{store_version + 1, 1, 2, 3};
    seal_record(entry);
    cluster[0].disk.apply({entry});
    EXPECT_THROW(cluster.start(0), std::runtime_error);
}

}  // namespace
}  // namespace punctual::testing
