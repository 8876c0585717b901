#include <fmt/core.h>
#include <gmock/gmock.h>

#include "gateway/cluster.hpp"
#include "gateway/lost_disks.hpp"
#include "punctual/gateway/audit_trail.hpp"
#include "punctual/wire/history_rows.hpp"
#include "support/known_issue.hpp"

// What gateways let a client do, and what their audit trail keeps of it. These clients hold back nothing themselves.
namespace punctual::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using wire::AuditEvent;
using wire::Stance;

/// The cluster's own client has this permit. A second one, "primary", has a link to each gateway and every right.
struct Room {
    explicit Room(Permit permit, std::size_t gateways = 3)
        : count(gateways),
          cluster(gateways, {},
                  {.name = "ann", .may_read = true, .permit = std::move(permit), .needs_no_quorum = true}) {
        for (std::size_t gateway = 0; gateway < count; ++gateway) {
            cluster.act(gateway, [](WiredSide& side, Instant now) {
                side.on_link_up(
                    now, link,
                    {.name = "primary", .may_read = true, .permit = Permit::full(), .needs_no_quorum = true});
            });
            as_primary(gateway, wire::Hello{2, "primary"});
        }
    }

    void as_primary(std::size_t gateway, const wire::ToGateway& message) {
        Buffer bytes;
        cluster.act(gateway, [&](WiredSide& side, Instant now) {
            side.on_link_message(now, link, encode_message<wire::ToGateway>(bytes, message));
        });
    }
    /// The primary is heard meanwhile by the gateways below `heard_by`.
    void run_for(Duration span, std::size_t heard_by = SIZE_MAX) {
        for (const Instant end = cluster.now() + span; cluster.now() < end; cluster.run_for(50ms)) {
            for (std::size_t gateway = 0; gateway < std::min(count, heard_by); ++gateway) {
                const Instant now = cluster[gateway].now();
                as_primary(gateway, ClockBeat{now, ClockBeat::Echo{now, now}});
            }
        }
    }
    void primary_takes_the_valve() {
        for (const Stance stance : {Stance::asks, Stance::holds}) {
            for (std::size_t gateway = 0; gateway < count; ++gateway)
                as_primary(gateway, wire::Interests{{{valve, stance, 1}}});
            run_for(500ms);
        }
    }
    void send_to_all(const wire::ToGateway& message) {
        for (std::size_t gateway = 0; gateway < count; ++gateway) cluster.send(gateway, message);
    }
    bool obeys(Term term) {
        cluster.send(0, wire::Command{valve, first_serial_of(term) + 9, {1, 2, 3, 4, 5}, cluster[0].now() + 60ms});
        cluster.run_for(10ms);
        return !std::exchange(cluster[0].commands, {}).empty();
    }
    [[nodiscard]] bool has_vote() const {
        return std::ranges::any_of(cluster.received, [](const auto& each) {
            const auto* news = std::get_if<wire::Owners>(&each.second);
            return news != nullptr && std::ranges::count(news->owners, 1U, &wire::Owner::controller) > 0;
        });
    }

    /// The rows of one kind on the disks of these gateways, merged as a client does.
    std::vector<wire::HistoryRow> stored(wire::RowKind kind, const std::vector<std::size_t>& disks = {0, 1, 2}) {
        wire::HistoryRows merged;
        for (const std::size_t disk : disks) {
            for (const auto& [position, entry] : cluster[disk].disk.entries) {
                for_each_batch(entry, [&](const wire::Batch& batch) {
                    for_each_row(batch, [&](const BatchRow& row) {
                        if (row.kind == kind) add_once(merged, row.whole(batch));
                    });
                });
            }
        }
        std::vector<wire::HistoryRow> rows;
        for (const auto& [serial, alike] : merged) rows.insert(rows.end(), alike.begin(), alike.end());
        std::ranges::sort(rows, {}, &wire::HistoryRow::at);
        return rows;
    }
    std::vector<std::string> trail(AuditEvent event, const std::vector<std::size_t>& disks = {0, 1, 2}) {
        std::vector<std::string> lines;
        for (const wire::HistoryRow& row : stored(wire::RowKind::audit, disks)) {
            const wire::AuditEntry entry = wire::audit_entry(row);
            if (entry.event == event) lines.push_back(entry.who + ": " + entry.detail);
        }
        return lines;
    }
    [[nodiscard]] Directory with_limit() const {
        Directory changed = cluster.directory;
        changed.version = 2;
        changed.ranges.push_back({valve, {0, 50}});
        return changed;
    }

