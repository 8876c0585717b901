#include <gmock/gmock.h>

#include <set>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

using ::testing::ElementsAre;

void expect_true_times(Cluster& cluster, const wire::HistoryReply& history, Duration most_uncertainty) {
    for (const wire::HistoryRow& row : history.rows) {
        const UtcTime truth = cluster.utc() - (cluster.now() - cluster.heard[row.serial]);
        ASSERT_LE(row.at, truth);
        ASSERT_GE(row.at + row.uncertainty, truth);
        ASSERT_LE(row.uncertainty, most_uncertainty);
    }
}

TEST(History, PagesGiveEachReadingOnceAndInOrderWithoutReadingEverythingAgain) {
    Cluster cluster(3);
    cluster.hear(0);
    // A second gateway hears the first reading too.
    cluster.act(1, [](WiredSide& side, Instant now) { side.on_arrival(now, {sensor, 0, {0, 0, 0, 0, 0}, now}); });
    cluster.run_with_readings(1min, 4ms);
    const std::size_t count = cluster.heard.size();
    cluster.run_with_readings(1s, 4ms, other_sensor);

    const wire::HistoryReply history = cluster.history(2, sensor, 5000);
    ASSERT_EQ(history.rows.size(), count);
    for (Serial serial = 0; serial < count; ++serial) {
        ASSERT_EQ(history.rows[serial].serial, serial);
        ASSERT_EQ(ByteReader(view(history.rows[serial].payload)).take_uint(5), serial);
    }
    const std::size_t segments = cluster[2].disk.notes.size() + 1;
    EXPECT_LT(cluster[2].reads, 2 * segments + 2 * count / 5000);
}

TEST(History, ASpanGivesOnlyItsRows) {
    Cluster cluster(3);
    cluster.run_with_readings(1s, 100ms);
    const UtcTime from = cluster.utc() - 10ms;
    cluster.run_with_readings(1s, 100ms);
    const auto reply = cluster.ask(0, {1, sensor, wire::RowKind::arrival, from, from + 200ms, 0, 100});
    ASSERT_EQ(reply.rows.size(), 6);
    EXPECT_EQ(reply.rows.front().serial, 30);
    EXPECT_FALSE(reply.more);
}

TEST(History, OneClocksStepChangesNoSampleTime) {
    Cluster cluster(3);
    cluster.run_with_readings(1s, 10ms);
    cluster[2].clock_step = -5s;
    cluster.run_with_readings(2s, 10ms);
    expect_true_times(cluster, cluster.history(0), 1ms);
}

TEST(History, AWrongClockIsOutvotedWhileNoPeerAnswers) {
    Cluster cluster(3);
    cluster[2].clock_step = -24h;
    cluster.run_with_readings(1s, 10ms);
    cluster.partition({2});
    cluster.run_with_readings(2s, 10ms);
    cluster.partition({});
    cluster.run_for(5s);
    expect_true_times(cluster, cluster.history(2), 2ms);
}

TEST(History, AWrongClockIsOutvotedFromTheFirstMomentOfAPlannedRestart) {
    Cluster cluster(3);
    cluster[2].clock_step = -24h;
    cluster.run_for(1s);
    PlantClock::Reckoning left{};
    Instant left_at;
    cluster.act(2, [&](WiredSide& side, Instant now) {
        left = side.plant_time();
        left_at = now;
    });
    cluster.power_off(2);
    cluster.start(2);
    cluster.act(2, [&](WiredSide& side, Instant now) {
        // The cluster gives each start another monotonic clock, which a planned restart does not.
        side.resume(now, true, {left.offset - (now - left_at), left.error});
    });
    cluster.run_with_readings(1s, 10ms);
    expect_true_times(cluster, cluster.history(2), 2ms);
}

TEST(History, ASampleTimeHoldsThoughTheMeshOverstatedTheAge) {
    Cluster cluster(3);
    const UtcTime sampled = cluster.utc() - 5ms;
    cluster.act(1, [](WiredSide& side, Instant now) {
        side.on_arrival(now, {sensor, 0, {0, 0, 0, 0, 0}, now - 60ms, 26ms});
    });
    cluster.run_for(1s);
    const wire::HistoryRow row = cluster.history(1).rows.at(0);
    EXPECT_LE(row.at, sampled);
    EXPECT_GE(row.at + row.uncertainty, sampled);
    EXPECT_LE(row.uncertainty, 61ms);
}

