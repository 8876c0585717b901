#include <gmock/gmock.h>

#include "controller/bench.hpp"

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

TEST_F(FeedTest, TheCursorMovesWhileNoRowComes) {
    follow_anew();
    run_for(150s);
    EXPECT_GT(cursor.value().until, start + 1min);
}

}  // namespace
}  // namespace punctual::controller_test