    static constexpr LinkId link{1000};
    std::size_t count;
    Cluster cluster;
};

const Permit only_commands{.may_command = true};
const wire::Interests ousting{{{valve, Stance::ousts, 2}}};

TEST(Permits, WithoutTheRightToTakeOverNoMessageOustsAWorkingController) {
    for (const std::size_t gateways : {3, 9}) {
        Room room(only_commands, gateways);
        room.primary_takes_the_valve();
        for (const Stance stance : {Stance::ousts, Stance::holds}) {
            room.send_to_all(wire::Interests{{{valve, stance, 2}}});
            room.run_for(2s);
        }
        EXPECT_FALSE(room.has_vote());
        EXPECT_FALSE(room.obeys(1));
        EXPECT_FALSE(room.obeys(2));
        room.send_to_all(wire::Checkpoints{{{valve, first_serial_of(2), {1}}}});
        room.send_to_all(wire::Hello{2, "primary"});
        room.run_for(100ms);
        EXPECT_THAT(room.cluster.pulses[0].trouble, HasSubstr("another controller's number"));
        EXPECT_THAT(room.trail(AuditEvent::refusal), ::testing::Contains("ann: may not take over flow 2"));
        EXPECT_THAT(room.trail(AuditEvent::takeover), IsEmpty());
    }
}

TEST(Permits, AStandbyNeedsNoRightToReplaceAControllerThatHasFailed) {
    enum class Failure : std::uint8_t { silent, heard_by_a_minority, stranded };
    for (const Failure failure : {Failure::silent, Failure::heard_by_a_minority, Failure::stranded}) {
        Room room(only_commands);
        room.primary_takes_the_valve();
        room.send_to_all(ousting);
        room.run_for(200ms);
        ASSERT_FALSE(room.has_vote());
        if (failure == Failure::stranded)
            room.as_primary(
                0, wire::Claims{.claims = {{.flow = valve, .next_serial = first_serial_of(1), .stranded = true}}});
        room.run_for(750ms, failure == Failure::stranded ? 3 : failure == Failure::silent ? 0 : 1);
        EXPECT_TRUE(room.has_vote());
        EXPECT_TRUE(room.obeys(2));
        EXPECT_THAT(room.trail(AuditEvent::refusal), IsEmpty());
    }
}

TEST(Permits, AClientThatIsLimitedToOneFlowGetsAndChangesNothingOfTheOthers) {
    Room room({.may_command = true, .only = {"Flow 0"}});
    Cluster& cluster = room.cluster;
    for (const auto& [gateway, message] : cluster.received) {
        if (const auto* lists = std::get_if<wire::DirectoryUpdate>(&message)) {
            EXPECT_THAT(lists->directory.flows, ElementsAre(cluster.directory.flows.front()));
        }
    }
    for (const FlowId flow : {sensor, other_sensor, valve}) cluster.hear(0, flow);
    cluster.send(0, wire::Notes{1, {{sensor, wire::RowKind::status, 1}, {other_sensor, wire::RowKind::status, 2}}});
    cluster.send(0, wire::Grants{{{other_sensor, FlowState::admitted}}});
    room.send_to_all(wire::Interests{{{valve, Stance::asks, 1}}});
    cluster.run_for(100ms);
    cluster.send(0, wire::LastArrivalsWanted{});
    cluster.run_for(10ms);

    EXPECT_EQ(std::get<wire::LastArrivals>(cluster.received.back().second).arrivals.size(), 1);
    ASSERT_EQ(cluster.handovers.size(), 1);
    EXPECT_EQ(cluster.handovers[0].arrival.flow, sensor);
    EXPECT_EQ(room.stored(wire::RowKind::status).size(), 1);
    EXPECT_FALSE(cluster[0].grants.contains(other_sensor));
    EXPECT_FALSE(room.has_vote());
    EXPECT_FALSE(room.obeys(1));
    EXPECT_EQ(cluster.history(0, sensor).rows.size(), 1);
    for (const FlowId flow : {other_sensor, wire::audit_flow})
        EXPECT_THAT(cluster.history(0, flow).loss, HasSubstr("may not read"));
    const wire::HistoryRequest by_the_side{1, other_sensor, wire::RowKind::gateway, {}, cluster.utc() + 1h, 0, 9, true};
    EXPECT_THAT(cluster.ask(0, by_the_side).rows, IsEmpty());
}

