#include "punctual/controller/history/row_window.hpp"

#include <gtest/gtest.h>

namespace punctual::control {
namespace {

TEST(RowWindow, GivesASilenceOnceThoughTwoGatewaysWroteItWithOneSerial) {
    const HistoryScan scan{.kind = RowKind::status};
    const Directory lists;
    const NumberSet valves;
    GivenCommands given_commands;
    RowWindow window(scan, lists, valves, given_commands);
    const auto add = [&](FlowState state, Duration at, Duration uncertainty) {
        window.add({.kind = RowKind::status,
                    .serial = static_cast<Serial>(at.count()),
                    .at = UtcTime(at),
                    .uncertainty = uncertainty,
                    .code = number(state)},
                   RowWindow::Standing::due);
    };
    add(FlowState::admitted, 10s, 0s);
    add(FlowState::degraded, 11s, 200ms);
    add(FlowState::degraded, 11s, 300ms);

    HistoryPage page;
    window.take(UtcTime(60s), UtcTime(60s), page);
    ASSERT_EQ(page.rows.size(), 2U);
    EXPECT_EQ(page.rows.back().code, number(FlowState::degraded));
}

TEST(RowWindow, LeavesOutJustTheWarningThatHasBeenWithdrawn) {
    const HistoryScan scan{.kind = RowKind::command};
    const Directory lists;
    const NumberSet valves;
    GivenCommands given_commands;
    RowWindow window(scan, lists, valves, given_commands);
    const HistoryRow withdrawn = wire::dropped_row({}, RowKind::command, {UtcTime(10s), UtcTime(14s)});
    const HistoryRow standing = wire::dropped_row({}, RowKind::command, {UtcTime(11s), UtcTime(13s)});
    for (const HistoryRow& row : {withdrawn, standing, wire::withdrawal_of(withdrawn)})
        window.add(row, RowWindow::Standing::due);

    HistoryPage page;
    window.take(UtcTime(60s), UtcTime(60s), page);
    ASSERT_EQ(page.gaps.size(), 1U);
    EXPECT_EQ(page.gaps[0].span.from, UtcTime(11s));
    EXPECT_EQ(page.gaps[0].span.to, UtcTime(13s));
}

TEST(RowWindow, GivesACommandWhoseReceiptsHaveTwoDoubtfulDatesFarApart) {
    const HistoryScan scan;
    const Directory lists;
    NumberSet valves;
    valves.add(0);
    GivenCommands given_commands;
    RowWindow window(scan, lists, valves, given_commands);
    const auto receipt = [](Duration at, const std::string& shifts) {
        return HistoryRow{.serial = 7, .at = UtcTime(at), .code = wire::after_clock_step, .text = shifts};
    };
    using enum RowWindow::Standing;
    window.add_at(UtcTime(200s), receipt(100s, "99 101 "), given);
    window.add(receipt(200s, "-101 -99 "), due);
    window.add({.kind = RowKind::command, .serial = 7, .at = UtcTime(200s + 1ms)}, due);

    HistoryPage page;
    window.take(UtcTime(300s), UtcTime(300s), page);
    ASSERT_EQ(page.rows.size(), 1U);
    EXPECT_EQ(page.rows[0].at, UtcTime(200s + 1ms));
}

TEST(RowWindow, GivesACommandWhoseReceiptGivesWayToItThoughItIsNearTheGatewaysRow) {
    const HistoryScan scan;
    const Directory lists;
    NumberSet valves;
    valves.add(0);
    GivenCommands given_commands;
    RowWindow window(scan, lists, valves, given_commands);
    using enum RowWindow::Standing;
    window.add({.serial = 7, .at = UtcTime(100s), .uncertainty = 7s}, due);
    window.add({.kind = RowKind::carried, .serial = 7, .at = UtcTime(103s)}, due);
    window.add({.kind = RowKind::command, .serial = 7, .at = UtcTime(106s)}, due);

    HistoryPage page;
    window.take(UtcTime(300s), UtcTime(300s), page);
    ASSERT_EQ(page.rows.size(), 1U);
    EXPECT_EQ(page.rows[0].at, UtcTime(106s));
}

/// The rows of one serial, whose writers' clocks were far apart.
class DistantRowsOfACommand : public testing::Test {
protected:
    DistantRowsOfACommand() { valves.add(0); }

