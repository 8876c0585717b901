#include <fmt/format.h>
#include <gmock/gmock.h>

#include <protozero/pbf_reader.hpp>
#include <random>

#include "modbus_plant.hpp"
#include "punctual/bridge/sparkplug/edge_node.hpp"
#include "support/known_issue.hpp"

namespace punctual::bridge::sparkplug {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// An edge node between a plant and a broker that the test works by hand. Each reading of the pressure has the value
/// of its serial. History is followed in pages of ten rows, and the cursor is the number of rows passed.
class SparkplugNode : public testing::Test, public NodeDriver {
protected:
    [[nodiscard]] UtcTime time_of_day() const override { return plant.date(); }
    void publish(std::string_view type, std::string payload) override {
        births += type == "NBIRTH" ? 1 : 0;
        has_sent_fault |= type == "NDATA" && payload.find("fault") != std::string::npos;
        for (protozero::pbf_reader fields(payload); type == "NDATA" && fields.next(2);) take(fields.get_message());
    }
    void probe() override {}
    void hang_up() override { ++hang_ups; }
    void follow(std::optional<HistoryCursor> after) override {
        followed = after ? static_cast<std::size_t>(after->until.time_since_epoch().count()) : 0;
    }
    std::optional<FollowedPage> next_page() override {
        if (followed == plant.stored.size() || plant.stored[followed].at + 3s > plant.date()) return std::nullopt;
        HistoryPage page;
        for (; page.rows.size() < 10 && followed < plant.stored.size(); ++followed)
            page.rows.push_back(plant.stored[followed]);
        page.cursor.until = UtcTime{Duration{followed}};
        return FollowedPage{page, plant.listed.version};
    }

    void take(protozero::pbf_reader metric) {
        std::optional<int> value;
        bool has_serial = false;
        while (metric.next()) {
            if (metric.tag() == 12) {
                value = static_cast<int>(metric.get_float());
            } else if (metric.tag() == 9) {
                for (protozero::pbf_reader set = metric.get_message(); set.next(2);)
                    has_serial = set.get_message().next(4);
            } else {
                metric.skip();
            }
        }
        if (value && has_serial) in_flight.push_back(*value);
    }
    Reading sample() { return plant.store(pressure, {static_cast<double>(plant.stored.size())}, {}); }
    void arrive() {
        for (const int serial : std::exchange(in_flight, {})) ++heard[serial];
    }
    void turn() {
        arrive();
        node.on_answer();
        plant.time += EdgeNode::batch_gap;
        node.poll();
    }
    void run(Duration time, bool with_readings = true) {
        for (const Instant end = plant.time + time; plant.time < end; turn()) {
            if (with_readings) plant.deliver(sample());
        }
    }
    void host_says(bool online, int timestamp) {
        EXPECT_TRUE(node.on_host_state(fmt::format(R"({{"online": {}, "timestamp": {}}})", online, timestamp)));
    }
    void connect(int host_since = 100) {
        node.on_connected(0);
        host_says(true, host_since);
        turn();
    }
    /// After time enough to catch up, the serials that were heard so many times.
    std::vector<int> heard_times(int times) {
        run(10s, false);
        std::vector<int> serials;
        for (int serial = 0; serial < std::ssize(plant.stored); ++serial) {
            if (heard[serial] == times) serials.push_back(serial);
        }
        return serials;
    }

    /// One session of the host has ended. No row is lost, and only those of its last seconds have come again, once.
    void expect_repeats_only_of(int first_serial, int end_serial) {
        EXPECT_THAT(heard_times(0), IsEmpty());
        const std::vector<int> again = heard_times(2);
        EXPECT_THAT(again, testing::Each(testing::AllOf(testing::Ge(first_serial), testing::Lt(end_serial))));
        EXPECT_EQ(heard_times(1).size() + again.size(), plant.stored.size());
    }

    /// The node sees the host's birth, so the broker does have that session.
    void connect_before_host(int host_since = 100) {
        node.on_connected(0);
        host_says(false, host_since - 1);
        host_says(true, host_since);
        turn();
    }
    /// The broker answers, and no host listens.
    void run_unheard(Duration time) {
        for (const Instant end = plant.time + time; plant.time < end; turn()) {
            plant.deliver(sample());
            in_flight.clear();
        }
        in_flight.clear();
    }

    /// Those of `resend`, and of the second between two bookmarks.
    static constexpr int most_resent = 300;