TEST(Permits, AClientMayCloseAFlowThatHasJustLeftItsLoopAndNothingMore) {
    Room room({.may_command = true, .only = {"L1"}});
    Cluster& cluster = room.cluster;
    const auto move_to = [&](const std::string& loop) {
        cluster.directory.flows.front().loop = loop;
        const std::uint64_t made_from = cluster.directory.version++;
        room.as_primary(0, wire::DirectoryUpdate{cluster.directory, made_from});
        room.run_for(1s);
        ASSERT_EQ(cluster[0].mesh_directory.flows.front().loop, loop);
    };
    move_to("L1");
    cluster.send(0, wire::Grants{{{sensor, FlowState::admitted}}});
    move_to("L2");
    ASSERT_EQ(cluster[0].grants.at(sensor).state, FlowState::admitted);
    cluster.send(0, wire::Grants{{{sensor, FlowState::closed}}});
    cluster.send(0, wire::Notes{1, {{sensor, wire::RowKind::status, 1}}});
    room.run_for(6s);
    EXPECT_EQ(room.stored(wire::RowKind::status).size(), 1);

    cluster.send(0, wire::Grants{{{sensor, FlowState::admitted}}});
    cluster.send(0, wire::Notes{2, {{sensor, wire::RowKind::status, 2}}});
    room.run_for(1s);
    EXPECT_EQ(cluster[0].grants.at(sensor).state, FlowState::closed);
    EXPECT_EQ(room.stored(wire::RowKind::status).size(), 1);
}

