// What the page says of times gone by.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "punctual/page/alarms.hpp"
#include "punctual/page/documents.hpp"
#include "punctual/page/live_source.hpp"
#include "punctual/page/loop_outages.hpp"
#include "punctual/scenario/status_rows.hpp"
#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"
#include "punctual/wire/administration.hpp"

namespace punctual::page {
namespace {

using nlohmann::json;

/// Flows 0 and 1 are a loop. The board holds 100 to 200 s.
class Past : public testing::Test {
protected:
    Past() { board.advance(TrueTime{199s}); }

    static Directory three_sensors() {
        sim::PlantBuilder builder;
        for (int i = 0; i < 3; ++i) builder.add_flow(builder.add_device(Role::sensor, {}), {.period = 1s});
        for (const int i : {0, 1}) builder.plant.directory.flows[i].loop = std::string("PIC-1");
        return builder.plant.directory;
    }
    void enter(std::size_t flow, Duration at, std::string_view state, std::string_view cause = "") {
        board.add_change(flow, report::change_of({{}, TrueTime{at}, state, cause, cause}));
    }

    Board board{three_sensors(), 1s, 100};
};

TEST_F(Past, ALoopIsNotBackWhileItsValveIsPending) {
    enter(0, 110s, "degraded", "missing");
    enter(0, 120s, "pending");
    ASSERT_EQ(loop_outages(board).size(), 1U);
    EXPECT_EQ(loop_outages(board)[0].until, std::nullopt);
    enter(0, 130s, "admitted");
    EXPECT_EQ(loop_outages(board)[0].until, TrueTime{130s});
}

TEST_F(Past, ALossThatBeganBeforeTheBoardKeepsItsTime) {
    enter(0, 50s, "degraded", "missing");
    enter(0, 60s, "admitted");
    for (const std::size_t flow : {1, 2}) {
        enter(flow, 55s, "degraded", "missing");
        enter(flow, 70s, "degraded", "shed");
        enter(flow, 80s, "degraded", "shed");
    }
    ASSERT_EQ(loop_outages(board).size(), 1U);
    EXPECT_EQ(loop_outages(board)[0].from, TrueTime{50s});
    const std::vector<Alarm> alarms = alarms_at(board, 150);
    ASSERT_EQ(alarms.size(), 1U);
    EXPECT_EQ(alarms[0].marked_since, TrueTime{55s});
    EXPECT_EQ(alarms[0].since, TrueTime{70s});
    EXPECT_EQ(board.changes(2)[1].at, TrueTime{55s});
}

TEST(Load, AValveWithoutAControllerOrGatewaysIsSentNothing) {
    sim::PlantBuilder builder;
    builder.add_flow(builder.add_device(Role::actuator, {}), {.direction = Direction::down, .period = 250ms});
    Source source(builder.plant, Board(builder.plant.directory, 1s, 100));
    source.started = UtcTime{};
    source.board.advance(TrueTime{99s});
    Board::Step step = 0;
    for (const auto& [cause, load] : {std::pair{"missing", 4}, {"no_gateway", 0}, {"no_controller", 0}}) {
        source.board.add_change(0, report::change_of({{}, TrueTime{++step * 1s}, "degraded", cause, cause}));
        source.board.add_path(0, {.at = TrueTime{step * 1s}}, 4);
        EXPECT_EQ(json::parse(moment_document(source, step))["devices"][0]["load"], load) << cause;
    }
}

/// Gives every gateway these lists with the right of `punctual apply`, which alone may change the gateways.
class Administrator final : private WireHost {
public:
    Administrator(sim::Simulation& simulation, const Directory& lists)
        : port_(simulation.network().add_port(simulation.controller(), {.name = "apply", .administrator = true})) {
        encode_message<wire::FromAdministrator>(update_, wire::DirectoryUpdate{lists});
        port_.open(*this);
    }

private:
    void on_link_up(Instant /*now*/, LinkId link, const Peer& /*peer*/) override { port_.send(link, update_); }
    void on_link_message(Instant /*now*/, LinkId /*link*/, ByteView /*message*/) override {}
    void on_link_down(Instant /*now*/, LinkId /*link*/) override {}

