// What the bridges make of a controller's notices.
#include <gmock/gmock.h>

#include <fstream>

#include "punctual/bridge/map_file.hpp"
#include "punctual/bridge/mqtt_publisher.hpp"
#include "punctual/bridge/register_bank.hpp"
#include "punctual/bridge/user_layout.hpp"
#include "punctual/client/position.hpp"
#include "punctual/client/value.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::bridge {
namespace {

constexpr FlowId valve{0};

/// One valve, whose commands end when the test says so.
class OneValve final : public ControlPort {
public:
    [[nodiscard]] Instant now() const override { return time; }
    [[nodiscard]] const Directory& directory() const override { return listed_; }
    [[nodiscard]] FlowStatus status(FlowId flow) const override {
        return {.flow = flow,
                .state = state_,
                .in_charge = opened && !rival_,
                .vacant = !opened && !rival_,
                .reachable = reachable,
                .fail_safe = fail_safe,
                .last_confirmed = last_confirmed,
                .watchdog_ran_out = watchdog_ran_out};
    }
    [[nodiscard]] std::vector<GatewayStatus> gateways() const override { return {}; }
    void subscribe(ControlListener& listener) override { listeners_.push_back(&listener); }
    void open(FlowId /*flow*/) override { opened = true; }
    void close(FlowId /*flow*/) override { opened = false; }
    void take_over(FlowId /*flow*/) override {}
    CommandId send(FlowId flow, const Payload& payload, Instant issued) override {
        sent_.push_back({CommandId{sent_.size() + 1}, flow, payload, CommandOutcome::confirmed, {}, issued, now()});
        return sent_.back().id;
    }
    void history(const HistoryQuery& /*query*/, std::function<void(History)> /*done*/) override {}
    void propose(const Directory& /*directory*/) override {}

    void confirm(std::size_t command) {
        if (command >= confirmed_) last_confirmed = {sent_.at(command).payload, sent_.at(command).issued};
        confirmed_ = std::max(confirmed_, command);
        for (ControlListener* listener : listeners_) listener->on_command_result(sent_.at(command));
    }
    void deliver(const Reading& reading) {
        for (ControlListener* listener : listeners_) listener->on_reading(reading);
    }
    void fail_safe_to(double value) {
        fail_safe = {valve, UtcTime{3s}, {}, format_of(listed_, valve).pack({value})};
        for (ControlListener* listener : listeners_) listener->on_failed_safe(*fail_safe);
    }
    void list_fail_safe_value(double value) { listed_.instruments.add({.flow = valve, .fail_safe = {value}}); }
    void list_timing(Duration period, Duration watchdog) {
        listed_.flows.front().spec.period = period;
        listed_.instruments.add({.flow = valve, .watchdog = watchdog});
    }
    void lose_to_rival() {
        rival_ = true;
        if (!opened) return;
        for (ControlListener* listener : listeners_) listener->on_charge(valve, false);
    }
    void enter(FlowState state) {
        state_ = state;
        for (ControlListener* listener : listeners_) listener->on_status(status(valve));
    }