    void add(RowKind kind, Duration at, std::uint8_t value = 1) {
        window.add({.kind = kind, .serial = 7, .at = UtcTime(at), .payload = Payload(4, value)},
                   RowWindow::Standing::due);
    }
    std::size_t given_until(Duration until) {
        window.take(UtcTime(until), UtcTime::max(), page);
        return page.rows.size();
    }

    HistoryScan scan;
    Directory lists;
    NumberSet valves;
    GivenCommands given_commands;
    RowWindow window{scan, lists, valves, given_commands};
    HistoryPage page;
};

TEST_F(DistantRowsOfACommand, AreGivenOnceIfBothAreInHand) {
    add(RowKind::carried, 100s);
    add(RowKind::command, 1300s);
    EXPECT_EQ(given_until(200s), 0U);
    ASSERT_EQ(given_until(1400s), 1U);
    EXPECT_EQ(page.rows[0].at, UtcTime(1300s));
}

TEST_F(DistantRowsOfACommand, AreGivenOnceIfTheIssuersIsFetchedLater) {
    add(RowKind::carried, 100s);
    EXPECT_EQ(given_until(200s), 1U);
    add(RowKind::command, 1300s);
    EXPECT_EQ(given_until(1400s), 1U);
}

TEST_F(DistantRowsOfACommand, AreGivenOnceIfTheGatewaysIsFetchedLater) {
    add(RowKind::command, 100s);
    EXPECT_EQ(given_until(200s), 1U);
    add(RowKind::carried, 1300s);
    EXPECT_EQ(given_until(1400s), 1U);
}

TEST_F(DistantRowsOfACommand, HideNoOtherCommandWithTheirSerial) {
    add(RowKind::carried, 100s);
    EXPECT_EQ(given_until(200s), 1U);
    add(RowKind::command, 700s, 2);
    EXPECT_EQ(given_until(800s), 2U);
    add(RowKind::command, 1300s);
    EXPECT_EQ(given_until(1400s), 2U);
    add(RowKind::command, 1900s);
    EXPECT_EQ(given_until(2000s), 3U);
}

TEST(RowWindow, GivesTheSameOneOfTwoSilencesWhicheverComesFirst) {
    const HistoryScan scan{.kind = RowKind::status};
    const Directory lists;
    const NumberSet valves;
    for (const std::string_view order : {"ab", "ba"}) {
        GivenCommands given_commands;
        RowWindow window(scan, lists, valves, given_commands);
        wire::HistoryRows merged;
        for (const char name : order) {
            const HistoryRow row{
                .kind = RowKind::status, .uncertainty = 2s, .code = number(FlowState::degraded), .text = {name}};
            window.add(row, RowWindow::Standing::due);
            add_once(merged, row);
        }
        HistoryPage page;
        window.take(UtcTime(60s), UtcTime(60s), page);
        EXPECT_EQ(page.rows.at(0).text, "a");
        EXPECT_EQ(merged[0].at(0).text, "a");
    }
}

TEST(RowWindow, NamesEveryFlowThatLacksRows) {
    const HistoryScan scan;
    const Directory lists{.flows = {{"PV-1", "", {FlowId{1}}}, {"PV-2", "", {FlowId{2}}}}};
    const NumberSet valves;
    GivenCommands given_commands;
    RowWindow window(scan, lists, valves, given_commands);
    const wire::TimeSpan span{UtcTime(10s), UtcTime(12s)};
    window.add(wire::dropped_row(FlowId{1}, RowKind::fail_safe, span), RowWindow::Standing::due);
    window.add(wire::dropped_row(FlowId{2}, RowKind::command, span), RowWindow::Standing::due);

    HistoryPage page;
    window.take(UtcTime(60s), UtcTime(60s), page);
    ASSERT_EQ(page.gaps.size(), 2U);
    EXPECT_EQ(page.gaps[0].cause, HistoryGap::Cause::forgotten_fail_safes);
    EXPECT_TRUE(page.gaps[0].reason.starts_with("PV-1: "));
    EXPECT_EQ(page.gaps[1].cause, HistoryGap::Cause::never_stored);
    EXPECT_EQ(page.gaps[1].flows, std::vector{FlowId{2}});
    EXPECT_EQ(page.gaps[1].span, span);
}

}  // namespace
}  // namespace punctual::control
