#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

class Scan : public ::testing::Test {
protected:
    Scan() {
        request.flows.add({0, 10});
        request.kinds.add(number(wire::RowKind::arrival));
        cluster.run_with_readings(1s, 10ms);
        cluster.run_for(100ms);
    }

    wire::ScanReply ask() {
        cluster.received.clear();
        cluster.send(0, request);
        for (int tries = 0; tries < 5000; ++tries) {
            cluster.run_for(1ms);
            for (const auto& [gateway, message] : cluster.received) {
                if (const auto* reply = std::get_if<wire::ScanReply>(&message)) return *reply;
            }
        }
        throw std::runtime_error("no reply");
    }

    static std::set<Serial> serials_in(const wire::ScanReply& reply) {
        std::set<Serial> serials;
        for_each_encoded<wire::Batch>(reply.batches, [&](const wire::Batch& batch) {
            for_each_row(batch, [&](const BatchRow& row) { serials.insert(row.serial); });
        });
        return serials;
    }

    /// Asks until the round has ended.
    std::set<Serial> read_round() {
        std::set<Serial> serials;
        for (bool more = true; more;) {
            const wire::ScanReply reply = ask();
            serials.merge(serials_in(reply));
            request.known.add(reply.covered);
            more = reply.reached.has_value();
        }
        return serials;
    }

    /// Makes the gateway's entries unreadable, or readable again.
    void flip_bits() {
        for (auto& [position, entry] : cluster[0].disk.entries) entry.at(8) ^= 1;
    }

    /// Asks as a new client would, and returns how long the gateway took to begin its read.
    Duration time_until_read() {
        const Instant asked_at = cluster.now();
        const std::size_t reads = cluster[0].reads;
        ++request.scan;
        cluster.send(0, request);
        while (cluster[0].reads == reads) cluster.run_for(1us);
        return cluster.now() - asked_at;
    }

    Cluster cluster{3};
    wire::TimeSpan always{UtcTime{}, cluster.utc() + 1h};
    wire::ScanRequest request{.scan = 1, .span = always, .awaited = always};
};

TEST_F(Scan, AFollowerIsSentEachBatchOnce) {
    request.follows = true;
    const std::set<Serial> first = serials_in(ask());
    EXPECT_EQ(first, cluster.on_disk(0));
    EXPECT_THAT(serials_in(ask()), ::testing::IsEmpty());
    const Serial later = cluster.hear(1);
    cluster.run_for(50ms);
    EXPECT_THAT(serials_in(ask()), ::testing::ElementsAre(later));
}

TEST_F(Scan, ASegmentThatTheClientHasIsNotRead) {
    request.known = ask().covered;
    const std::size_t reads = cluster[0].reads;
    ++request.scan;
    EXPECT_TRUE(ask().covered.empty());
    EXPECT_EQ(cluster[0].reads, reads);
}

TEST_F(Scan, TheGatewayRestsThreeTimesAsLongAsASegmentKeptItBusy) {
    EXPECT_LT(time_until_read(), 1ms);
    cluster.run_for(cluster[0].read_time);
    // By its clock, its next event comes this much later.
    cluster[0].clock_offset += 10ms;
    // The loop also rests while the disk is read.
    const Duration rest = time_until_read() + cluster[0].read_time;
    EXPECT_GE(rest, 30ms);
    EXPECT_LT(rest, 31ms);
}

TEST_F(Scan, AnExportHasTheRowsThatAreMendedWhileItsReaderIsBusy) {
    cluster.run_with_readings(1min, 2ms);
    cluster.run_for(100ms);
    const std::set<Serial> stored = cluster.on_disk(0);
    const wire::ScanReply first = ask();
    ASSERT_TRUE(first.reached);
    request.known = first.covered;

    flip_bits();
    ASSERT_NE(cluster.history(0).gap, "");
    cluster.run_for(20s);
    ASSERT_EQ(cluster.history(0).gap, "");
    std::set<Serial> exported = read_round();
    exported.merge(serials_in(first));
    EXPECT_EQ(exported.size(), stored.size());
}

TEST_F(Scan, AnExportEndsThoughRowsKeepComing) {
    cluster.run_with_readings(1min, 2ms);
    cluster.run_for(100ms);
    const std::set<Serial> stored = cluster.on_disk(0);
    std::set<Serial> exported;
    for (bool more = true; more; cluster.run_with_readings(20s, 2ms)) {
        ASSERT_LT(cluster.heard.size(), 20 * stored.size());
        const wire::ScanReply reply = ask();
        exported.merge(serials_in(reply));
        more = reply.reached.has_value();
        cluster.run_for(1s);
    }
    EXPECT_EQ(exported, stored);
}

TEST_F(Scan, AFollowerGetsTheRowsThatWereUnreadableForAMoment) {
    request.follows = true;
    for (const std::size_t peer : {1, 2}) cluster.power_off(peer);
    const std::set<Serial> stored = cluster.on_disk(0);
    flip_bits();
    EXPECT_THAT(read_round(), ::testing::IsEmpty());
    flip_bits();
    cluster.run_for(10s);
    ASSERT_EQ(cluster.history(0).rows.size(), stored.size());
    EXPECT_EQ(read_round(), stored);
}

TEST_F(Scan, OneThatWaitsBehindOthersIsToldSoWithinSeconds) {
    cluster[0].read_time = 1500ms;
    for (int others = 0; others < 6; ++others, ++request.scan) cluster.send(0, request);
    cluster.received.clear();
    cluster.send(0, request);
    cluster.run_for(2s);
    EXPECT_TRUE(std::ranges::any_of(cluster.received, [&](const auto& message) {
        const auto* reply = std::get_if<wire::ScanReply>(&message.second);
        return reply != nullptr && reply->scan == request.scan && reply->reached < always.from;
    }));
}

TEST_F(Scan, ADiskThatHangsIsReported) {
    cluster[0].read_time = 1h;
    EXPECT_THAT(ask().standing.gap, ::testing::HasSubstr("does not answer"));
}

}  // namespace
}  // namespace punctual::testing