TEST(History, TwoClocksThatDisagreeShowInTheUncertainty) {
    Cluster cluster(2);
    cluster[1].clock_step = 5s;
    cluster.run_with_readings(2s, 10ms);
    expect_true_times(cluster, cluster.history(0), 11s);
}

TEST(History, ASpanHasTheRowsThatAreTooUncertainToBeginInIt) {
    Cluster cluster(2);
    cluster[1].clock_step = 10min;
    cluster.run_with_readings(1s, 100ms);
    const UtcTime from = cluster.utc() - 10ms;
    cluster.run_with_readings(1s, 100ms);
    const auto expect_whole = [&] {
        std::set<Serial> serials;
        for (const auto& row : cluster.ask(0, {1, sensor, wire::RowKind::arrival, from, from + 200ms, 0, 100}).rows)
            serials.insert(row.serial);
        EXPECT_THAT(serials, ::testing::IsSupersetOf({30, 31, 32, 33, 34, 35}));
    };
    expect_whole();
    cluster.power_off(0);
    cluster.start(0);
    cluster.run_for(1s);
    expect_whole();
}

TEST(History, OrderSurvivesEveryClockSteppingBack) {
    Cluster cluster(3);
    cluster.run_with_readings(20s, 4ms);
    for (std::size_t i = 0; i < 3; ++i) cluster[i].clock_step = -1h;
    cluster.run_with_readings(20s, 4ms);
    const wire::HistoryReply history = cluster.history(0, sensor, 1000);
    ASSERT_EQ(history.rows.size(), cluster.heard.size());
    for (Serial serial = 0; serial < history.rows.size(); ++serial) ASSERT_EQ(history.rows[serial].serial, serial);
}

TEST(History, AControllersNotesOutliveTheGatewayThatTookThem) {
    Cluster cluster(3);
    const wire::HistoryRow row{valve, wire::RowKind::command, 7, cluster.utc(),
                               2ms,   {1, 2, 3, 4},           1, "controller for night shift"};
    cluster.received.clear();
    cluster.send(0, wire::Notes{42, {row}});
    cluster.run_for(5ms);
    ASSERT_EQ(cluster.received.size(), 1);
    EXPECT_EQ(std::get<wire::NotesKept>(cluster.received[0].second).batch, 42);
    cluster.power_off(0);
    EXPECT_THAT(cluster.ask(1, {1, valve, wire::RowKind::command, {}, cluster.utc(), 0, 10}).rows, ElementsAre(row));
    EXPECT_TRUE(cluster.history(1, valve).rows.empty());
}

TEST(History, ThatIsAskedAgainAfterAPassingReadErrorIsWhole) {
    Cluster cluster(2);
    cluster.run_with_readings(1s, 10ms);
    cluster.power_off(1);
    const wire::HistoryRequest request{1, sensor, wire::RowKind::arrival, {}, cluster.utc(), 0, 1000};
    const auto flip_bits = [&] {
        for (auto& [position, entry] : cluster[0].disk.entries) entry.at(8) ^= 1;
    };
    flip_bits();
    ASSERT_NE(cluster.ask(0, request).gap, "");
    flip_bits();
    cluster.run_for(10s);
    const wire::HistoryReply reply = cluster.ask(0, request);
    EXPECT_EQ(reply.gap, "");
    EXPECT_EQ(reply.rows.size(), cluster.heard.size());
}

// Earlier gateways labelled the bare rows of older clients, so stores can have both forms of one row.
TEST(History, HasACommandOnceThoughAGatewayLabelledACopy) {
    const wire::HistoryRow bare{valve, wire::RowKind::command, 7, UtcTime{1h}, 2ms, {1, 2, 3, 4}, 1, "night shift"};
    wire::HistoryRow labelled = bare;
    labelled.payload.label.meaning = Meaning::bare_float;
    for (const auto& copies : {std::array{bare, labelled}, std::array{labelled, bare}}) {
        wire::HistoryRows rows;
        for (const wire::HistoryRow& row : copies) add_once(rows, row);
        ASSERT_THAT(rows[7], ElementsAre(bare));
        EXPECT_EQ(rows[7][0].payload.label.meaning, Meaning::unstated) << "the label is of a later time";
    }
}