    Instant time{10s};
    bool opened = false;
    bool reachable = true;
    std::optional<FailSafe> fail_safe;
    std::optional<ConfirmedCommand> last_confirmed;
    std::optional<Instant> watchdog_ran_out;

private:
    bool rival_ = false;
    std::size_t confirmed_ = 0;
    Directory listed_{.flows = {{"PV-1.OUT", "", {valve, Address{1}, Direction::down, 250ms, 100ms, 60ms, 0.99}}}};
    FlowState state_ = FlowState::pending;
    std::vector<ControlListener*> listeners_;
    std::vector<CommandResult> sent_;
};

TEST(RegisterBank, ShowsTheLaterOfTwoWritesThatCameTogetherWhicheverIsConfirmedLast) {
    OneValve port;
    RegisterBank bank(port, {.allow_writes = true});
    constexpr std::array<std::uint16_t, 2> one{0x3f80, 0};
    constexpr std::array<std::uint16_t, 2> two{0x4000, 0};
    port.open(valve);
    for (const auto& value : {one, two})
        ASSERT_EQ(bank.write(place_of(valve), value, {port.now(), port.now(), 1}), Refusal::none);
    port.confirm(1);
    port.confirm(0);

    std::array<std::uint16_t, 2> shown{};
    ASSERT_EQ(bank.read(place_of(valve), shown), Refusal::none);
    EXPECT_EQ(shown, two);
}

TEST(RegisterBank, NeverWithholdsAValvesValueThatItCallsGood) {
    OneValve port;
    RegisterBank bank(port, {.allow_writes = true});
    port.open(valve);
    port.enter(FlowState::admitted);
    // Receipts lag by more than three periods + D, and by less than the watchdog.
    for (int sent = 0; sent < 4; ++sent, port.time += 250ms) {
        ASSERT_EQ(bank.write(place_of(valve), std::array<std::uint16_t, 2>{0x3f80, 0}, {port.now(), port.now(), 1}),
                  Refusal::none);
    }
    port.confirm(0);

    std::array<std::uint16_t, 3> shown{};
    ASSERT_EQ(bank.read(place_of(valve), shown), Refusal::none);
    EXPECT_THAT(shown, testing::ElementsAre(0x3f80, 0, number(Quality::good)));
}

TEST(ProcessImage, AValveThatIsWrittenAtItsPeriodIsNeverStaleThoughItsReceiptsComeInThrees) {
    OneValve port;
    ProcessImage image(port);
    port.open(valve);
    port.enter(FlowState::admitted);
    const Payload payload = image.format(valve)->pack(std::vector{5.0});
    for (std::size_t sent = 1; sent <= 12; ++sent) {
        ASSERT_EQ(image.writes().command({{valve, payload}}, {port.now(), port.now(), 1}), Dispatch::sent);
        if (sent % 3 == 0) {
            for (const std::size_t ago : {3, 2, 1}) port.confirm(sent - ago);
        }
        for (int look = 0; look < 10; ++look) {
            port.time += 25ms;
            ASSERT_EQ(image.sample(valve, port.now()).quality, sent < 3 ? Quality::none : Quality::good) << sent;
        }
    }
}

struct Writes : testing::Test {
    std::optional<Refusal> write() {
        return bank.write(place_of(valve), std::array<std::uint16_t, 2>{}, {port.now(), port.now(), 1});
    }

