// What history ends on when two controllers write it.
#include <gtest/gtest.h>

#include <algorithm>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

struct TwoWriters : testing::Test, Bench {
    TwoWriters() {
        work(15s);
        EXPECT_EQ(old.state(valve), FlowState::admitted);
    }
    void work(Duration span) {
        repeat(static_cast<int>(span / 250ms), 250ms, [&](int turn) {
            if (turn % 4 == 0) sample(pressure);
            if (old.running && old.state(valve) != FlowState::closed) command(old);
            if (next.running) command(next);
        });
    }
    void hand_over() {
        next.controller.take_over(valve);
        work(15s);
    }
    [[nodiscard]] std::vector<HistoryRow> rows_of(FlowId flow) const {
        std::vector<HistoryRow> rows;
        for (const FakeGateway& gateway : gateways) {
            std::ranges::copy_if(gateway.rows, std::back_inserter(rows), [&](const HistoryRow& row) {
                return row.flow == flow && row.kind == RowKind::status;
            });
        }
        std::ranges::sort(rows, {}, [](const HistoryRow& row) { return std::pair(row.at, row.serial); });
        return rows;
    }
    /// And nobody goes on writing.
    void expect_history_to_end_admitted(const Seat& seat) {
        work(15s);
        for (const FlowId flow : {pressure, valve}) {
            ASSERT_EQ(seat.state(flow), FlowState::admitted);
            const std::vector<HistoryRow> rows = rows_of(flow);
            EXPECT_EQ(rows.back().code, number(FlowState::admitted)) << number(flow);
            work(3s);
            EXPECT_EQ(rows_of(flow).size(), rows.size());
        }
    }

    Seat& old = add({pressure, valve}, {.name = "old", .time_of_day = UtcTime{1000h}});
    Seat& next =
        add({pressure, valve}, {.name = "next", .role = ControllerRole::standby, .time_of_day = UtcTime{1000h}});
};

TEST_F(TwoWriters, ADeposedPrimarysMarkIsNotTheLastWord) {
    old.running = false;
    work(15s);
    old.running = true;
    expect_history_to_end_admitted(next);
}

TEST_F(TwoWriters, NorIsItsClosingAfterAHandover) {
    hand_over();
    for (const FlowId flow : {pressure, valve}) old.controller.close(flow);
    expect_history_to_end_admitted(next);
}

TEST_F(TwoWriters, NorAreTheMarksOfAStandbyThatStopsWriting) {
    hand_over();
    next.running = false;
    work(15s);
    next.running = true;
    expect_history_to_end_admitted(old);
}

TEST(AStandbyWithNoValve, WritesTheMarkOfItsOwnLongPauseBesideAKeeper) {
    Bench bench;
    bench.add({pressure}, {.name = "keeper", .time_of_day = UtcTime{1000h}});
    Seat& standby = bench.add({pressure}, {.role = ControllerRole::standby, .time_of_day = UtcTime{1000h}});
    const auto states_after = [&](int seconds) {
        bench.repeat(seconds, 1s, [&](int) { bench.sample(pressure); });
        std::map<Serial, FlowState> rows;
        for (const FakeGateway& gateway : bench.gateways) {
            for (const HistoryRow& row : gateway.rows) {
                if (row.kind == RowKind::status) rows[row.serial] = FlowState{row.code};
            }
        }
        std::vector<FlowState> states;
        for (const auto& [serial, state] : rows) {
            if (states.empty() || states.back() != state) states.push_back(state);
        }
        return states;
    };
    using enum FlowState;
    ASSERT_EQ(states_after(15), std::vector{admitted});
    standby.running = false;
    states_after(15);
    standby.running = true;
    // The keeper answers the mark that is dated in the pause. The standby's mark after its return stands.
    EXPECT_EQ(states_after(15), (std::vector{admitted, degraded, admitted, degraded, admitted}));
}

}  // namespace
}  // namespace punctual::controller_test
