#include <gmock/gmock.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

using testing::ElementsAre;

struct WindUp : testing::Test, Bench {
    Seat& start() {
        Seat& seat = add({valve});
        admit(seat, valve);
        run_for(1s);
        seat.results.clear();
        for (FakeGateway& gateway : gateways) gateway.rows.clear();
        return seat;
    }
    /// As `ControllerClient::finish` does, with its usual patience.
    void finish(
        Seat& seat, const std::function<void()>& meanwhile = [] {}) {
        const Instant limit = now + 2s;
        seat.controller.advance(now);
        seat.controller.wind_up(now + 1s);
        while (!seat.controller.history_kept() && now < limit) {
            run_for(50ms);
            meanwhile();
        }
        EXPECT_TRUE(seat.controller.history_kept());
    }
    [[nodiscard]] std::vector<CommandOutcome> kept() const {
        std::vector<CommandOutcome> outcomes;
        for (const FakeGateway& gateway : gateways) {
            for (const HistoryRow& row : gateway.rows) {
                if (row.kind == RowKind::command) outcomes.push_back(CommandOutcome{row.code});
            }
        }
        return outcomes;
    }
};

TEST_F(WindUp, ACommandInFlightGetsItsRowAndItsResult) {
    Seat& seat = start();
    receipt_delay = [] { return 500ms; };
    command(seat);
    finish(seat);
    EXPECT_THAT(kept(), ElementsAre(CommandOutcome::confirmed));
    EXPECT_EQ(seat.results.size(), 1);
}

TEST_F(WindUp, ALongDeadlineIsNotWaitedOut) {
    directory.flows[number(valve)].spec.deadline = 60s;
    Seat& seat = start();
    receipt_delay = [] { return std::nullopt; };
    command(seat);
    finish(seat);
    EXPECT_THAT(kept(), ElementsAre(CommandOutcome::unknown));
    EXPECT_EQ(seat.results.size(), 1);
}

TEST_F(WindUp, LaterCommandsAreNotSentAndCostNoBudget) {
    Seat& seat = start();
    const int budget = seat.controller.status(valve).budget_left;
    receipt_delay = [] { return 900ms; };
    command(seat);
    const Serial reached = next_serial[valve];
    finish(seat, [&] {
        seat.controller.open(valve);
        seat.controller.take_over(valve);
        command(seat);
    });
    EXPECT_EQ(next_serial[valve], reached);
    EXPECT_THAT(kept(), ElementsAre(CommandOutcome::confirmed));
    EXPECT_EQ(seat.controller.status(valve).budget_left, budget);
}

TEST_F(WindUp, ALaterCommandDoesNotJoinOneThatAwaitsABid) {
    wire_lag = 5ms;
    Seat& seat = add({});
    run_for(5s);
    seat.controller.open(valve);
    command(seat);
    seat.controller.wind_up(now + 1s);
    command(seat);
    run_for(2s);
    EXPECT_THAT(kept(), ElementsAre(CommandOutcome::confirmed));
    EXPECT_EQ(seat.results.size(), 2);
}

}  // namespace
}  // namespace punctual::controller_test