TEST(Permits, AClientIsTurnedAwayAtItsEndThoughItIsConnected) {
    Room room({.may_command = true, .until = UtcTime{std::chrono::days{20'000} + 3s}});
    EXPECT_TRUE(room.obeys(1));
    room.cluster.run_for(3s);
    EXPECT_FALSE(room.obeys(1));
    EXPECT_THAT(room.cluster.pulses[0].trouble, HasSubstr("ended at 2024-10-04T00:00:03Z"));
}

TEST(Permits, OnlyTheRightToConfigureChangesTheLists) {
    Room room({.may_command = true, .may_take_over = true});
    room.cluster.propose(0, room.with_limit());
    room.run_for(1s);
    EXPECT_EQ(room.cluster[0].mesh_directory.version, 1);
    EXPECT_THAT(room.trail(AuditEvent::refusal), ElementsAre("ann: may not change the plant"));
}

TEST(Audit, NoClientWritesUnderAnothersNameOrIntoTheTrail) {
    Room room(Permit::full());
    room.cluster.send(0, wire::Notes{1, {wire::audit_row({.event = AuditEvent::revocation, .who = "boss"}, "")}});
    Serial serial = 0;
    for (const char* issuer : {"ann", "ann for 10.0.0.7", "primary"})
        room.cluster.send(
            0, wire::Notes{2, {{valve, wire::RowKind::command, ++serial, UtcTime{serial * 1s}, {}, {}, 0, issuer}}});
    room.cluster.send(0, wire::OwnRefusal{1, "a\tb\nc"});
    room.run_for(100ms);
    EXPECT_THAT(room.trail(AuditEvent::revocation), IsEmpty());
    const auto by = [](const char* issuer) { return ::testing::Field(&wire::HistoryRow::text, issuer); };
    EXPECT_THAT(room.stored(wire::RowKind::command),
                ElementsAre(by("ann"), by("ann for 10.0.0.7"), by("ann for primary")));
    EXPECT_THAT(room.trail(AuditEvent::refusal), ::testing::Contains(R"(ann: "a\tb\nc")"));
}

TEST(Audit, ATakeoverIsOneEntryAndARestartedGatewayAddsNone) {
    Room room(Permit::full());
    room.primary_takes_the_valve();
    room.send_to_all(ousting);
    room.run_for(100ms);
    const wire::Interests holding{{{valve, Stance::holds, 2}}};
    room.send_to_all(holding);
    room.run_for(1s);
    room.cluster.stop(0);
    room.cluster.start(0);
    room.cluster.send(0, holding);
    room.cluster.run_for(1s);
    EXPECT_THAT(room.trail(AuditEvent::charge), ElementsAre("primary: flow 2"));
    EXPECT_THAT(room.trail(AuditEvent::takeover), ElementsAre("ann: flow 2 from primary"));
}

/// Ann replaces a primary that only the first gateway hears, and reaches that one only later.
std::size_t takeovers_after_a_split(Permit permit) {
    Room room(std::move(permit));
    room.primary_takes_the_valve();
    room.run_for(2s, 1);
    for (const Stance stance : {Stance::asks, Stance::holds}) {
        for (const std::size_t gateway : {1, 2}) room.cluster.send(gateway, wire::Interests{{{valve, stance, 2}}});
        room.run_for(500ms, 1);
    }
    room.cluster.send(0, wire::Interests{{{valve, Stance::holds, 2}}});
    room.run_for(1s, 1);
    EXPECT_THAT(room.trail(AuditEvent::charge), ::testing::Contains("ann: flow 2"));
    return room.trail(AuditEvent::takeover).size();
}

TEST(Audit, AStandbysChargeIsNoTakeoverToAGatewayThatMissedTheVote) {
    EXPECT_EQ(takeovers_after_a_split(only_commands), 0);
}

TEST(Audit, KnownIssueSuchAChargeIsAlsoShownAsATakeoverIfTheStandbyHasThatRight) {
    expect_known_issue(takeovers_after_a_split(Permit::full()),
                       {.right = ::testing::Eq(0), .at_worst = ::testing::Le(1)});
}

TEST(Audit, WheneverItsGatewayIsLostAChangeThatLivesOnHasItsEntry) {
    int changes = 0;
    for (Duration delay = 0us; delay < 5ms; delay += 100us) {
        Room room(Permit::full());
        room.cluster.propose(0, room.with_limit());
        room.cluster.run_for(delay);
        room.cluster.power_off(0);
        room.cluster.run_for(2s);
        if (room.cluster[1].mesh_directory.version == 1) continue;
        ++changes;
        EXPECT_THAT(room.trail(AuditEvent::change, {1}),
                    ElementsAre("ann: version 2: ~ flow flow 2: min (none) -> 0, max (none) -> 50"));
    }
    EXPECT_GT(changes, 10);
}

TEST(Audit, RefusalsThatAClientReportsToEveryGatewayAreCountedOnce) {
    Room room({});
    for (std::uint64_t number = 0; number < 3; ++number) room.send_to_all(wire::OwnRefusal{number, "no"});
    room.run_for(AuditTrail::counting_time + 1s);
    EXPECT_THAT(room.trail(AuditEvent::refusal), ElementsAre("ann: no", ::testing::StartsWith("ann: 2 more since")));
}

TEST(Audit, AnEntryOutlastsAFloodOfRefusalsWhileNoDiskWorks) {
    Room room({});
    Cluster& cluster = room.cluster;
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster[gateway].disk_full = true;
    cluster.act(0, [](WiredSide& side, Instant now) { side.revoke(now, {"bob"}); });
    constexpr std::uint64_t flood = 30'000;
    for (std::uint64_t number = 0; number < flood; ++number) {
        cluster.send(0, wire::OwnRefusal{number, std::string(number % 3 * 1000, 'x') + std::to_string(number)});
        cluster.run_for(1ms);
    }
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster[gateway].disk_full = false;
    cluster.run_for(40s);
    EXPECT_THAT(room.trail(AuditEvent::revocation, {1}), ElementsAre("gateway's folder: bob"));
    const std::vector<std::string> refusals = room.trail(AuditEvent::refusal, {1});
    EXPECT_LE(refusals.size(), 2 * AuditTrail::most_kinds + 1);
    std::uint64_t counted = 0;
    for (const std::string& line : refusals)
        counted += line.find(" more since ") == std::string::npos ? 1 : std::stoul(line.substr(line.find(' ')));
    EXPECT_EQ(counted, flood);
}

TEST(Audit, TheTrailOutlivesTheReadingsOfItsTimeAndARestart) {
    Cluster cluster(3, {.retention = {.bytes = 1 << 20}});
    std::vector<std::string> names;
    while (names.size() < 5) names.push_back(fmt::format("client-{}", names.size()));
    cluster.act(0, [&](WiredSide& side, Instant now) { side.revoke(now, names); });
    cluster.run_with_readings(3s, 3ms);
    const UtcTime later = cluster.utc();
    const Serial last = *cluster.on_disk(1).rbegin();
    while (cluster.on_disk(1).contains(last)) cluster.run_with_readings(5s, 3ms);
    cluster.power_off(1);
    cluster.start(1);
    cluster.run_for(2s);

    wire::HistoryRequest request{.flow = wire::audit_flow, .kind = wire::RowKind::audit, .to = later, .limit = 2};
    std::vector<std::string> revoked;
    for (wire::HistoryReply page{.more = true}; page.more; request.from_serial = page.rows.back().serial + 1) {
        page = cluster.ask(1, request);
        ASSERT_FALSE(page.rows.empty());
        // No peer would refill it if this disk were new.
        EXPECT_THAT(page.gap, HasSubstr("retention"));
        for (const wire::HistoryRow& row : page.rows) revoked.push_back(wire::audit_entry(row).detail);
    }
    EXPECT_THAT(revoked, ::testing::UnorderedElementsAreArray(names));
    request.from_serial = 0;
    request.from = later;
    request.to = cluster.utc();
    EXPECT_THAT(cluster.ask(1, request).rows, IsEmpty());
}

TEST(Audit, EntriesThatAreOlderThanTheReadingsOutlastTheReplacementOfEveryDisk) {
    Cluster cluster(3, {.retention = {.bytes = 1 << 20}});
    constexpr std::size_t entries = 250;
    for (std::size_t entry = 0; entry < entries; ++entry) {
        cluster.act(0, [&](WiredSide& side, Instant now) {
            side.record(now, AuditEvent::backup, "ann", std::to_string(entry));
        });
    }
    cluster.run_with_readings(3s, 3ms);
    const wire::HistoryRequest request{
        .flow = wire::audit_flow, .kind = wire::RowKind::audit, .to = cluster.utc(), .limit = 1000};
    const Serial last = *cluster.on_disk(1).rbegin();
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        while (cluster.on_disk(gateway).contains(last)) cluster.run_with_readings(5s, 3ms);
    }
    const std::vector<wire::HistoryRow> trail = cluster.ask(0, request).rows;
    ASSERT_EQ(trail.size(), entries);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        replace_machine(cluster, gateway, Provisioned::later);
        cluster.start(gateway);
        cluster.run_for(10s);
        cluster.power_off(gateway);
        cluster.start(gateway);
        cluster.run_for(1s);
    }
    for (std::size_t gateway = 0; gateway < 3; ++gateway) EXPECT_TRUE(cluster.ask(gateway, request).rows == trail);
}

TEST(Audit, NoNumberOfRefusalsDisplacesAChangeFromTheArchive) {
    const auto row = [](AuditEvent event, std::size_t second) {
        return wire::audit_row({UtcTime{second * 1s}, event, "ann", "GW-1", "no"}, std::to_string(second));
    };
    Notes notes;
    Notes none;
    AuditArchive archive(none, notes);
    archive.add(row(AuditEvent::change, 0));
    for (std::size_t second = 1; second <= AuditArchive::most_of_an_event + 10; ++second)
        archive.add(row(AuditEvent::refusal, second));
    std::erase_if(notes, [](const auto& note) { return note.second.empty(); });
    EXPECT_EQ(notes.size(), 1 + AuditArchive::most_of_an_event);
    const auto oldest = AuditArchive(notes, none).find({UtcTime{}, UtcTime{11s}}, 0, 100);
    EXPECT_THAT(oldest, ::testing::UnorderedElementsAre(::testing::Field(&wire::HistoryRow::at, UtcTime{}),
                                                        ::testing::Field(&wire::HistoryRow::at, UtcTime{11s})));
}

}  // namespace
}  // namespace punctual::testing
