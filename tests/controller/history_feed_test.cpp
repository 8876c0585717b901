#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/controller/history/given_commands.hpp"
#include "support/known_issue.hpp"

namespace punctual::controller_test {
namespace {

using testing::ElementsAre;

struct FeedTest : testing::Test, Bench {
    Seat& seat = add({}, {.role = ControllerRole::observer});
    std::optional<HistoryCursor> cursor;
    std::vector<Serial> followed;
    const UtcTime start{now.time_since_epoch()};

    /// Readings with those serials, each sampled that many seconds after the start.
    void store(const std::vector<std::size_t>& disks, std::uint64_t batch, const std::vector<Serial>& serials) {
        std::vector<HistoryRow> rows;
        rows.reserve(serials.size());
        for (const Serial serial : serials)
            rows.push_back({.flow = pressure, .serial = serial, .at = start + 1s * static_cast<int>(serial)});
        for (const std::size_t disk : disks) gateways[disk].batches[batch] = rows;
    }
    void follow_anew() {
        seat.controller.scan_history({.follows = true, .after = cursor}, [this](const HistoryPage& page) {
            for (const HistoryRow& row : page.rows) followed.push_back(row.serial);
            cursor = page.cursor;
        });
    }
    void set_running(const std::vector<std::size_t>& disks, bool running) {
        for (const std::size_t disk : disks) gateways[disk].running = running;
    }
};

TEST_F(FeedTest, ABatchThatWasGivenInPartIsFinishedThoughTheFollowerResumesTwiceWithoutIt) {
    store({0, 1}, 0, {1, 6});
    follow_anew();
    run_for(6s);
    ASSERT_THAT(followed, ElementsAre(1));

    set_running({0, 1}, false);
    store({2}, 1, {10});
    follow_anew();
    run_for(15s);
    ASSERT_THAT(followed, ElementsAre(1, 10));

    set_running({0, 1}, true);
    run_for(2s);
    follow_anew();
    run_for(10s);
    EXPECT_THAT(followed, ElementsAre(1, 10, 6));
}

TEST_F(FeedTest, AnExportWaitsForASlowDiskOnlyIfTheOthersMayLackRows) {
    for (Serial serial = 0; serial < 9; ++serial) store({serial % 3, (serial + 1) % 3}, serial, {10 * serial});
    run_for(100s);
    gateways[2].search_time = 1500ms;
    const auto time_of_export = [this] {
        const Instant began = now;
        std::size_t rows = 0;
        bool has_ended = false;
        seat.controller.scan_history({}, [&](const HistoryPage& page) {
            EXPECT_EQ(page.incomplete, "");
            rows += page.rows.size();
            has_ended = page.is_last;
        });
        while (!has_ended) run_for(1ms);
        EXPECT_EQ(rows, 9);
        return now - began;
    };
    EXPECT_LT(time_of_export(), 500ms);
    gateways[0].running = false;
    run_for(3s);
    EXPECT_GT(time_of_export(), 1500ms);
}

TEST_F(FeedTest, ALateCopyIsNotGivenThoughTheFirstIsOutOfReach) {
    store({0}, 0, {1});
    follow_anew();
    run_for(4500ms);
    ASSERT_THAT(followed, ElementsAre(1));
    gateways[0].running = false;
    store({1, 2}, 1, {1});
    run_for(10s);
    EXPECT_THAT(followed, ElementsAre(1));
}

TEST_F(FeedTest, KnownIssueACopyThatComesMuchLaterIsGivenAgainIfTheFirstIsOutOfReach) {
    store({0}, 0, {1});
    follow_anew();
    run_for(15s);
    gateways[0].running = false;
    store({1, 2}, 1, {1});
    run_for(10s);
    expect_known_issue(followed.size(), {.right = testing::Eq(1U), .at_worst = testing::Le(2U)});
}

TEST_F(FeedTest, ALateRowOfACommandIsNotGivenAfterARestartThoughItsIssuersIsOutOfReachByThen) {
    gateways[0].batches[0] = {{valve, RowKind::command, 1, start + 1s}};
    follow_anew();
    run_for(15s);
    ASSERT_THAT(followed, ElementsAre(1));
    follow_anew();
    run_for(1s);
    gateways[0].running = false;
    for (const std::size_t disk : {1, 2}) gateways[disk].batches[1] = {{valve, RowKind::carried, 1, start + 1s}};
    run_for(15s);
    EXPECT_THAT(followed, ElementsAre(1));
}

TEST_F(FeedTest, ACommandIsNotGivenAfterARestartIfAReceiptOfDoubtfulDateHasStoodInForIt) {
    for (FakeGateway& gateway : gateways) gateway.batches[0] = {{valve, RowKind::arrival, 1, start + 1s, 50s}};
    follow_anew();
    run_for(15s);
    ASSERT_THAT(followed, ElementsAre(1));
    follow_anew();
    run_for(10s);
    for (FakeGateway& gateway : gateways) gateway.batches[1] = {{valve, RowKind::command, 1, start + 25s}};
    run_for(20s);
    EXPECT_THAT(followed, ElementsAre(1));
}

TEST(GivenCommands, ACommandIsNotGivenAgainForADistantRowOfItsGroup) {
    using enum control::GivenCommands::Source;
    control::GivenCommands given;
    const HistoryRow command{valve, RowKind::command, 1};
    EXPECT_TRUE(given.add(command, own_row));
    EXPECT_FALSE(given.add(command, distant_row));
}

TEST_F(FeedTest, KnownIssueAFollowerNeverCorrectsAnUnknownOutcome) {
    const auto store_as = [this](std::uint64_t batch, RowKind kind) {
        for (FakeGateway& gateway : gateways) gateway.batches[batch] = {{valve, kind, 1, start + 1s}};
    };
    std::optional<std::uint8_t> outcome;
    store_as(0, RowKind::carried);
    seat.controller.scan_history({.follows = true}, [&](const HistoryPage& page) {
        if (!page.rows.empty()) outcome = page.rows.back().code;
    });
    run_for(10s);
    store_as(1, RowKind::arrival);
    run_for(10s);
    expect_known_issue(outcome.value(), {.right = testing::Eq(number(CommandOutcome::confirmed)),
                                         .at_worst = testing::Eq(number(CommandOutcome::unknown))});
}

TEST_F(FeedTest, TheCursorMovesWhileNoRowComes) {
    follow_anew();
    run_for(150s);
    EXPECT_GT(cursor.value().until, start + 1min);
}

}  // namespace
}  // namespace punctual::controller_test