TEST(History, GivesTheEarlierDateOfTwoCopiesWhicheverComesFirst) {
    for (const wire::RowKind kind : {wire::RowKind::arrival, wire::RowKind::fail_safe}) {
        const wire::HistoryRow early{valve, kind, 7, UtcTime{1h}, 12ms, {1, 2, 3, 4}};
        const wire::HistoryRow late{valve, kind, 7, UtcTime{1h + 3ms}, 7ms, {1, 2, 3, 4}};
        for (const auto& copies : {std::array{early, late}, std::array{late, early}}) {
            wire::HistoryRows rows;
            std::map<Serial, wire::HistoryRow> changes;
            for (const wire::HistoryRow& row : copies) {
                add_once(rows, row);
                add_once(changes, row);
            }
            EXPECT_THAT(rows[7], ElementsAre(early));
            EXPECT_EQ(changes[7], early);
        }
    }
}

TEST(History, WarnsEachQueryForTheRowsThatAControllerDropped) {
    Cluster cluster(2);
    const UtcTime from = cluster.utc() - 1h;
    cluster.send(0,
                 wire::Notes{1, {{valve, wire::RowKind::dropped, 0, from, 10min, {}, number(wire::RowKind::command)}}});
    cluster.run_for(1s);
    const auto loss = [&](wire::RowKind kind, UtcTime at) {
        return std::ranges::count(cluster.ask(1, {1, valve, kind, at, at + 1s}).changes, wire::RowKind::dropped,
                                  &wire::HistoryRow::kind);
    };
    for (int count = 0; count < 2; ++count) EXPECT_EQ(loss(wire::RowKind::command, from + 9min), 1);
    EXPECT_EQ(loss(wire::RowKind::command, from + 11min), 0);
    EXPECT_EQ(loss(wire::RowKind::status, from), 0);
}

TEST(History, DatesACarriedCommandByItsSendingHoweverLongItsDeadline) {
    Cluster cluster(2);
    cluster.directory.flows.at(number(valve)).spec.deadline = 15s;
    ++cluster.directory.version;
    cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, cluster.directory); });
    cluster.run_for(1s);
    const UtcTime sent = cluster.utc();
    cluster.send(0, wire::Command{valve, 1, {1, 2, 3, 4, 5}, cluster[0].now() + longest_life, true});
    cluster.client_stopped = true;
    cluster.run_for(2s);
    cluster.client_stopped = false;
    const auto rows = cluster.ask(1, {1, valve, wire::RowKind::command, {}, cluster.utc(), 0, 10, true}).rows;
    ASSERT_EQ(rows.size(), 1);
    EXPECT_LE(abs(rows[0].at - sent), 10ms);
}

TEST(History, HasTheLastCommandsOfAClientThatFallsSilent) {
    Cluster cluster(2);
    const auto command = [&](Serial serial) {
        cluster.send(0, wire::Command{valve, serial, {1, 2, 3, 4, 5}, cluster[0].now() + 60ms, true});
    };
    cluster.after_client_beat = [&](std::size_t gateway) {
        cluster.send(gateway, wire::CommandsWritten{cluster.now() - 1s});
    };
    command(1);
    cluster.run_for(5s);
    command(2);
    cluster.client_stopped = true;
    cluster.run_for(2s);
    cluster.client_stopped = false;
    wire::HistoryRequest request{1, valve, wire::RowKind::command, {}, cluster.utc(), 0, 10};
    EXPECT_TRUE(cluster.ask(1, request).rows.empty());
    request.with_carried = true;
    const std::vector<wire::HistoryRow> rows = cluster.ask(1, request).rows;
    ASSERT_EQ(rows.size(), 1);
    EXPECT_EQ(rows[0].serial, 2);
}

}  // namespace
}  // namespace punctual::testing
