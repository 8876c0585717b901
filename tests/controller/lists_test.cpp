// A controller that runs on while its plant is put back from a backup.
#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::controller_test {
namespace {

using testing::HasSubstr;

class RestoredPlant : public testing::Test, public Bench {
protected:
    RestoredPlant() {
        changed.version = 2;
        changed.flows.push_back(changed.flows[0]);
        changed.flows.back().name = "PT-102.PV";
        changed.flows.back().spec.id = FlowId{3};
        tell(wire::DirectoryUpdate{changed});
        run_for(1s);
    }

    void hear(std::size_t gateways_heard, const Directory& theirs) {
        Buffer bytes;
        for (std::uint32_t link = 0; link < gateways_heard; ++link)
            seat.controller.on_link_message(now, LinkId{link},
                                            encode_message<wire::ToController>(bytes, wire::DirectoryUpdate{theirs}));
    }
    void report_boot(std::uint64_t count, std::uint16_t life) {
        const Proof proof{.flow = pressure, .sent_after = now, .boot = BootReport{count, life}};
        tell(wire::Evidence{.proofs = {proof}});
        run_for(100ms);
    }

    Seat& seat = add({pressure});
    Directory changed = directory;
};

TEST_F(RestoredPlant, ItsOtherListsAreTakenWhateverTheirVersion) {
    changed.flows[0].spec.q = 0.9;
    for (const Directory& theirs : {changed, directory}) {
        hear(gateway_count, theirs);
        run_for(3s);
        EXPECT_EQ(seat.controller.directory().flows, theirs.flows);
    }
}

TEST_F(RestoredPlant, AFlowThatIsRemovedIsClosedForWhoeverStillAsks) {
    seat.controller.open(valve);
    std::erase_if(changed.flows, [](const FlowEntry& flow) { return flow.spec.id == valve; });
    changed.version = 3;
    hear(gateway_count, changed);
    EXPECT_EQ(seat.controller.status(valve).state, FlowState::closed);
    EXPECT_FALSE(seat.controller.status(valve).in_charge);
    seat.controller.close(valve);
    EXPECT_THROW(seat.controller.open(valve), std::invalid_argument);
}

TEST_F(RestoredPlant, GatewaysThatAreBehindAnotherAreNotFollowed) {
    hear(gateway_count - 1, directory);
    run_for(10s);
    EXPECT_EQ(seat.controller.directory().flows, changed.flows);
}

TEST_F(RestoredPlant, IsLeftAloneOnceANumberMeansAnotherName) {
    hear(gateway_count, directory);
    run_for(3s);
    changed.version = 5;
    changed.flows.back().name = "LT-104.PV";
    hear(gateway_count, changed);
    EXPECT_EQ(seat.closed.size(), gateway_count);
    EXPECT_EQ(seat.controller.directory().flows, directory.flows);
    EXPECT_THAT(seat.controller.refusal(), HasSubstr(R"("LT-104.PV" has the number of "PT-102.PV": restart it)"));
}

TEST_F(RestoredPlant, NoProposalGivesANumberOrARevokedKeyAgain) {
    changed.version = 3;
    ++changed.devices.back().hardware;
    tell(wire::DirectoryUpdate{changed});
    run_for(1s);
    changed.version = 4;
    Directory renamed = changed;
    renamed.flows.back().name = "LT-104.PV";
    EXPECT_THROW(seat.controller.propose(renamed), std::invalid_argument);
    --changed.devices.back().hardware;
    EXPECT_THROW(seat.controller.propose(changed), std::invalid_argument);
}

TEST_F(RestoredPlant, NoProposalChangesTheGateways) {
    changed.version = 3;
    changed.devices.erase(changed.devices.begin());
    EXPECT_THROW(seat.controller.propose(changed), std::invalid_argument);
}

TEST_F(RestoredPlant, NoReadingIsTakenFromAGatewayThatHasLeft) {
    admit(seat, pressure);
    changed.version = 3;
    changed.past.departures = {{changed.devices.front().address}};
    changed.devices.erase(changed.devices.begin());
    hear(gateway_count, changed);
    seat.readings.clear();
    sample(pressure);
    run_for(1s);
    EXPECT_EQ(seat.readings.size(), 0);
    gateways[0].running = false;
    sample(pressure);
    run_for(1s);
    EXPECT_EQ(seat.readings.size(), 1);
}

TEST_F(RestoredPlant, ABootCounterThatWentBackWithTheGatewaysRecordIsMarked) {
    admit(seat, pressure);
    report_boot(7, 1);
    report_boot(8, 2);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    report_boot(3, 3);
    EXPECT_EQ(seat.controller.status(pressure).cause, Cause::boot_counter);
    EXPECT_THAT(seat.controller.status(pressure).reason, HasSubstr("3.boot to 0000000072"));
}

class CommandedValve : public testing::Test, public Bench {
protected:
    CommandedValve() {
        command_delay = 20ms;
        admit(primary, valve);
    }

