#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/controller/history/flow_changes.hpp"
#include "punctual/controller/history/note_writer.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual::controller_test {
namespace {

struct HistoryTest : testing::Test, Bench {
    static constexpr Serial rows = 20'000;
    Seat& seat = add({valve}, {.name = "A", .time_of_day = UtcTime{1000h}});

    HistoryTest() {
        for (Serial serial = 0; serial < rows; ++serial) {
            // Uneven, so that the gateways' pages end at different serials.
            const std::size_t without = serial % 7 % gateway_count;
            for (std::size_t i = 0; i < gateway_count; ++i) {
                if (i != without) gateways[i].rows.push_back({.flow = pressure, .serial = serial});
            }
        }
    }
    History ask(const HistoryQuery& query) {
        std::optional<History> answer;
        seat.controller.history(query, [&](History given) { answer = std::move(given); });
        run_for(6s);
        return answer.value();
    }
    /// How long ten queries take in turn.
    Duration time_of_ten(const std::string& incomplete = "") {
        const Instant began = now;
        for (int count = 0; count < 10; ++count) {
            std::optional<History> answer;
            seat.controller.history({.flow = pressure, .limit = 10}, [&](History given) { answer = std::move(given); });
            while (!answer) run_for(1ms);
            EXPECT_EQ(answer->incomplete, incomplete);
        }
        return now - began;
    }
};

TEST_F(HistoryTest, EveryRowComesOnceAndInOrderWhicheverGatewayIsDown) {
    for (FakeGateway& gateway : gateways) {
        gateway.running = false;
        const History answer = ask({.flow = pressure});
        EXPECT_EQ(answer.incomplete, "");
        ASSERT_EQ(answer.rows.size(), rows);
        for (Serial serial = 0; serial < rows; ++serial) ASSERT_EQ(answer.rows[serial].serial, serial);
        gateway.running = true;
    }
}

TEST_F(HistoryTest, TwoControllersRowsThatShareASerialBothComeOnce) {
    for (const FlowId flow : {pressure, valve}) {
        for (const RowKind kind : {RowKind::status, RowKind::command, RowKind::gateway}) {
            const HistoryRow first{.flow = flow, .kind = kind, .serial = 7, .text = "first"};
            const HistoryRow second{.flow = flow, .kind = kind, .serial = 7, .text = "second"};
            gateways[0].rows = {first};
            gateways[1].rows = {first, second};
            gateways[2].rows = {second};
            EXPECT_THAT(ask({.flow = flow, .kind = kind}).rows,
                        testing::UnorderedElementsAre(testing::Field(&HistoryRow::text, "first"),
                                                      testing::Field(&HistoryRow::text, "second")));
        }
    }
}

TEST_F(HistoryTest, APauseOfItsOwnIsNotTheGatewaysSilence) {
    std::optional<History> answer;
    seat.controller.history({.flow = pressure}, [&](History given) { answer = std::move(given); });
    seat.running = false;
    run_for(6s);
    seat.running = true;
    run_for(6s);
    EXPECT_EQ(answer.value().incomplete, "");
    EXPECT_EQ(answer.value().rows.size(), rows);
}

TEST_F(HistoryTest, AnAnswerThatIsWholeDoesNotWaitForASlowGateway) {
    gateways[0].search_time = 4s;
    EXPECT_LT(time_of_ten(), 500ms);
    gateways[1].gap = "catching up";
    EXPECT_EQ(ask({.flow = pressure, .limit = 10}).incomplete, "") << "it is asked again when it is needed";
}

TEST_F(HistoryTest, AGatewayThatHoldsRequestsIsWaitedForOnlyOnceUntilItAnswers) {
    gateways[0].search_time = 1min;
    gateways[2].gap = "catching up";
    EXPECT_LT(time_of_ten("GW-1 did not answer; GW-3: catching up"), 6s);
    gateways[0].search_time = 1s;
    run_for(1min);
    EXPECT_EQ(ask({.flow = pressure, .limit = 10}).incomplete, "");
}

TEST_F(HistoryTest, ItSaysSoWhenTwoDisksAreInDoubt) {
    gateways[0].running = false;
    gateways[2].gap = "catching up";
    EXPECT_EQ(ask({.flow = pressure}).incomplete, "GW-1 did not answer; GW-3: catching up");
}

TEST_F(HistoryTest, AnAnswerHasEveryGapWithItsCause) {
    gateways[0].running = false;
    gateways[1].gap = "catching up";
    gateways[1].loss = gateways[2].loss = "two disks were lost";
    gateways[2].dropped = {wire::dropped_row(valve, RowKind::fail_safe, {UtcTime{1s}, UtcTime{2s}})};
    const History answer = ask({.flow = valve, .kind = RowKind::command});
    using enum HistoryGap::Cause;
    const auto caused_by = [](HistoryGap::Cause cause) { return testing::Field(&HistoryGap::cause, cause); };
    EXPECT_THAT(answer.gaps,
                testing::ElementsAre(caused_by(lost), caused_by(unanswered), caused_by(forgotten_fail_safes)));
    for (const HistoryGap& gap : answer.gaps) EXPECT_THAT(answer.incomplete, testing::HasSubstr(gap.reason));
}

TEST_F(HistoryTest, ReadingsAreJudgedByChangesThatAreTooManyToComeWithThem) {
    const auto change = [](Duration at, FlowState state) {
        return HistoryRow{pressure, RowKind::status, static_cast<Serial>(at.count()), UtcTime{at}, {},
                          {},       number(state)};
    };
    for (FakeGateway& gateway : gateways) {
        gateway.has_too_many_changes = true;
        gateway.rows = {change(1s, FlowState::admitted),
                        change(3s, FlowState::degraded),
                        {pressure, RowKind::arrival, 1, UtcTime{2s}},
                        {pressure, RowKind::arrival, 2, UtcTime{4s}}};
    }
    const History answer = ask({.flow = pressure});
    EXPECT_EQ(answer.incomplete, "");
    ASSERT_EQ(answer.rows.size(), 2);
    EXPECT_EQ(answer.rows[0].code, number(FlowState::admitted));
    EXPECT_EQ(answer.rows[1].code, number(FlowState::degraded));
}

TEST_F(HistoryTest, AGatewayThatMayHaveLastCopiesMustAnswer) {
    for (FakeGateway& gateway : gateways) gateway.sole_holders = {{Address{0}, "GW-OLD"}};
    EXPECT_EQ(ask({.flow = pressure}).incomplete, "");
    gateways[0].running = false;
    EXPECT_EQ(ask({.flow = pressure}).incomplete,
              "GW-1 did not answer; it may have the last copies of what GW-OLD's store held");
}

TEST_F(HistoryTest, AGatewayIsToldTheLastMarkThatItNamed) {
    const wire::StoreMark mark{.life = 7};
    gateways[1].mark = mark;
    run_for(1s);
    gateways[1].mark.reset();
    run_for(1s);
    seat.controller.on_link_down(now, LinkId{1});
    seat.controller.on_link_up(now, LinkId{1}, {.gateway = Address{1}});
    run_for(1s);
    EXPECT_EQ(gateways[1].marks, std::vector{mark});
}

TEST_F(HistoryTest, AGatewayThatNamedNoMarkIsToldTheFurthestThatItsPeersDid) {
    const wire::StoreMark furthest{.start = 2, .address = Address{1}};
    for (const wire::StoreMark& mark : {furthest, wire::StoreMark{.start = 1, .address = Address{1}}}) {
        gateways[0].peers_marks = {mark};
        run_for(1s);
    }
    seat.controller.on_link_down(now, LinkId{1});
    seat.controller.on_link_up(now, LinkId{1}, {.gateway = Address{1}});
    run_for(1s);
    EXPECT_EQ(gateways[1].marks, std::vector{furthest});
}

TEST_F(HistoryTest, GatewaysWhoseLinksHadClosedAreAskedAgainOnTheirNewOnes) {
    run_for(1s);
    for (FakeGateway& gateway : gateways) gateway.running = false;
    after(10ms, [&] {
        for (std::uint16_t i = 0; i < gateway_count; ++i) seat.controller.on_link_down(now, LinkId{i});
    });
    after(400ms, [&] {
        for (std::uint16_t i = 0; i < gateway_count; ++i) {
            gateways[i].running = true;
            seat.controller.on_link_up(now, LinkId{i}, {.gateway = Address{i}});
        }
    });
    const History answer = ask({.flow = pressure});
    EXPECT_EQ(answer.incomplete, "");
    EXPECT_EQ(answer.rows.size(), rows);
}

TEST_F(HistoryTest, AReceiptThatCameAgainAfterAClockStepIsOneRow) {
    gateways[0].rows.push_back({.flow = valve, .serial = 7, .at = UtcTime{1000h}});
    gateways[1].rows.push_back({.flow = valve, .serial = 7, .at = UtcTime{1001h}});
    EXPECT_EQ(ask({.flow = valve}).rows.size(), 1);
}

TEST_F(HistoryTest, ARemovedRowTurnsNoSensorIntoAValveNorBack) {
    Directory changed = directory;
    changed.version = 2;
    std::ranges::swap(changed.flows[number(pressure)], changed.flows[number(valve)]);
    tell(wire::DirectoryUpdate{changed});
    for (const FlowId flow : {pressure, valve}) {
        gateways[0].rows.push_back({.flow = flow, .serial = 1'000'000, .at = UtcTime{1000h}});
        gateways[1].rows.push_back({.flow = flow, .serial = 1'000'000, .at = UtcTime{1001h}});
        EXPECT_EQ(std::ranges::count(ask({.flow = flow}).rows, 1'000'000, &HistoryRow::serial), flow == valve ? 1 : 2);
    }
}

TEST_F(HistoryTest, OfWhatThePlantNeverHadIsAMistake) {
    EXPECT_THROW(ask({.flow = FlowId{999}}), std::invalid_argument);
    EXPECT_THROW(ask({.flow = FlowId{number(pressure_device)}, .kind = RowKind::gateway}), std::invalid_argument);
}

TEST_F(HistoryTest, ACommandWhoseIssuerLeftNoRowHasTheGatewaysRow) {
    const UtcTime at{1000h};
    const auto row = [&](RowKind kind, Serial serial, Duration later = 0s) {
        return HistoryRow{.flow = valve,
                          .kind = kind,
                          .serial = serial,
                          .at = at + later,
                          .text = kind == RowKind::carried ? "carried" : ""};
    };
    gateways[0].rows = {row(RowKind::carried, 0), row(RowKind::carried, 1), row(RowKind::carried, 2),
                        row(RowKind::carried, 3)};
    gateways[1].rows = {row(RowKind::command, 0, -1ms), row(RowKind::command, 1), row(RowKind::carried, 2, 1ms)};
    gateways[2].rows = {row(RowKind::arrival, 2), row(RowKind::arrival, 4)};
    for (FakeGateway& gateway : gateways) gateway.gives_date = false;
    const std::vector<HistoryRow> found = ask({.flow = valve, .kind = RowKind::command, .from = at}).rows;
    ASSERT_EQ(found.size(), 4);
    EXPECT_EQ(found[3].code, number(CommandOutcome::confirmed)) << "its receipt is all that is left";
    EXPECT_EQ(found[0], row(RowKind::command, 1));
    EXPECT_EQ(std::tie(found[1].kind, found[1].text), std::tuple(RowKind::command, "carried"));
    EXPECT_EQ(found[1].code, number(CommandOutcome::confirmed));
    EXPECT_EQ(found[2].code, number(CommandOutcome::unknown));
}

TEST_F(HistoryTest, ASensorsReadingsAreNoCommands) {
    const History commands = ask({.flow = pressure, .kind = RowKind::command});
    EXPECT_EQ(commands.rows.size(), 0);
    EXPECT_EQ(commands.incomplete, "");
}

TEST_F(HistoryTest, ALimitSaysWhetherThereIsMore) {
    EXPECT_TRUE(ask({.flow = pressure, .limit = rows - 1}).more);
    EXPECT_FALSE(ask({.flow = pressure, .limit = rows}).more);
}

TEST_F(HistoryTest, MarksAndCommandsAreKeptThoughAGatewayDies) {
    admit(seat, valve);
    gateways[2].running = false;
    valve_alive = false;
    command(seat);
    run_for(5s);
    EXPECT_TRUE(seat.controller.history_kept());
    const History marks = ask({.flow = valve, .kind = RowKind::status});
    ASSERT_FALSE(marks.rows.empty());
    EXPECT_EQ(marks.rows.back().code, number(FlowState::degraded));
    EXPECT_EQ(marks.rows.back().text, seat.statuses.back().reason);
    const History commands = ask({.flow = valve, .kind = RowKind::command});
    ASSERT_FALSE(commands.rows.empty());
    EXPECT_EQ(commands.rows.back().code, number(CommandOutcome::unknown));
    EXPECT_EQ(commands.rows.back().text, "A");
}

History by_a_standby(History changes) {
    std::erase_if(changes.rows, [](const HistoryRow& row) { return row.serial % 2 == 0; });
    return changes;
}

TEST_F(HistoryTest, AStandbyKeepsTheMarksOfTheMomentsBeforeItTookOver) {
    seat.controller.open(level);
    admit(seat, level);
    run_for(300ms);
    Seat& standby = add({valve, level}, {.name = "B", .role = ControllerRole::standby, .time_of_day = UtcTime{1000h}});
    admit(standby, level);
    prove(level);
    run_for(1700ms);
    seat.running = false;
    run_for(400ms);
    ASSERT_EQ(standby.state(level), FlowState::degraded);
    ASSERT_FALSE(standby.controller.status(valve).in_charge);
    run_for(2s);
    seat.running = true;
    run_for(1s);
    const History marks = by_a_standby(ask({.flow = level, .kind = RowKind::status}));
    ASSERT_EQ(marks.rows.size(), 1) << "its admission, long before, was not the standby's to write";
    EXPECT_EQ(marks.rows.back().code, number(FlowState::degraded));
}

TEST_F(HistoryTest, AStandbyWithNoValveKeepsAMarkFromJustAfterThePrimarysDeath) {
    seat.controller.open(level);
    admit(seat, level);
    run_for(300ms);
    Seat& standby = add({level}, {.name = "B", .role = ControllerRole::standby, .time_of_day = UtcTime{1000h}});
    admit(standby, level);
    prove(level);
    run_for(1750ms);
    seat.running = false;
    run_for(4s);
    seat.running = true;
    run_for(1s);
    const History marks = by_a_standby(ask({.flow = level, .kind = RowKind::status}));
    ASSERT_EQ(marks.rows.size(), 1);
    EXPECT_EQ(marks.rows.back().code, number(FlowState::degraded));
}

TEST_F(HistoryTest, AStandbyWritesTheMarksOfItsDeadPrimaryBesideAControllerOfOtherFlows) {
    Seat& primary = add({level}, {.name = "B", .time_of_day = UtcTime{1000h}});
    Seat& standby = add({level}, {.name = "C", .role = ControllerRole::standby, .time_of_day = UtcTime{1000h}});
    admit(primary, level);
    repeat(4, 1s, [&](int) { sample(level); });
    primary.running = false;
    repeat(4, 1s, [&](int) { sample(level); });
    ASSERT_EQ(standby.state(level), FlowState::admitted);
    run_for(3s);
    const History changes = ask({.flow = level, .kind = RowKind::status});
    ASSERT_FALSE(changes.rows.empty());
    EXPECT_EQ(std::ranges::count(changes.rows, number(FlowState::admitted), &HistoryRow::code), 2) << "one by each";
    EXPECT_EQ(changes.rows.back().code, number(FlowState::degraded));
}

TEST_F(HistoryTest, TheLateMarkOfAReturningPrimaryDoesNotCoverTheTimeOfAStandbyThatHasGoneSince) {
    Seat& primary = add({level}, {.name = "B", .time_of_day = UtcTime{1000h}});
    Seat& standby = add({level}, {.name = "C", .role = ControllerRole::standby, .time_of_day = UtcTime{1000h}});
    admit(primary, level);
    repeat(4, 1s, [&](int) { sample(level); });
    primary.running = false;
    repeat(4, 1s, [&](int) { sample(level); });
    const UtcTime stood_in{now.time_since_epoch()};
    repeat(10, 1s, [&](int) { sample(level); });
    kill(standby);
    primary.running = true;
    repeat(4, 1s, [&](int) { sample(level); });
    std::vector<HistoryRow> rows = ask({.flow = level, .kind = RowKind::status}).rows;
    std::erase_if(rows, [&](const HistoryRow& row) { return row.at > stood_in; });
    EXPECT_EQ(rows.back().code, number(FlowState::admitted));
}

/// Two controllers have the sensor, and only the standby loses its readings.
struct DifferingStandby : HistoryTest {
    void mark_beside(ControllerRole role) {
        Seat& other = add({level}, {.name = "B", .role = role, .time_of_day = UtcTime{1000h}});
        Seat& standby = add({level}, {.name = "C", .role = ControllerRole::standby, .time_of_day = UtcTime{1000h}});
        readings(10);
        ASSERT_EQ(standby.state(level), FlowState::admitted);
        loser = &standby;
        both = {&other, &standby};
        readings(10);
        ASSERT_EQ(standby.state(level), FlowState::degraded);
        ASSERT_EQ(other.state(level), FlowState::admitted);
    }
    void readings(int count) {
        for (; count > 0; --count) {
            if (loser != nullptr) loser->deaf_to = {LinkId{0}, LinkId{1}, LinkId{2}};
            sample(level);
            run_for(20ms);
            if (loser != nullptr) loser->deaf_to.clear();
            run_for(980ms);
            repeat(3, 1s, [&](int) { prove(level); });
        }
    }
    std::ptrdiff_t rows(FlowState state) {
        const History changes = ask({.flow = level, .kind = RowKind::status});
        return std::ranges::count(changes.rows, number(state), &HistoryRow::code);
    }

