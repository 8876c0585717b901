#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/wire/fail_safe_rows.hpp"

// What a client makes of a valve's receipts and fail-safe actions, of which it may have missed some.
namespace punctual::controller_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct ValvesState : testing::Test, Bench, ControlListener {
    ValvesState() {
        seat.controller.subscribe(*this);
        run_for(10s);
    }
    void on_failed_safe(const FailSafe& action) override { told.push_back(action.payload); }
    void on_charge(const ChargeChange& change) override { charges.push_back(change); }

    [[nodiscard]] HistoryRow receipt(Serial serial, Duration age) const {
        return {valve, RowKind::arrival, serial, UtcTime{now.time_since_epoch() - age}, {}, payload_of(serial)};
    }
    /// Its payload is that of its `id`.
    [[nodiscard]] HistoryRow action(std::uint64_t id, Serial next_serial, Duration age) const {
        return wire::fail_safe_row(
            {.flow = valve, .id = FailSafeId{id}, .payload = payload_of(id), .next_serial = next_serial},
            UtcTime{now.time_since_epoch() - age}, {});
    }
    void recall(const std::vector<HistoryRow>& rows) {
        wire::FailSafes known{rows, true};
        for (const HistoryRow& row : rows) known.ages.push_back(now.time_since_epoch() - row.at.time_since_epoch());
        tell(known);
        run_for(50ms);
    }
    [[nodiscard]] FlowStatus status() const { return seat.controller.status(valve); }

    Seat& seat = add({valve}, {.role = ControllerRole::observer});
    std::vector<Payload> told;
    std::vector<ChargeChange> charges;
};

TEST_F(ValvesState, ACommandIsNoPositionOnceTheWatchdogHasRunOutThoughNoReportHasCome) {
    Seat& primary = add({valve});
    run_for(2s);
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
    standby.controller.subscribe(*this);
    run_for(1s);
    command(primary);
    run_for(1s);
    EXPECT_TRUE(status().last_confirmed);
    EXPECT_FALSE(status().watchdog_ran_out);
    run_for(1s);
    EXPECT_FALSE(status().last_confirmed);
    EXPECT_TRUE(status().watchdog_ran_out);
    kill(primary);
    run_for(2s);
    ASSERT_EQ(charges.size(), 1U);
    EXPECT_FALSE(charges[0].last_confirmed);
}

TEST_F(ValvesState, ARecalledReceiptEndsAFailSafe) {
    tell(wire::FailSafes{{action(1, 5, 0s)}});
    run_for(3s);
    EXPECT_TRUE(status().fail_safe);
    recall({receipt(5, 500ms), action(1, 5, 3s)});
    EXPECT_FALSE(status().fail_safe);
    EXPECT_EQ(status().last_confirmed.value().payload, payload_of(5));
    EXPECT_THAT(told, ElementsAre(payload_of(1)));
}

TEST_F(ValvesState, MissedActionsAreToldOnceAndInOrderButNotThoseFromBeforeTheOpening) {
    recall({receipt(9, 0s), action(1, 5, 1h), action(3, 8, 2s)});
    recall({receipt(9, 50ms), action(2, 6, 5s), action(3, 8, 2s)});
    run_for(1s);
    recall({action(2, 6, 6s), action(3, 8, 3s)});
    run_for(1s);
    EXPECT_THAT(told, ElementsAre(payload_of(2), payload_of(3)));
}

TEST_F(ValvesState, AnOldActionIsNotToldBecauseOneGatewayLacksTheReceiptsSince) {
    recall({action(1, 5, 1h)});
    recall({receipt(9, 0s)});
    run_for(1s);
    EXPECT_THAT(told, IsEmpty());
}

TEST_F(ValvesState, AReceiptEndsAnActionThoughTheClocksWereSetBackBetweenThem) {
    tell(wire::FailSafes{{receipt(5, 10min), action(1, 5, 3s)}, true, {500ms, 3s}});
    run_for(500ms);
    EXPECT_FALSE(status().fail_safe);
    EXPECT_TRUE(status().last_confirmed);
}

TEST_F(ValvesState, TheActionOfALaterStartHoldsThoughItsDateIsEarlier) {
    constexpr std::uint64_t next_start = std::uint64_t{1} << fail_safe_count_bits;
    tell(wire::FailSafes{{receipt(5, 10min), action(next_start, 6, 10min), action(1, 5, 9s)}, true, {5s, 1s, 9s}});
    run_for(500ms);
    EXPECT_EQ(status().fail_safe.value().payload, payload_of(next_start));
}

TEST_F(ValvesState, AnActionThatHasBeenForgottenHereIsNotToldAgain) {
    const HistoryRow first = action(1, 5, 0s);
    for (std::uint64_t id = 1; id <= 40; ++id) {
        tell(wire::FailSafes{{action(id, 4 + id, 0s)}});
        run_for(100ms);
    }
    recall({first});
    run_for(1s);
    EXPECT_EQ(told.size(), 40U);
}

}  // namespace
}  // namespace punctual::controller_test
