#include "change/changing_gateways.hpp"

#include "punctual/swarm/dice.hpp"

namespace punctual::change {
namespace {

TEST_F(ChangingGateways, OneIsAdded) {
    add_spare(start + 3s);
    expect_a_change_that_nobody_notices({0, 1, 2, spare});
}

TEST_F(ChangingGateways, OneIsRemoved) { expect_a_change_that_nobody_notices({1, 2}); }

TEST_F(ChangingGateways, OneTakesAnothersPlace) {
    add_spare(start + 3s);
    expect_a_change_that_nobody_notices({1, 2, spare});
}

TEST_F(ChangingGateways, ADeadOneIsReplaced) {
    add_spare(55s);
    happens(start, 1h, event::PowerOff{{1}});
    sim::Simulation& simulation = set_out(100s);
    run_until(45s);
    simulation.network().reset_links(apply->port());
    run_until(46s);
    apply->want({0, 2, spare});
    EXPECT_EQ(end().tally.at("history_answers_unsure"), 0);
    expect_finished_with({0, 2, spare});
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, 45s, 95s)) << apply->log;
}

TEST_F(ChangingGateways, ANewcomerThatNeverStartsLeavesRoomForAFailure) {
    add_spare(1h);
    happens(30s, 1h, event::PowerOff{{1}});
    set_out(60s);
    apply->want({0, 1, 2, spare});
    EXPECT_EQ(end().tally.at("history_answers_unsure"), 0);
    EXPECT_TRUE(is_at_stage(apply->lists(), Stage::catching_up));
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, 50s, 55s));
}

TEST_F(ChangingGateways, OneStaysIfADeviceReachesNoOther) {
    const std::size_t remote = gateway(5, 5);
    flows.push_back(flow(5, 5.5, reading));
    set_out(50s);
    apply->want({0, 1, 2});
    end();
    EXPECT_THAT(apply->stranded, testing::ElementsAre(trial.plant.directory.devices.back().name));
    expect_finished_with({0, 1, 2, remote});
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, start, 45s));
}

/// Of two gateways, either one may vouch for the past alone.
class CheckpointsOfALeaver : public ChangingGateways {
protected:
    void on_wire_message(TrueTime /*now*/, const Peer& from, const Peer& to,
                         std::vector<std::uint8_t>& bytes) override {
        if (to.name != "successor") return;
        const wire::ToController message = decode_message<wire::ToController>(bytes).value();
        const auto* list = std::get_if<wire::Checkpoints>(&message);
        for (const wire::Checkpoint& each : list != nullptr ? list->checkpoints : std::vector<wire::Checkpoint>()) {
            if (from.gateway == Address{1} && !each.state.empty()) given.insert(each.flow);
        }
    }

    std::set<FlowId> given;
};

TEST_F(CheckpointsOfALeaver, ReachTheGatewayThatNeverHadThem) {
    trial.standby = false;
    sim::Simulation& simulation = begin(60s);
    static_cast<void>(
        simulation.network().partition({{&simulation.controller().port(), 0}, {&simulation.gateway(1).port(), 1}}));
    apply.emplace(simulation, trial.first_gateways());
    run_until(start);
    simulation.controller().power_off();
    apply->want({0, 1});
    run_until(55s);
    ASSERT_TRUE(apply->finished_at) << apply->log;
    sim::ControllerNode& successor = simulation.add_controller({.name = "successor"});
    static_cast<void>(simulation.network().partition(
        {{&successor.port(), 0}, {&simulation.gateway(0).port(), 1}, {&simulation.gateway(2).port(), 1}}));
    run_until(57s);
    EXPECT_EQ(given.size(), flows.size());
}

/// `PUNCTUAL_SEED` gives further sets of runs.
class ChangingGatewaysUnderFaults : public ChangingGateways, public testing::WithParamInterface<int> {
protected:
    static constexpr Duration calm_from = 75s;

    void draw_fault(swarm::Dice& dice, const DeviceIndexes& all) {
        const Duration at = dice.between(start - 2s, calm_from - 6s);
        const Duration lasts = dice.spread(100ms, 6s);
        event::Partition split{{{.controller = true}, {}}};
        for (const std::size_t gateway : all) split.sides[dice.count(0, 1)].gateways.push_back(gateway);
        switch (dice.count(0, 6)) {
            case 0:
            case 1:
                return happens(at, lasts, event::PowerOff{{dice.one_of(all)}});
            case 2:
                return happens(at, lasts, event::Pause{{dice.one_of(all)}});
            case 3:
            case 4:
                trial.mishaps.push_back({Mishap::Kind::standby_apart, at, lasts, 0, split.sides[0].gateways});
                return happens(at, lasts, split);
            default:
                using enum Mishap::Kind;
                trial.mishaps.push_back(
                    {dice.one_of({controller_off, broken_links, full_disk}), at, lasts, dice.one_of(all)});
        }
    }
};

TEST_P(ChangingGatewaysUnderFaults, KeepEveryPromise) {
    trial.scenario.seed = 1000 * trial.scenario.seed + static_cast<std::uint64_t>(GetParam());
    swarm::Dice dice(trial.scenario.seed);
    add_spare(1us);
    const DeviceIndexes all{0, 1, 2, spare};
    for (std::size_t faults = dice.count(2, 10); faults > 0; --faults) draw_fault(dice, all);
    for (Duration at = start; at < 140s; at += 700ms) trial.history_queries.push_back(at);
    sim::Simulation& simulation = begin(calm_from + 100s);
    simulation.gateway(spare).power_off();
    apply.emplace(simulation, trial.first_gateways());
    // A gateway that is listed is started from its new folder a little later. One that has left runs on.
    bool spare_is_on = false;
    apply->on_step = [&](const GatewayStep& step) {
        for (const std::size_t gateway : all) {
            sim::GatewayNode& node = simulation.gateway(gateway);
            if (step.stage != Stage::catching_up || node.name() != step.gateway) continue;
            if (gateway != spare || std::exchange(spare_is_on, true)) node.power_off();
            simulation.at(simulation.now() + dice.spread(10ms, 3s), [&node] { node.power_on(); });
        }
    };
    // The user changes their mind at any stage.
    DeviceIndexes wanted;
    for (Duration at = start; at < calm_from; at += dice.spread(200ms, 50s)) {
        run_until(at);
        do wanted = dice.some_of(all, 0.7);
        while (wanted.size() < 2);
        apply->want(wanted);
    }
    end();
    expect_finished_with(wanted);
    if (HasFailure()) fmt::print("{}{}", swarm::describe(trial), apply->log);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangingGatewaysUnderFaults, testing::Range(0, 6));

}  // namespace
}  // namespace punctual::change