    Seat* loser = nullptr;
    std::vector<const Seat*> both;
};

TEST_F(DifferingStandby, AndAnotherDoNotAnswerEachOther) {
    ASSERT_NO_FATAL_FAILURE(mark_beside(ControllerRole::standby));
    readings(10);
    std::ptrdiff_t admissions = 0;
    for (const Seat* each : both) {
        FlowState last = FlowState::pending;
        for (const FlowStatus& told : each->statuses) {
            if (std::exchange(last, told.state) != told.state && told.state == FlowState::admitted) ++admissions;
        }
    }
    EXPECT_GT(rows(FlowState::degraded), 0);
    EXPECT_EQ(rows(FlowState::admitted), admissions);
}

TEST_F(DifferingStandby, ThatStartedLateWritesItsOldMarkOnceThePrimaryHasGone) {
    Seat& primary = add({level}, {.name = "B", .time_of_day = UtcTime{1000h}});
    readings(10);
    // It waits for a valve, which another controller has, and so writes nothing.
    Seat& standby = add({level, valve}, {.name = "C", .role = ControllerRole::standby, .time_of_day = UtcTime{1000h}});
    readings(10);
    loser = &standby;
    readings(10);
    ASSERT_EQ(primary.state(level), FlowState::admitted);
    ASSERT_EQ(standby.state(level), FlowState::degraded);
    kill(primary);
    readings(1);
    const UtcTime soon_after{now.time_since_epoch()};
    const History marks = by_a_standby(ask({.flow = level, .kind = RowKind::status}));
    ASSERT_FALSE(marks.rows.empty());
    EXPECT_EQ(marks.rows.front().code, number(FlowState::degraded));
    EXPECT_LT(marks.rows.front().at, soon_after);
}

TEST_F(DifferingStandby, WritesItsMarkBesideAnUnrelatedKeeperOfTheFlow) {
    ASSERT_NO_FATAL_FAILURE(mark_beside(ControllerRole::primary));
    const History changes = ask({.flow = level, .kind = RowKind::status});
    const History own = by_a_standby(changes);
    ASSERT_FALSE(own.rows.empty());
    EXPECT_EQ(own.rows.front().code, number(FlowState::degraded));
    EXPECT_EQ(changes.rows.size() - own.rows.size(), 1) << "the other has only admitted it";
}

TEST_F(HistoryTest, TheMarkOfAKeeperWithoutValvesDoesNotStandAgainstTheControllerInCharge) {
    Seat& bystander = add({level}, {.name = "B", .time_of_day = UtcTime{1000h}});
    seat.controller.open(level);
    admit(seat, valve);
    const auto run_loop = [&](bool bystander_hears) {
        repeat(40, 1s, [&](int second) {
            command(seat);
            if (!bystander_hears) bystander.deaf_to = {LinkId{0}, LinkId{1}, LinkId{2}};
            second % 4 == 0 ? sample(level) : prove(level);
            after(20ms, [&] { bystander.deaf_to.clear(); });
        });
    };
    run_loop(true);
    run_loop(false);
    ASSERT_EQ(bystander.state(level), FlowState::degraded);
    ASSERT_EQ(seat.state(level), FlowState::admitted);
    EXPECT_EQ(ask({.flow = level, .kind = RowKind::status, .to = UtcTime{now.time_since_epoch()}}).rows.back().code,
              number(FlowState::admitted));
}

TEST_F(HistoryTest, NorDoesThePendingOfAKeeperWithoutValvesThatOpensTheFlowAgain) {
    Seat& bystander = add({level}, {.name = "B", .time_of_day = UtcTime{1000h}});
    seat.controller.open(level);
    admit(seat, valve);
    repeat(41, 1s, [&](int second) {
        command(seat);
        second % 4 == 0 ? sample(level) : prove(level);
    });
    prove(level);
    bystander.controller.close(level);
    run_for(100ms);
    // Without answers the bystander can't admit the flow again.
    bystander.deaf_to = {LinkId{0}, LinkId{1}, LinkId{2}};
    bystander.controller.open(level);
    repeat(4, 200ms, [&](int) {
        command(seat);
        prove(level);
    });
    ASSERT_EQ(bystander.state(level), FlowState::pending);
    ASSERT_EQ(seat.state(level), FlowState::admitted);
    EXPECT_EQ(ask({.flow = level, .kind = RowKind::status, .to = UtcTime{now.time_since_epoch()}}).rows.back().code,
              number(FlowState::admitted));
}

TEST(Admissions, AMarkOverrulesTheGatewayOnlyWhileEveryReaderSeesIt) {
    control::Admissions admissions;
    admissions.add({.kind = RowKind::status, .at = UtcTime{10s}, .code = number(FlowState::degraded)});
    const auto quality = [&](Duration at, std::uint8_t code) {
        HistoryRow reading{.at = UtcTime{at}, .code = code};
        admissions.mark(reading);
        return FlowState{reading.code};
    };
    EXPECT_EQ(quality(24s, wire::heard_admitted), FlowState::degraded);
    EXPECT_EQ(quality(26s, wire::heard_admitted), FlowState::admitted);
    EXPECT_EQ(quality(26s, wire::heard_admitted | wire::heard_unadmitted), FlowState::degraded);
    EXPECT_EQ(quality(26s, 0), FlowState::degraded) << "an earlier release stored it";
}

/// A bridge has every sensor open. It sees the same readings as any other controller.
struct BesideABridge : HistoryTest {
    Seat& add_bridge() {
        return add({level}, {.name = "bridge", .time_of_day = UtcTime{1000h}, .defers_sensors = true});
    }
    void readings(int count) {
        repeat(count, 1s, [&](int) { sample(level); });
    }
    /// After a silence of the sensor.
    std::vector<FlowState> states() {
        std::vector<FlowState> found;
        run_for(4s);
        for (const HistoryRow& row : ask({.flow = level, .kind = RowKind::status}).rows)
            found.push_back(static_cast<FlowState>(row.code));
        return found;
    }
};

TEST_F(BesideABridge, ASensorsHistoryIsItsControllersAlone) {
    add({level}, {.name = "B", .time_of_day = UtcTime{1000h}});
    add_bridge();
    readings(10);
    EXPECT_THAT(states(), testing::ElementsAre(FlowState::admitted, FlowState::degraded));
}

TEST_F(BesideABridge, ASensorThatNoControllerHasGetsTheBridgesRows) {
    add_bridge();
    readings(10);
    EXPECT_THAT(states(), testing::ElementsAre(FlowState::admitted, FlowState::degraded));
}

TEST_F(BesideABridge, ASensorWhoseControllerHasDiedGetsTheBridgesRows) {
    Seat& controller = add({level}, {.name = "B", .time_of_day = UtcTime{1000h}});
    add_bridge();
    readings(10);
    controller.running = false;
    EXPECT_THAT(states(), testing::ElementsAre(FlowState::admitted, FlowState::degraded));
}

TEST(Notes, OfTwoPrimariesThatSeeOneChangeHaveSerialsOfTheirOwn) {
    Bench bench;
    for (const char* name : {"A", "B"}) bench.add({level}, {.name = name, .time_of_day = UtcTime{1000h}});
    bench.repeat(10, 1s, [&](int) { bench.sample(level); });
    bench.run_for(4s);
    std::map<std::uint8_t, std::set<Serial>> serials;
    for (const FakeGateway& gateway : bench.gateways) {
        for (const HistoryRow& row : gateway.rows) serials[row.code].insert(row.serial);
    }
    EXPECT_EQ(serials[number(FlowState::degraded)].size(), 2);
}

std::vector<HistoryRow> stored(const Bench& bench, RowKind kind) {
    std::vector<HistoryRow> rows;
    for (const FakeGateway& gateway : bench.gateways)
        std::ranges::copy_if(gateway.rows, std::back_inserter(rows), [&](const auto& row) { return row.kind == kind; });
    return rows;
}

TEST(Notes, KeepTheirOrderAcrossControllersOnceTheClocksAreSetBack) {
    Bench bench;
    int overtaken = 0;
    bench.date_step = {.by = 1h};
    for (const char* name : {"A", "B", "C"}) {
        const std::array kinds{RowKind::status, RowKind::gateway};
        const std::array before{stored(bench, kinds[0]), stored(bench, kinds[1])};
        Seat& seat = bench.add({level}, {.name = name});
        bench.admit(seat, level);
        bench.gateways[2].running = false;
        bench.run_for(5s);
        bench.gateways[2].running = true;
        bench.run_for(5s);
        seat.running = false;
        for (std::size_t i = 0; i < kinds.size(); ++i) {
            std::vector<HistoryRow> own = stored(bench, kinds.at(i));
            std::erase_if(own, [&](const HistoryRow& row) { return std::ranges::count(before.at(i), row) > 0; });
            ASSERT_FALSE(own.empty()) << name;
            const Serial first = std::ranges::min(own, {}, &HistoryRow::serial).serial;
            const auto is_later = [&](const HistoryRow& row) { return row.serial >= first; };
            overtaken += std::ranges::any_of(before.at(i), is_later) ? 1 : 0;
        }
        bench.date_step->by -= 10min;
        bench.run_for(3s);
    }
    EXPECT_EQ(overtaken, 0);
}

TEST(Notes, AreDatedByTheGatewaysWhateverTheControllersClockSays) {
    Bench bench;
    const UtcTime began{bench.now.time_since_epoch()};
    for (FakeGateway& gateway : bench.gateways) gateway.gives_date = false;
    Seat& seat = bench.add({valve}, {.time_of_day = began + 1h});
    bench.admit(seat, valve);
    for (FakeGateway& gateway : bench.gateways) gateway.gives_date = true;
    bench.command(seat);
    seat.controller.close(valve);
    bench.gateways[0].running = false;
    bench.run_for(3s);
    for (const RowKind kind : {RowKind::command, RowKind::status, RowKind::gateway}) {
        ASSERT_FALSE(stored(bench, kind).empty()) << int{number(kind)};
        for (const HistoryRow& row : stored(bench, kind)) EXPECT_LE(abs(row.at - began), 1min);
    }
}

TEST(Notes, AreDatedByTheGatewayThatTheControllerAgreesWithIfTwoClocksAreTied) {
    Bench bench;
    for (FakeGateway& gateway : bench.gateways) gateway.gives_date = false;
    const auto today = [&] { return UtcTime{1000h + bench.now.time_since_epoch()}; };
    Seat& seat = bench.add({valve}, {.time_of_day = today() + 1s});
    bench.run_for(1050ms);
    bench.tell(wire::Pulse{.beat = {bench.now}, .ready = true, .date = today() - 1h, .date_error = 1h});
    bench.run_for(2ms);
    EXPECT_LE(abs(seat.controller.history_date() - today()), 500ms);
}

TEST(History, FromAnInstantBeginsWhereTheClocksWereSetBackToWhileEarlierRowsAreInReach) {
    Bench bench;
    Seat& seat = bench.add({valve});
    bench.run_for(1s);
    const UtcTime today = seat.controller.history_date();
    bench.date_step = wire::DateStep{today, -2min};
    bench.run_for(1s);
    EXPECT_EQ(seat.controller.history_from(bench.now), today - 2min);
    bench.run_for(2min);
    EXPECT_GT(seat.controller.history_from(bench.now), today);
}

TEST(Notes, OfALongOutageKeepItsChangesAndSayWhichCommandsAreMissing) {
    Bench bench;
    Seat& seat = bench.add({valve});
    bench.admit(seat, valve);
    bench.run_for(2s);
    for (FakeGateway& gateway : bench.gateways) gateway = {.running = false};
    bench.run_for(3s);
    const UtcTime first{bench.now.time_since_epoch()};
    bench.repeat(260, 1ms, [&](int) {
        for (int count = 0; count < 1000; ++count) bench.command(seat);
    });
    for (FakeGateway& gateway : bench.gateways) gateway.running = true;
    bench.run_for(2s);
    const auto with_code = [](auto state) {
        return testing::Contains(testing::Field(&HistoryRow::code, number(state)));
    };
    EXPECT_THAT(stored(bench, RowKind::status), with_code(FlowState::degraded));
    EXPECT_THAT(stored(bench, RowKind::gateway), with_code(GatewayState::lost));
    const std::vector<HistoryRow> traces = stored(bench, RowKind::dropped);
    ASSERT_EQ(traces.size(), 1);
    EXPECT_EQ(traces[0].code, number(RowKind::command));
    EXPECT_LE(abs(traces[0].at - first), beat_period);
    EXPECT_GE(traces[0].uncertainty, 8ms);
}

TEST(Notes, HaveTheLastChangeOfStatusOfAControllerThatIsKilled) {
    Bench bench;
    Seat& seat = bench.add({valve});
    bench.admit(seat, valve);
    bench.run_for(500ms);
    const std::size_t before = stored(bench, RowKind::status).size();
    seat.controller.close(valve);
    seat.running = false;
    bench.run_for(5s);
    EXPECT_EQ(stored(bench, RowKind::status).size() - before, 1);
}

TEST(Notes, HaveAMarkThoughTheControllerIsKilledAsItTellsOfIt) {
    Bench bench;
    Seat& seat = bench.add({valve});
    bench.admit(seat, valve);
    for (FakeGateway& gateway : bench.gateways) gateway.ready = false;
    while (seat.controller.status(valve).state == FlowState::admitted) bench.run_for(1ms);
    seat.running = false;
    for (FakeGateway& gateway : bench.gateways) gateway.ready = true;
    bench.run_for(1s);
    EXPECT_THAT(stored(bench, RowKind::status),
                testing::Contains(testing::Field(&HistoryRow::code, number(FlowState::degraded))));
}

/// Gateways give out no marks in a drill.
void start_as(Bench& bench, bool is_drill) {
    for (FakeGateway& gateway : bench.gateways) {
        gateway.running = true;
        gateway.mark.reset();
        if (!is_drill) gateway.mark.emplace();
    }
}

TEST(Notes, ThatAnEarlierReleaseLeftUnsentAreStoredByTheNextControllerThatIsInNoDrill) {
    Bench bench;
    const HistoryRow mark{.flow = valve, .kind = RowKind::status, .code = number(FlowState::degraded)};
    for (const bool is_drill : {true, false}) {
        start_as(bench, is_drill);
        Seat& next = bench.add({});
        next.controller.recall({}, {mark});
        EXPECT_FALSE(next.controller.has_stored_unsent());
        bench.run_for(3s);
        next.running = false;
        EXPECT_EQ(next.controller.has_stored_unsent(), !is_drill);
        EXPECT_EQ(stored(bench, RowKind::status).size(), is_drill ? 0 : 1);
    }
}

TEST(Notes, AreAllLeftWithAGatewayThatConfirmsNoneOnceTheControllerWindsUp) {
    struct LoneGateway final : Wire {
        void send(LinkId /*link*/, ByteView bytes) override {
            const wire::ToGateway message = decode_message<wire::ToGateway>(bytes).value();
            if (const auto* notes = std::get_if<wire::Notes>(&message)) rows += notes->rows.size();
        }
        void close(LinkId /*link*/) override {}
        std::size_t rows = 0;
    } gateway;
    const Instant now{1h};
    control::GatewayLinks links(gateway, true);
    links.add(now, LinkId{1}, Address{0}, {});
    control::GatewayLink& link = *links.find(LinkId{1});
    PeerClock clock;
    clock.on_beat(now, link.clock.beat(now));
    links.on_pulse(now, link, {.beat = clock.beat(now)});
    link.date = UtcTime{1000h};
    control::NoteWriter writer;
    for (Serial serial = 0; serial < 100; ++serial) {
        writer.add({.flow = valve, .kind = RowKind::command, .serial = serial});
        writer.flush(now, links);
    }
    // No more batches than that go unanswered.
    EXPECT_EQ(gateway.rows, 64);
    writer.wind_up();
    writer.flush(now, links);
    EXPECT_EQ(gateway.rows, 100);
}

TEST(StoresSeen, AreHandedBackByTheNextRunUntilEachGatewayHasCheckedItsOwn) {
    const auto mark_at = [](int gateway, std::uint64_t store) {
        return wire::StoreMark{wire::StoreId{store}, 0, 9, 1, static_cast<Address>(gateway)};
    };
    control::StoreWitness first;
    wire::Pulse pulse;
    pulse.mark = mark_at(0, 10);
    pulse.date = UtcTime{5h};
    pulse.peers_marks.push_back(mark_at(1, 11));
    pulse.largest_step = 1h;
    first.on_pulse(Address{0}, pulse);
    control::StoreWitness second(first.seen());
    wire::Pulse later;
    later.mark = mark_at(0, 20);
    later.date = UtcTime{6h};
    later.peers_marks.push_back(mark_at(1, 21));
    second.on_pulse(Address{0}, later);
    wire::Hello hello;
    control::StoreWitness(second.seen()).testify(hello);
    EXPECT_THAT(hello.seen.marks, testing::UnorderedElementsAre(wire::DatedMark{mark_at(0, 20), UtcTime{6h}},
                                                                wire::DatedMark{mark_at(1, 21), UtcTime{6h}},
                                                                wire::DatedMark{mark_at(1, 11), UtcTime{5h}}));
    EXPECT_EQ(hello.seen.largest_step, 1h);
}

TEST(Notes, GoToAnotherGatewayAsSoonAsTheirsFallsSilent) {
    for (std::size_t dying = 0; dying < gateway_count; ++dying) {
        Bench bench;
        Seat& seat = bench.add({valve});
        bench.admit(seat, valve);
        bench.run_for(500ms);
        bench.gateways[dying].running = false;
        for (FakeGateway& gateway : bench.gateways) gateway.rows.clear();
        seat.controller.close(valve);
        bench.run_for(400ms);
        std::ptrdiff_t kept = 0;
        for (const FakeGateway& gateway : bench.gateways)
            kept += std::ranges::count(gateway.rows, number(FlowState::closed), &HistoryRow::code);
        EXPECT_EQ(kept, 1) << dying;
    }
}

}  // namespace
}  // namespace punctual::controller_test