    /// Returns the deadline that the gateways are given.
    Duration propose(Seat& other, Duration deadline) {
        repeat(40, 250ms, [&](int) { command(primary); });
        Directory changed = directory;
        ++changed.version;
        changed.flows[number(valve)].spec.deadline = deadline;
        other.controller.propose(changed);
        run_for(200ms);
        EXPECT_EQ(directory.version, changed.version);
        return directory.flows[number(valve)].spec.deadline;
    }

    Seat& primary = add({valve}, {.name = "A", .refuses_beyond_limits = true});
};

TEST_F(CommandedValve, GetsNoDeadlineFromAStandbyThatItsControllerCannotKeep) {
    Seat& standby = add({valve}, {.name = "B", .role = ControllerRole::standby});
    EXPECT_EQ(propose(standby, 2ms), 60ms);
    EXPECT_THAT(standby.controller.status(valve).change_waiting, HasSubstr("bound"));
    EXPECT_EQ(propose(standby, 50ms), 50ms);
}

TEST_F(CommandedValve, NorFromAnObserver) {
    EXPECT_EQ(propose(add({}, {.role = ControllerRole::observer}), 2ms), 60ms);
}

TEST_F(CommandedValve, LosesNoProposalWithoutAWord) {
    Directory changed = directory;
    ++changed.version;
    Directory other = changed;
    changed.flows[number(valve)].spec.deadline = 1s;
    other.flows[number(level)].spec.deadline = 2s;
    run_for(3s);
    ASSERT_TRUE(primary.controller.history_kept());
    primary.controller.propose(changed);
    EXPECT_FALSE(primary.controller.history_kept());
    EXPECT_THROW(primary.controller.propose(other), std::invalid_argument);
    ++changed.version;
    primary.controller.propose(changed);
    tell(wire::DirectoryUpdate{directory = other});
    run_for(1s);
    EXPECT_EQ(directory, other);
    EXPECT_THAT(primary.controller.status(valve).change_waiting, HasSubstr("came first"));
}

TEST_F(CommandedValve, KeepsItsDeviceAndDirection) {
    Directory changed = directory;
    ++changed.version;
    FlowSpec& spec = changed.flows[number(valve)].spec;
    spec.direction = Direction::up;
    EXPECT_THROW(primary.controller.propose(changed), std::invalid_argument);
    spec.direction = Direction::down;
    spec.device = pressure_device;
    EXPECT_THROW(primary.controller.propose(changed), std::invalid_argument);
}

TEST_F(CommandedValve, KeepsItsNumberAsDoesItsDevice) {
    Directory changed = directory;
    ++changed.version;
    Directory other = changed;
    other.flows[number(valve)].spec.id = FlowId{100};
    EXPECT_THROW(primary.controller.propose(other), std::invalid_argument);
    other.flows[number(valve)].name = "PV-900.OUT";
    EXPECT_NO_THROW(primary.controller.propose(other));
    other.flows.push_back(other.flows[number(valve)]);
    other.flows.back().spec.id = FlowId{101};
    EXPECT_THROW(primary.controller.propose(other), std::invalid_argument);

    changed.devices.push_back(changed.devices.back());
    changed.devices.back().address = Address{100};
    EXPECT_THROW(primary.controller.propose(changed), std::invalid_argument);
}

TEST_F(CommandedValve, IsNotGivenTermsThatTheGatewaysWouldDropWithoutAWord) {
    Directory changed = directory;
    ++changed.version;
    changed.flows[number(valve)].spec.payload_bytes = 2;
    EXPECT_THROW(primary.controller.propose(changed), std::invalid_argument);
}

TEST_F(CommandedValve, IsSentNoValueOutsideItsLimits) {
    Directory changed = directory;
    ++changed.version;
    changed.ranges = {{valve, {0, 100}}};
    primary.controller.propose(changed);
    run_for(2s);
    primary.results.clear();
    const int budget = primary.controller.status(valve).budget_left;
    const PayloadFormat unlimited(directory.flows[number(valve)].spec, {valve});
    const Payload as_by_value_payload(unlimited.pack({160}), {.limits = ValueRange{}});
    for (const Payload& payload : {as_by_value_payload, unlimited.pack({NAN}), unlimited.pack({100})}) {
        primary.controller.send(valve, payload, primary.controller.now());
        run_for(250ms);
    }
    EXPECT_EQ(primary.controller.status(valve).budget_left, budget - 2);
    const auto ends_as = [](CommandOutcome outcome) { return testing::Field(&CommandResult::outcome, outcome); };
    EXPECT_THAT(primary.results,
                testing::ElementsAre(ends_as(CommandOutcome::not_sent), ends_as(CommandOutcome::not_sent),
                                     ends_as(CommandOutcome::confirmed)));
}

TEST_F(CommandedValve, IsSentNoValueOutsideItsLimitsThatWasPackedForAnEarlierName) {
    Directory changed = directory;
    ++changed.version;
    const FlowSpec& spec = directory.flows[number(valve)].spec;
    const Instrument former{valve, {{.name = "position"}}};
    const Instrument present{valve, {{.name = "opening"}}};
    changed.ranges = {{valve, {0, 50}}};
    changed.instruments.add(present);
    changed.instruments.add_revisions({{valve, UtcTime{}, spec.payload_bytes, former.variables},
                                       {valve, UtcTime{1s}, spec.payload_bytes, present.variables}});
    tell(wire::DirectoryUpdate{changed});
    run_for(2s);
    primary.results.clear();
    for (const double value : {90, 40}) {
        primary.controller.send(valve, PayloadFormat(spec, former).pack({value}), primary.controller.now());
        run_for(250ms);
    }
    ASSERT_EQ(primary.results.size(), 2);
    EXPECT_EQ(primary.results[0].outcome, CommandOutcome::not_sent);
    EXPECT_EQ(primary.results[1].outcome, CommandOutcome::confirmed);
}

TEST_F(CommandedValve, IsGivenNoRowThatThePlantsFilesCouldNotHave) {
    std::uint64_t version = directory.version;
    const auto refusal_of = [&](const std::function<void(FlowEntry&, Instrument&, ValueRange&)>& edit) -> std::string {
        Directory changed = directory;
        changed.version = ++version;
        changed.ranges = {{valve, {0, 100}}};
        changed.instruments.listed = {{.flow = valve, .watchdog = 2s, .fail_safe = {50}}};
        edit(changed.flows[number(valve)], changed.instruments.listed[0], changed.ranges[0].range);
        try {
            primary.controller.propose(changed);
        } catch (const std::invalid_argument& error) {
            return error.what();
        }
        return {};
    };
    EXPECT_EQ(refusal_of([](auto&, auto&, auto&) {}), "");
    EXPECT_THAT(refusal_of([](auto& flow, auto&, auto&) { flow.loop = "TT.\xb0"; }), HasSubstr("not UTF-8"));
    EXPECT_THAT(refusal_of([](auto& flow, auto&, auto&) { flow.spec.period = 3s; }), HasSubstr("watchdog_ms"));
    EXPECT_THAT(refusal_of([](auto& flow, auto&, auto&) { flow.spec.deadline = 90s; }), HasSubstr("deadline_ms"));
    EXPECT_THAT(refusal_of([](auto&, auto&, auto& range) { range.max = 40; }), HasSubstr("over its max"));
    EXPECT_THAT(refusal_of([](auto&, auto&, auto& range) { range.min = NAN; }), HasSubstr("no range"));
    EXPECT_THAT(refusal_of([](auto&, auto& row, auto&) { row.description = "a\nb"; }), HasSubstr("line break"));
    const auto new_flow = [&](const std::string& name, Address device, FlowId id = FlowId{9}) {
        return refusal_of([&](auto& flow, auto&, auto&) {
            std::tie(flow.name, flow.spec.device, flow.spec.id) = std::tie(name, device, id);
        });
    };
    EXPECT_EQ(new_flow("PV-9.OUT", level_device), "");
    EXPECT_THAT(new_flow("TT.\xb0", level_device), HasSubstr("not UTF-8"));
    EXPECT_THAT(new_flow("=1+1", level_device), HasSubstr("formula"));
    EXPECT_THAT(new_flow("PV-9.OUT", Address{0}), HasSubstr("is a gateway"));
    EXPECT_THAT(new_flow("PV-9.OUT", level_device, FlowId{65'100}), HasSubstr("must be under"));
}

TEST_F(CommandedValve, GetsNoWatchdogTooShortForTheDeadlineThatItKeeps) {
    Directory changed = directory;
    ++changed.version;
    changed.flows[number(valve)].spec.deadline = 2ms;
    changed.instruments.listed = {{.flow = valve, .watchdog = 252ms}};
    primary.controller.propose(changed);
    run_for(1s);
    EXPECT_EQ(directory.instruments.of(valve).watchdog, 310ms);
}

TEST_F(CommandedValve, GivesACommandNoMoreLifeThanTheAirCanExpress) {
    ASSERT_EQ(propose(primary, 60s), 60s);
    for (FakeGateway& gateway : gateways) gateway.commands.clear();
    const Instant issued = now;
    command(primary);
    run_for(10ms);
    std::vector<Duration> lives;
    for (const FakeGateway& gateway : gateways) {
        for (const wire::Command& sent : gateway.commands) lives.push_back(sent.expires - issued);
    }
    EXPECT_THAT(lives,
                testing::ElementsAre(testing::AllOf(testing::Gt(longest_life - 50ms), testing::Le(longest_life))));
}

TEST_F(CommandedValve, GetsNoneFromAToolThatHasOnlyJustConnected) {
    Directory changed = directory;
    ++changed.version;
    changed.flows[number(valve)].spec.q = 0.999;
    add({}).controller.propose(changed);
    run_for(1s);
    EXPECT_EQ(directory.version, changed.version);
    EXPECT_EQ(directory.flows[number(valve)].spec.q, 0.99);
}

}  // namespace
}  // namespace punctual::controller_test
