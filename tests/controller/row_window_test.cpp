#include "punctual/controller/history/row_window.hpp"

#include <gtest/gtest.h>

namespace punctual::control {
namespace {

TEST(RowWindow, GivesASilenceOnceThoughTwoGatewaysWroteItWithOneSerial) {
    const HistoryScan scan{.kind = RowKind::status};
    const Directory lists;
    const NumberSet valves;
    RowWindow window(scan, lists, valves);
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

TEST(RowWindow, NamesEveryFlowThatLacksRows) {
    const HistoryScan scan;
    const Directory lists{.flows = {{"PV-1", "", {FlowId{1}}}, {"PV-2", "", {FlowId{2}}}}};
    const NumberSet valves;
    RowWindow window(scan, lists, valves);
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
