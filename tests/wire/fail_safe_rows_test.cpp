#include "punctual/wire/fail_safe_rows.hpp"

#include <gtest/gtest.h>

namespace punctual::wire {
namespace {

/// The valve started at 16.6 s with only its fence, and failed safe 1.27 s later.
HistoryRow action_after_a_restart(Duration uncertainty) {
    return fail_safe_row({.next_serial = 100, .since_start = 1270ms}, UtcTime{17'851ms}, uncertainty);
}

HistoryRow row(RowKind kind, Duration at, Duration uncertainty) {
    return {.kind = kind, .serial = 230, .at = UtcTime{at}, .uncertainty = uncertainty};
}

TEST(FailSafeRows, ComeAfterAllThatTheValveObeyedBeforeItsStart) {
    for (const Duration uncertainty : {60ms, 1500ms}) {
        const HistoryRow action = action_after_a_restart(uncertainty);
        EXPECT_FALSE(comes_after(row(RowKind::arrival, 16'362ms, 1393ms), action, 120ms)) << "the receipt was slow";
        EXPECT_FALSE(comes_after(row(RowKind::command, 16'500ms, 0ms), action, 3s)) << "D is over the watchdog time";
    }
}

TEST(FailSafeRows, ThatDoNotSayWhetherTheirSerialIsAFenceGoByDatesToo) {
    HistoryRow action = fail_safe_row({}, UtcTime{1h}, 5ms);
    action.text = "100";
    EXPECT_FALSE(comes_after(row(RowKind::arrival, 50min, 5ms), action, 120ms));
    EXPECT_TRUE(comes_after(row(RowKind::arrival, 70min, 5ms), action, 120ms));
    EXPECT_EQ(dividing_serial(action), std::nullopt);
}

TEST(FailSafeRows, ComeBeforeACommandThatWasOnItsWay) {
    for (const Duration uncertainty : {60ms, 1500ms}) {
        const HistoryRow action = action_after_a_restart(uncertainty);
        EXPECT_TRUE(comes_after(row(RowKind::arrival, 17'840ms, 60ms), action, 120ms));
        EXPECT_TRUE(comes_after(row(RowKind::command, 17'780ms, 0ms), action, 120ms));
        EXPECT_TRUE(comes_after(row(RowKind::command, 16'700ms, 0ms), action, 3s));
    }
}

TEST(FailSafeRows, ComeBeforeWhatTheValveObeyedNextThoughTheClocksWereSetBack) {
    const HistoryRow action = fail_safe_row({.next_serial = 230}, UtcTime{1h}, 5ms);
    HistoryRow command = row(RowKind::command, 50min, 0ms);
    EXPECT_TRUE(comes_after(row(RowKind::arrival, 50min, 5ms), action, 120ms));
    EXPECT_TRUE(comes_after(command, action, 120ms));
    command.code = 2;
    EXPECT_FALSE(comes_after(command, action, 120ms)) << "one that it missed goes by its date";
}

}  // namespace
}  // namespace punctual::wire