    sim::Network::Port& port_;
    Buffer update_;
};

class LivePast : public testing::Test {
protected:
    LivePast() {
        RadioSettings& radio = builder.plant.radio;
        radio.shadowing_db = radio.channel_spread_db = radio.fading_db = radio.receiver_spread_db = 0;
        for (const double east : {0, -5, -10}) builder.add_device(Role::gateway, {east, 0});
        builder.add_flow(builder.add_device(Role::sensor, {5, 0}), {.period = 50ms, .deadline = 120ms, .q = 0.95});
        builder.plant.directory.flows[0].loop = std::string("PIC-1");
    }

    /// The page starts a second after `before`.
    void begin(std::vector<Event> events, Duration before = 0s) {
        simulation.emplace(builder.plant, Scenario{.duration = 600s, .events = std::move(events)});
        simulation->run_for(before);
        observer = &simulation->add_controller({.name = "page", .role = ControllerRole::observer, .mirror = true});
        simulation->run_for(1s);
        observer->act(
            [&](ControlPort& port) { live.emplace(builder.plant, port, UtcTime{}, [&] { return builder.plant; }); });
    }
    void run_for(Duration duration) {
        for (Duration done = 0s; done < duration; done += LiveSource::running_gap) {
            simulation->run_for(LiveSource::running_gap);
            observer->act([&](ControlPort&) {
                live->note_running();
                if (done % 1s == 0s) live->note_paths();
            });
        }
    }
    void apply() {
        ++builder.plant.directory.version;
        simulation->controller().act([&](ControlPort& port) { port.propose(builder.plant.directory); });
        run_for(2s);
    }
    json listed() { return json::parse(plant_document(live->source())); }
    json moment(std::optional<Board::Step> step = {}) { return json::parse(moment_document(live->source(), step)); }