    ModbusPlant plant;
    ProcessImage image{plant};
    std::size_t followed = 0;
    int births = 0;
    int hang_ups = 0;
    bool has_sent_fault = false;
    std::vector<int> in_flight;
    std::map<int, int> heard;
    EdgeNode node{plant, image, *this, {.primary_host = "scada", .resend = 5s}, {{.until = UtcTime{}}}};
};

TEST_F(SparkplugNode, OnlyTheBatchInDoubtIsRepeated) {
    connect();
    run(1s);
    const std::vector<int> in_doubt = in_flight;
    ASSERT_THAT(in_doubt, ElementsAre(49));
    arrive();
    node.on_disconnected();
    run(10s);
    connect();
    EXPECT_THAT(heard_times(0), IsEmpty());
    EXPECT_EQ(heard_times(2), in_doubt);
    EXPECT_THAT(node.bookmark().beyond, IsEmpty());
}

TEST_F(SparkplugNode, EachRowComesOnceThroughAnyRunOfOutagesStallsAndRebirths) {
    std::mt19937 random(1);
    connect();
    for (int step = 0; step < 2000; ++step) {
        const Duration time = 20ms * (1 + random() % 200);
        switch (random() % 6) {
            case 0:
                in_flight.clear();
                node.on_disconnected();
                run(time);
                connect();
                break;
            case 1:
                for (const Instant end = plant.time + time; plant.time < end; plant.time += 20ms) {
                    plant.deliver(sample());
                    node.poll();
                }
                break;
            case 2:
                node.on_rebirth_request();
                break;
            case 3:
                for (auto rows = random() % 300; rows > 0; --rows) sample();
                break;
            default:
                run(time / 20);
        }
    }
    EXPECT_EQ(heard_times(1).size(), plant.stored.size());
    EXPECT_GT(node.counts().live, 1000);
}

TEST_F(SparkplugNode, AReadingThatHistoryHasOvertakenIsNotSentAgain) {
    connect();
    Reading late = sample();
    run(4s, false);
    late.sent_after = plant.time;
    plant.deliver(late);
    EXPECT_THAT(heard_times(1), ElementsAre(0));
}

TEST_F(SparkplugNode, ItIsBornOnlyWhileTheHostsLatestStateIsOnline) {
    node.on_connected(0);
    for (const char* text : {"ONLINE", "", "[]", R"({"online": true})", R"({"online": 1, "timestamp": 1})"})
        EXPECT_FALSE(node.on_host_state(text));
    host_says(false, 100);
    host_says(true, 99);
    run(1s);
    EXPECT_EQ(births, 0);
    host_says(true, 100);
    host_says(false, 99);
    run(1s);
    host_says(true, 100);
    EXPECT_EQ(births, 1);
    EXPECT_EQ(hang_ups, 0);
    host_says(false, 101);
    in_flight.clear();
    EXPECT_EQ(hang_ups, 1);
    const int had = heard.rbegin()->first + 1;
    connect(102);
    expect_repeats_only_of(0, had);
}

TEST_F(SparkplugNode, AHostsWillLeaveOrNewSessionBringsTheLastSecondsAgain) {
    for (const auto& [is_online, since] : {std::pair(false, 100), {false, 101}, {true, 101}}) {
        connect_before_host();
        run(20s);
        turn();
        const auto sent = static_cast<int>(plant.stored.size());
        host_says(is_online, since);
        turn();
        connect_before_host();
        const std::vector<int> again = heard_times(2);
        EXPECT_THAT(heard_times(0), IsEmpty());
        EXPECT_THAT(std::ranges::count_if(again, [&](int serial) { return serial >= sent - 1000; }),
                    testing::AllOf(testing::Ge(249), testing::Le(300)));
    }
}

TEST_F(SparkplugNode, AWillFromABrokerThatIsShuttingDownBringsOnlyTheLastSecondsAgain) {
    connect();
    run(20s);
    turn();
    host_says(false, 100);
    node.on_disconnected();
    run(1s);
    connect(101);
    expect_repeats_only_of(1000 - most_resent, 1000);
}

TEST_F(SparkplugNode, WhatABrokerHeldAsItDiedComesAgainHoweverLongItIsGone) {
    connect_before_host();
    run(20s);
    run_unheard(4s);
    node.on_disconnected();
    run(60s);
    connect(101);
    expect_repeats_only_of(1200 - most_resent, 1000);
}

TEST_F(SparkplugNode, KnownIssueWhatABrokerHeldAsItDiedIsLostIfTheHostKeepsItsTimestamp) {
    connect_before_host();
    run(20s);
    run_unheard(4s);
    node.on_disconnected();
    run(60s);
    connect();
    expect_known_issue(heard_times(0).size(), {.right = testing::Eq(0U), .at_worst = testing::Le(200U)});
}

TEST_F(SparkplugNode, ADeadHostsRestoredStateCostsNoRow) {
    connect_before_host();
    run(20s);
    for (int outage = 0; outage < 2; ++outage) {
        in_flight.clear();
        node.on_disconnected();
        run(20s);
        connect();
        run_unheard(30s);
    }
    host_says(true, 101);
    connect(101);
    expect_repeats_only_of(1000 - most_resent, 1000);
}

TEST_F(SparkplugNode, KnownIssueADeadHostsStateThatStandsForAnHourIsBelievedOnceTheConnectionEnds) {
    connect();
    run_unheard(20s);
    plant.time += 1h;
    run_unheard(10s);
    node.on_disconnected();
    connect(101);
    expect_known_issue(heard_times(0).size(), {.right = testing::Eq(0U), .at_worst = testing::Le(1250U)});
}

TEST_F(SparkplugNode, ANewNodeGoesBackToWhatTheHostOfTheLastHadOnlyIfThatSessionHasEnded) {
    connect_before_host();
    run(20s);
    node.on_disconnected();
    const FedHost host = node.fed_host().value();
    ASSERT_LT(host.has_had.cursor.until, node.bookmark().cursor.until);
    EdgeNode next{plant, image, *this, {.primary_host = "scada", .resend = 5s}, node.bookmark(), host};
    next.on_connected(1);
    next.on_host_state(R"({"online": true, "timestamp": 100})");
    EXPECT_EQ(next.bookmark().cursor.until, node.bookmark().cursor.until);
    next.on_host_state(R"({"online": false, "timestamp": 100})");
    EXPECT_EQ(next.bookmark().cursor.until, host.has_had.cursor.until);
}

TEST_F(SparkplugNode, AStoredRowIsJudgedByTheLimitsOfItsTime) {
    for (int row = 0; row < 10; ++row) sample();
    plant.store(pressure, {1}, {});
    plant.listed.ranges.insert(plant.listed.ranges.begin(), {pressure, {0, 5}});
    plant.change_meter(plant.listed.instruments.of(meter).variables);
    connect();
    run(10s, false);
    EXPECT_EQ(heard[9], 1);
    EXPECT_FALSE(has_sent_fault);
}

TEST_F(SparkplugNode, AStoredWholeNumberIsNotRoundedToFitAFloat) {
    for (const double total : {7, 16'777'509}) plant.store(meter, {total, 0}, {});
    plant.listed.instruments.add_revisions({{meter, {}, 9, plant.listed.instruments.of(meter).variables}});
    plant.change_meter({{"total", ValueType::float32}});
    connect();
    run(10s, false);
    EXPECT_THAT(heard, ElementsAre(testing::Key(7)));
}

TEST_F(SparkplugNode, HistoryKeepsUpOverAFarLink) {
    connect();
    for (int round_trip = 0; round_trip < 100; ++round_trip) {
        for (int row = 0; row < 240; ++row) sample();
        plant.time += 600ms;
        turn();
    }
    EXPECT_GE(heard.size(), 90U * 240);
}

TEST_F(SparkplugNode, HistoryComesNoFasterThanItsLimit) {
    for (int row = 0; row < 100'000; ++row) sample();
    plant.time += 4s;
    connect();
    run(2s, false);
    EXPECT_NEAR(heard.size(), 2 * EdgeNode::historical_rows_a_second, 2000);
}

TEST(SparkplugPayload, AWholeNumberIsReadByItsOwnTypeOrElseThatOfTheBirth) {
    const auto read = [](DataType sent_as, auto bits, DataType born_as) {
        return Write{.type = sent_as, .value = bits}.number(born_as);
    };
    using enum DataType;
    EXPECT_EQ(read(unknown, 0xFFFDU, int16), -3);
    EXPECT_EQ(read(unknown, 0xFFFFFFFDU, int16), -3);
    EXPECT_EQ(read(int32, 0xFFFDU, int16), 65533);
    EXPECT_EQ(read(uint32, 0xFFFFFFFDU, int64), 4294967293);
    EXPECT_EQ(read(unknown, std::uint64_t{0xFFFFFFFD}, int64), 4294967293);
    EXPECT_EQ(read(string, 1U, int16), std::nullopt);
}

TEST(SparkplugPayload, ACommandThatIsCutShortOrGarbledThrowsNothing) {
    const std::string whole = encode_payload(UtcTime{5s}, 0, std::array{Metric{"a/b", 7, {}, DataType::float32, 1.5}});
    ASSERT_EQ(decode_command(whole).value().writes.at(0).number(DataType::unknown), 1.5);
    for (std::size_t place = 0; place < whole.size(); ++place) {
        EXPECT_NO_THROW(decode_command(whole.substr(0, place)));
        for (int byte = 0; byte < 256; ++byte)
            EXPECT_NO_THROW(decode_command(std::string(whole).replace(place, 1, 1, static_cast<char>(byte))));
    }
}

}  // namespace
}  // namespace punctual::bridge::sparkplug