    OneValve port;
    RegisterBank bank{port, {.allow_writes = true}};
};

TEST_F(Writes, OneThatIsRefusedForAnotherControllerDoesNotWaitForTheValve) {
    port.lose_to_rival();
    EXPECT_EQ(write(), Refusal::path_unavailable);
    EXPECT_FALSE(port.opened);
}

TEST_F(Writes, AValveThatWasTakenOverIsNotWaitedFor) {
    ASSERT_EQ(write(), std::nullopt);
    ASSERT_EQ(write(), Refusal::none);
    port.lose_to_rival();
    EXPECT_FALSE(port.opened);
}

TEST_F(Writes, OnlyOneThatWasSentHoldsTheValve) {
    port.reachable = false;
    write();
    bank.release_idle_valves();
    EXPECT_FALSE(port.opened);
    port.reachable = true;
    write();
    ASSERT_EQ(write(), Refusal::none);
    port.reachable = false;
    write();
    bank.release_idle_valves();
    EXPECT_TRUE(port.opened);
}

TEST_F(Writes, ThatGoOnKeepADeadValveOpenSoThatItIsMarked) {
    port.reachable = false;
    for (std::size_t command = 0; command < 5; ++command) {
        EXPECT_EQ(write(), Refusal::path_unavailable);
        bank.release_idle_valves();
        EXPECT_EQ(port.opened, command > 0);
    }
}

TEST_F(Writes, GiveWayToTheFailSafeValueUntilTheValveObeysAgain) {
    using testing::ElementsAre;
    port.enter(FlowState::admitted);
    port.open(valve);
    ASSERT_EQ(write(), Refusal::none);
    port.confirm(0);
    std::array<std::uint16_t, 3> shown{};
    port.fail_safe_to(2);
    port.time += 1h;
    ASSERT_EQ(bank.read(place_of(valve), shown), Refusal::none);
    EXPECT_THAT(shown, ElementsAre(0x4000, 0, number(Quality::fail_safe)));
    ASSERT_EQ(write(), Refusal::none);
    port.confirm(1);
    port.fail_safe.reset();
    ASSERT_EQ(bank.read(place_of(valve), shown), Refusal::none);
    EXPECT_THAT(shown, ElementsAre(0, 0, number(Quality::good)));
}

/// Whether a client that has just taken the valve repeats a command that was confirmed so long ago.
bool repeats(Duration age, Duration period, Duration watchdog = {}) {
    OneValve port;
    port.opened = true;
    port.list_timing(period, watchdog);
    port.last_confirmed = {format_of(port.directory(), valve).pack({80}), port.now() - age};
    return client::PositionKeeper().poll(port, valve).has_value();
}

TEST(RepeatedPosition, IsNeitherOneThatALaterReceiptMayReplaceNorOneThatARestartMayHaveEnded) {
    EXPECT_FALSE(repeats(300ms, 250ms));
    EXPECT_TRUE(repeats(1300ms, 250ms));
    EXPECT_FALSE(repeats(15s, 10s));
}

TEST(RepeatedPosition, WaitsForALaterReceiptAsLongAsAShortWatchdogAllows) {
    EXPECT_FALSE(repeats(500ms, 250ms, 700ms));
    EXPECT_TRUE(repeats(620ms, 250ms, 700ms));
}

TEST(RepeatedPosition, IsSentLateInALongWatchdog) {
    EXPECT_TRUE(repeats(3500ms, 100ms, 5s));
    EXPECT_FALSE(repeats(5min, 100ms, 10min));
    EXPECT_TRUE(repeats(10min - 3s, 100ms, 10min));
}

TEST(RepeatedPosition, IsSentOnceTheValveCanBeReachedAndThenInEveryPeriod) {
    OneValve port;
    port.opened = true;
    port.reachable = false;
    port.list_timing(250ms, 700ms);
    port.last_confirmed = {format_of(port.directory(), valve).pack({80}), port.now() - 650ms};
    client::PositionKeeper keeper;
    EXPECT_FALSE(keeper.poll(port, valve));
    port.reachable = true;
    int sent = 0;
    for (int look = 0; look < 100; ++look, port.time += 10ms) {
        if (!keeper.poll(port, valve)) continue;
        ++sent;
        port.last_confirmed->obeyed = port.now();
    }
    EXPECT_EQ(sent, 4);
}

TEST(RegisterBank, ShowsWhereAValveStandsWhateverItsSubstitute) {
    using testing::ElementsAre;
    OneValve port;
    port.list_fail_safe_value(5);
    const ScratchFolder folder;
    std::ofstream(folder.path() / "map.csv") << "flow,shows,address,type,substitute\nPV-1.OUT,,30001,uint16,9999\n"
                                                "PV-1.OUT,,30002,uint16,last\nPV-1.OUT,quality,30003\n";
    const ModbusOptions options{.allow_writes = true};
    RegisterBank bank(port, options,
                      std::make_unique<UserLayout>(read_map(folder.path() / "map.csv", port.directory(), options),
                                                   [](const MapRow& /*lost*/) {}));
    const auto shown = [&] {
        std::array<std::uint16_t, 3> words{};
        EXPECT_EQ(bank.read({1, 0, Table::input}, words), Refusal::none);
        return words;
    };
    const PayloadFormat format = format_of(port.directory(), valve);
    port.send(valve, format.pack({80}), port.now());
    port.confirm(0);
    port.last_confirmed = {format.pack({30}), port.now()};
    EXPECT_THAT(shown(), ElementsAre(9999, 30, number(Quality::stale)));
    port.last_confirmed.reset();
    port.watchdog_ran_out = port.now();
    EXPECT_THAT(shown(), ElementsAre(9999, 5, number(Quality::stale)));
    port.opened = true;
    EXPECT_THAT(shown(), ElementsAre(9999, 80, number(Quality::stale)));
    port.watchdog_ran_out = port.now() - 1s;
    EXPECT_THAT(shown(), ElementsAre(9999, 5, number(Quality::stale)));
    port.fail_safe_to(7);
    EXPECT_THAT(shown(), ElementsAre(7, 7, number(Quality::fail_safe)));
}

TEST(MqttPublisher, TellsOfAFailSafeActionAndKeepsItInTheStatusWhileItHolds) {
    OneValve port;
    std::map<std::string, std::string> last;
    MqttPublisher publisher(
        port, "p", [&](const MqttMessage& message) { last[message.topic] = message.text; }, [] { return UtcTime{5s}; },
        [] { return ""; });
    port.fail_safe_to(2);
    const auto tells_of_it = testing::HasSubstr(R"("quality":"fail_safe","failed_safe_ms":3000,"value":2.0)");
    EXPECT_THAT(last["p/fail_safe/PV-1.OUT"], tells_of_it);
    EXPECT_THAT(last["p/status/PV-1.OUT"], tells_of_it);
    port.fail_safe.reset();
    publisher.renew();
    EXPECT_THAT(last["p/status/PV-1.OUT"], testing::Not(tells_of_it));
}

TEST(MqttPublisher, LeavesNoPromiseWithTheBroker) {
    OneValve port;
    MqttMessage last;
    MqttMessage retained;
    const auto publish = [&](const MqttMessage& message) {
        last = message;
        if (message.retained && message.topic != "p/bridge") retained = message;
    };
    MqttPublisher publisher(
        port, "p", publish, [] { return UtcTime{5s}; }, [] { return ""; });
    port.enter(FlowState::degraded);
    EXPECT_EQ(retained.life, MqttPublisher::status_life);

    port.enter(FlowState::admitted);
    EXPECT_THAT(last.text, testing::HasSubstr("admitted"));
    EXPECT_THAT(retained.text, testing::HasSubstr("degraded"));
    EXPECT_THAT(retained.text, testing::HasSubstr("\"valid_until_ms\":5000"));
    EXPECT_EQ(retained.life, 1s) << "the mark would stay";

    publisher.renew();
    EXPECT_THAT(last.text, testing::HasSubstr("admitted"));
    EXPECT_FALSE(last.retained);
}

TEST(MqttPublisher, DatesAReadingByTheClockAsItIsNow) {
    OneValve port;
    MqttMessage last;
    MqttPublisher publisher(
        port, "p", [&](const MqttMessage& message) { last = message; }, [] { return UtcTime{5s}; }, [] { return ""; });
    port.deliver({.flow = valve, .handed_over = port.now(), .sent_after = port.now() - 40ms, .sampled = UtcTime{1h}});
    EXPECT_THAT(last.text, testing::HasSubstr("\"sampled_ms\":4960,"));
}

TEST(MqttPublisher, SaysWhenAReadingThatWaitsTurnsStale) {
    OneValve port;
    MqttMessage last;
    MqttPublisher publisher(
        port, "p", [&](const MqttMessage& message) { last = message; }, [] { return UtcTime{5s}; }, [] { return ""; });
    port.deliver({.flow = valve, .handed_over = port.now(), .sent_after = port.now() - 40ms});
    const MqttMessage::Lapse lapse = last.lapse.value();
    EXPECT_EQ(lapse.after, 270ms);
    EXPECT_THAT(lapse.text(), testing::HasSubstr(R"("quality":"stale","sampled_ms":4960,"valid_until_ms":5270,)"));
}

}  // namespace
}  // namespace punctual::bridge