    sim::PlantBuilder builder;
    std::optional<Administrator> administrator;
    std::optional<sim::Simulation> simulation;
    sim::ControllerNode* observer = nullptr;
    std::optional<LiveSource> live;
};

TEST_F(LivePast, AChangeOfThePlantKeepsThePastAndPlacesNewDevices) {
    begin({{50s, 10s, event::PowerOff{{2, 3}}}});
    run_for(80s);
    const json before = moment(55);
    ASSERT_EQ(before["alarms"].size(), 2U);

    builder.add_flow(builder.add_device(Role::sensor, {7, 9}), {.period = 1s, .deadline = 500ms, .q = 0.9});
    ++builder.plant.directory.version;
    simulation->controller().act([&](ControlPort& port) { port.propose(builder.plant.directory); });
    run_for(2s);
    const json after = moment(55);
    ASSERT_EQ(after["flows"].size(), 2U);
    EXPECT_EQ(after["alarms"], before["alarms"]);
    EXPECT_EQ(after["timeline"]["loops"], before["timeline"]["loops"]);
    EXPECT_EQ(json::parse(plant_document(live->source()))["devices"][4]["at"], json({7, 9}));
}

TEST_F(LivePast, APauseOfTheViewerIsNoOutageAndNoMiss) {
    begin({});
    run_for(60s);
    const json before = moment();
    ASSERT_EQ(before["flows"][0]["state"], "admitted");
    observer->pause();
    simulation->run_for(4s);
    observer->resume();
    run_for(5s);

    const json after = moment();
    EXPECT_EQ(after["timeline"]["loops"], json::array());
    for (const char* field : {"state", "missed"}) EXPECT_EQ(after["flows"][0][field], before["flows"][0][field]);
    simulation->controller().act(
        [&](ControlPort& port) { EXPECT_EQ(after["flows"][0]["budget_left"], port.status(FlowId{0}).budget_left); });
    EXPECT_EQ(moment(62)["flows"][0]["state"], "pending");
}

TEST_F(LivePast, AMarkStaysInThePastWhenItsControllerStops) {
    begin({});
    run_for(60s);
    simulation->controller().pause();
    run_for(4s);
    simulation->controller().resume();
    run_for(1s);
    simulation->controller().power_off();
    run_for(5s);
    EXPECT_EQ(moment()["flows"][0]["state"], "admitted");
    EXPECT_EQ(moment(64)["flows"][0]["state"], "degraded");
}

TEST_F(LivePast, AMovedDeviceIsShownThoughTheListsKeepTheirVersion) {
    begin({});
    run_for(2s);
    const json before = moment()["moves"];
    live->note_moves();
    EXPECT_EQ(moment()["moves"], before);
    builder.plant.positions[3] = Position{7, 9};
    live->note_moves();
    const json plant = json::parse(plant_document(live->source()));
    EXPECT_EQ(plant["devices"][3]["at"], json({7, 9}));
    EXPECT_NE(plant["moves"], before);
    EXPECT_EQ(moment()["moves"], plant["moves"]);
}

TEST_F(LivePast, NewLimitsAreShownThoughTheListsKeepTheirVersion) {
    begin({});
    run_for(2s);
    const json before = moment()["moves"];
    builder.plant.load_limits = LoadLimits{.largest_alarm = 7};
    live->note_moves();
    EXPECT_EQ(json::parse(plant_document(live->source()))["limits"]["largest_alarm"], 7);
    EXPECT_NE(moment()["moves"], before);
}

TEST_F(LivePast, ARemovedFlowKeepsItsOutageAndItsPlaceForAsLongAsTheyAreShown) {
    builder.add_flow(builder.add_device(Role::sensor, {7, 9}), {.period = 250ms, .deadline = 500ms, .q = 0.9});
    builder.plant.directory.flows[1].loop = std::string("PIC-2");
    begin({{40s, {}, event::PowerOff{{4}}}});
    run_for(60s);
    const json before = moment(45);
    ASSERT_EQ(before["alarms"].size(), 1U);
    builder.plant.directory.flows.pop_back();
    builder.plant.directory.devices.pop_back();
    builder.plant.positions.pop_back();
    apply();

    for (const char* part : {"alarms", "flows", "devices"}) EXPECT_EQ(moment(45)[part], before[part]) << part;
    EXPECT_EQ(listed()["devices"][4]["at"], json({7, 9}));
    run_for(2s);
    const json now = moment();
    EXPECT_EQ(now["alarms"], json::array());
    EXPECT_EQ(now["flows"][1]["state"], "closed");
    EXPECT_EQ(now["devices"][4]["unlisted"], true);
    EXPECT_EQ(now["timeline"]["marked"][45], 1);
    EXPECT_EQ(now["timeline"]["loops"][0]["taken_out"], listed()["flows"][1]["name"]);

    run_for(300s);
    EXPECT_EQ(listed()["flows"].size(), 1U);
    EXPECT_EQ(listed()["devices"].size(), 4U);
    EXPECT_NE(moment()["moves"], now["moves"]);
    EXPECT_EQ(moment()["flows"][0]["state"], "admitted");
}

TEST_F(LivePast, AFlowThatIsRemovedAndReturnsIsShownOnceAndIsNotForgotten) {
    builder.add_flow(builder.add_device(Role::sensor, {7, 9}), {.period = 250ms, .deadline = 500ms, .q = 0.9});
    begin({});
    run_for(60s);
    const auto flows = builder.plant.directory.flows;
    builder.plant.directory.flows = {flows[1]};
    apply();
    run_for(10s);
    EXPECT_EQ(moment()["flows"][0]["state"], "admitted");
    EXPECT_EQ(moment()["flows"][1]["state"], "closed");
    builder.plant.directory.flows = flows;
    apply();
    EXPECT_EQ(listed()["flows"].size(), 2U);
    EXPECT_EQ(moment(65)["flows"][0]["state"], "closed");
    run_for(310s);
    EXPECT_EQ(moment()["flows"][0]["state"], "admitted");
    EXPECT_EQ(listed()["flows"].size(), 2U);
}

TEST_F(LivePast, ARemovedGatewaysOutageIsKeptAndEndsWithoutItsReturn) {
    begin({{40s, {}, event::PowerOff{{2}}}});
    run_for(60s);
    ASSERT_EQ(moment(55)["alarms"].size(), 1U);
    builder.plant.directory.devices.erase(builder.plant.directory.devices.begin() + 2);
    builder.plant.positions.erase(builder.plant.positions.begin() + 2);
    ++builder.plant.directory.version;
    administrator.emplace(simulation.value(), builder.plant.directory);
    run_for(7s);

    ASSERT_EQ(moment(55)["alarms"].size(), 1U);
    EXPECT_EQ(listed()["devices"][moment(55)["alarms"][0]["blame"].get<std::size_t>()]["at"], json({-10, 0}));
    EXPECT_EQ(moment()["alarms"], json::array());
    EXPECT_EQ(moment()["timeline"]["spells"].back()["closed"], true);
}

TEST_F(LivePast, AFlowsMarksStayWithTheLoopThatItWasIn) {
    begin({{40s, 5s, event::PowerOff{{3}}}, {120s, {}, event::PowerOff{{3}}}});
    run_for(100s);
    const json before = moment()["timeline"]["loops"];
    ASSERT_EQ(before.size(), 1U);
    builder.plant.directory.flows[0].loop = std::string("PIC-2");
    apply();
    EXPECT_EQ(moment()["timeline"]["loops"], before);

    run_for(30s);
    builder.plant.directory.flows[0].loop = std::string("PIC-3");
    apply();
    const json loops = moment()["timeline"]["loops"];
    ASSERT_EQ(loops.size(), 3U);
    EXPECT_EQ(loops[1]["loop"], "PIC-2");
    EXPECT_EQ(loops[1]["taken_out"], builder.plant.directory.flows[0].name);
    EXPECT_EQ(loops[2]["since_s"], loops[1]["until_s"]);
}

TEST_F(LivePast, ALoopThatHasJustBeenAddedIsNotLostBeforeItsFirstAdmission) {
    begin({});
    run_for(100s);
    builder.add_flow(builder.add_device(Role::sensor, {7, 9}), {.period = 1s, .deadline = 500ms, .q = 0.9});
    builder.plant.directory.flows[1].loop = std::string("PIC-2");
    apply();
    run_for(60s);
    ASSERT_EQ(moment()["flows"][1]["state"], "refused");
    EXPECT_EQ(moment()["timeline"]["loops"], json::array());
}

TEST_F(LivePast, AnEarlierMomentHasTheListsOfItsTime) {
    begin({{40s, 10s, event::PowerOff{{3}}}});
    run_for(100s);
    const json row = listed()["flows"][0];
    const json before = moment(45);
    builder.plant.directory.flows[0].spec.deadline = 500ms;
    builder.plant.directory.flows[0].spec.priority = 3;
    builder.add_flow(builder.add_device(Role::sensor, {7, 9}), {.period = 1s, .deadline = 500ms, .q = 0.9});
    apply();
    run_for(2s);

    json then = moment(45);
    EXPECT_EQ(then["flows"][0]["entry"], row);
    EXPECT_EQ(then["alarms"], before["alarms"]);
    EXPECT_EQ(then["flows"][1]["state"], "closed");
    EXPECT_EQ(then["flows"][1]["unlisted"], true);
    EXPECT_EQ(then["devices"][4]["unlisted"], true);
    const json now = moment();
    EXPECT_FALSE(now["flows"][0].contains("entry") || now["flows"][1].contains("unlisted") ||
                 now["devices"][4].contains("unlisted"));
    const json steps = json::parse(flow_document(live->source(), 0))["steps"];
    EXPECT_EQ(steps[45]["deadline_ms"], 120);
    EXPECT_EQ(steps.back()["deadline_ms"], 500);
}

TEST_F(LivePast, TroubleFromBeforeThePageIsNotDatedByItsStart) {
    builder.add_flow(builder.add_device(Role::sensor, {7, 9}), {.period = 1s, .deadline = 500ms, .q = 0.9});
    begin({{60s, {}, event::PowerOff{{2, 3}}}, {95s, {}, event::PowerOff{{4}}}}, 75s);
    run_for(30s);
    json now = moment();
    ASSERT_EQ(now["alarms"].size(), 3U) << now["alarms"];
    for (json& alarm : now["alarms"]) EXPECT_EQ(alarm["or_earlier"], alarm["blame"] != 4) << alarm;
    for (const char* events : {"spells", "loops"}) EXPECT_EQ(now["timeline"][events][0]["or_earlier"], true) << events;
    EXPECT_EQ(moment(0)["devices"][2].value("state", ""), "lost");
}

TEST_F(LivePast, TheFirstControllerRaisesNoAlarm) {
    builder.add_flow(builder.add_device(Role::actuator, {0, 5}),
                     {.direction = Direction::down, .period = 250ms, .deadline = 500ms, .q = 0.9});
    builder.plant.directory.flows[1].loop = std::string("PIC-2");
    begin({});
    simulation->controller().power_off();
    run_for(70s);
    ASSERT_EQ(moment()["flows"][0]["state"], "admitted");
    simulation->controller().power_on();
    run_for(30s);
    const json now = moment();
    EXPECT_EQ(now["flows"][1]["state"], "admitted");
    EXPECT_THAT(now["timeline"]["marked"], testing::Each(0));
    EXPECT_EQ(now["timeline"]["loops"], json::array());
}

TEST(Load, TheMessagesOfADeviceThatHasNotStatedItsRouteMayPassAnyRelay) {
    sim::PlantBuilder builder;
    const std::size_t gateway = builder.add_device(Role::gateway, {});
    for (int i = 0; i < 2; ++i) builder.add_flow(builder.add_device(Role::sensor, {}), {.period = 1s});
    Source source(builder.plant, Board(builder.plant.directory, 1s, 100));
    source.started = UtcTime{};
    source.board.advance(TrueTime{9s});
    for (Duration at = 0s; at < 9s; at += 250ms) source.board.add_on_time(1, TrueTime{at}, 5ms);
    source.board.add_path(0, path_row({.hops = 1, .parent = static_cast<Address>(gateway)}, TrueTime{5s}));
    source.board.add_path(1, path_row({.hops = 1, .parent = static_cast<Address>(gateway)}, TrueTime{6s}));
    for (const auto& [step, unrouted] : {std::pair{5, 1}, {6, 0}}) {
        json moment = json::parse(moment_document(source, step));
        EXPECT_EQ(moment["unrouted"], unrouted);
        EXPECT_EQ(moment["devices"][1]["untraced"], 4 * unrouted);
    }
}

/// A valve behind a repeater, and a sensor that the repeater may or may not use.
json loads_with_a_valve_at(std::uint8_t hops) {
    sim::PlantBuilder builder;
    const std::size_t gateway = builder.add_device(Role::gateway, {});
    builder.add_flow(builder.add_device(Role::sensor, {}), {.period = 1s});
    const std::size_t repeater = builder.add_device(Role::repeater, {});
    builder.add_flow(builder.add_device(Role::actuator, {}), {.direction = Direction::down, .period = 250ms});
    Source source(builder.plant, Board(builder.plant.directory, 1s, 100));
    source.started = UtcTime{};
    source.board.advance(TrueTime{9s});
    source.board.add_change(1, report::change_of({{}, TrueTime{1s}, "admitted"}));
    source.board.add_path(0, path_row({.hops = 1, .parent = static_cast<Address>(gateway)}, TrueTime{2s}));
    source.board.add_path(1, path_row({.hops = hops, .parent = static_cast<Address>(repeater)}, TrueTime{2s}), 4);
    json loads = json::array();
    const json moment = json::parse(moment_document(source, 2));
    for (const json& device : moment["devices"]) loads.push_back({device["load"], device.value("untraced", 0.0)});
    return loads;
}

TEST(Load, WhatGoesOnFromARepeaterMayPassAnyRelayThatIsNotBehindIt) {
    for (const std::uint8_t hops : {0, 3})
        EXPECT_EQ(loads_with_a_valve_at(hops), json({{0, 4}, {0, 4}, {4, 0}, {4, 0}}));
    // The repeater's next hop is a gateway.
    EXPECT_EQ(loads_with_a_valve_at(2), json({{0, 4}, {0, 0}, {4, 0}, {4, 0}}));
}

}  // namespace
}  // namespace punctual::page
