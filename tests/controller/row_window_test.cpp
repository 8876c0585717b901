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

}  // namespace
}  // namespace punctual::control
