#include "punctual/mesh/join/join_frames.hpp"
#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

/// Whole plans that replace each other in a region of three gateways and 144 devices.
class PlannedMeshChanges : public Story {
protected:
    PlannedMeshChanges() {
        gateway(1, 1);
        gateway(4, 1);
        gateway(2.5, 4);
        FlowSpec sensor = reading;
        sensor.min_period = 100ms;
        for (int x = 0; x < 12; ++x) {
            for (int y = 0; y < 12; ++y) {
                const bool is_valve = flows.size() % 10 == 9;
                flows.push_back(flow(0.45 * x, 0.45 * y, is_valve ? command : sensor));
                if (!is_valve) sensors.push_back(flows.size() - 1);
            }
        }
    }

    void on_transmit(TrueTime now, RadioPlace /*place*/, const Transmission& transmission) override {
        const bool has_notice = mesh::kind_of(transmission.frame) == mesh::FrameKind::beacon &&
                                transmission.frame.body.size() > mesh::most_beacon_bytes;
        if (has_notice && now > TrueTime{45s}) noticed_at = std::min(noticed_at, now);
    }

    /// Any change to the flows makes the plan outdated.
    void expect_a_new_plan_to_cost_nothing(const Gate& gate) {
        sim::Simulation& simulation = begin(83s);
        run_until(45s);
        Directory changed = trial.plant.directory;
        ++changed.version;
        for (FlowEntry& entry : changed.flows) entry.spec.min_period -= 1ms;
        simulation.controller().act([&](ControlPort& port) { port.propose(changed); });
        end();
        EXPECT_GT(noticed_at, TrueTime{50s});
        EXPECT_LT(noticed_at, TrueTime{75s});
        expect_on_most_seeds(least_arrived(flows, 45s, 80s), gate,
                             {.right = testing::Ge(0.97), .at_worst = testing::Ge(0.9)});
        const auto marked = std::ranges::count_if(flows, [&](FlowId flow) { return !held(flow, 44s, 80s); });
        expect_on_most_seeds(static_cast<double>(marked), gate, {.right = 0, .at_worst = testing::Le(3)});
    }

    std::vector<FlowId> flows;
    std::vector<std::size_t> sensors;
    TrueTime noticed_at = TrueTime::max();
};

TEST_F(PlannedMeshChanges, ANewPlanInCalmMarksNoFlow) { expect_a_new_plan_to_cost_nothing({}); }

TEST_F(PlannedMeshChanges, ANewPlanInAnAlarmMarksNoFlow) {
    happens(40s, 43s, event::Alarm{sensors, 100ms});
    expect_a_new_plan_to_cost_nothing({.seeds = 3, .most_wrong = 4, .more_per_wrong = 5});
}

TEST_F(PlannedMeshChanges, ADeadGatewaysCellIsCarriedWithinASecondAndAHalfAndItsReturnCostsNothing) {
    happens(45s, 15s, event::PowerOff{{0}});
    begin(78s);
    end();
    const auto is_back = [&](FlowId flow) { return arrived(flow, 46500ms, 48500ms) >= 0.85; };
    EXPECT_GE(std::ranges::count_if(flows, is_back), 0.95 * static_cast<double>(flows.size()));
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, 60s, 75s), 0.9) << number(flow);
}

TEST_F(PlannedMeshChanges, AGatewayThatHandsItsCellOverBeforeItStopsMarksNoFlow) {
    happens(47s + sim::GatewayNode::stopping_time, 15s, event::PowerOff{{0}});
    sim::Simulation& simulation = begin(73s);
    simulation.at(TrueTime{45s}, [&] { simulation.gateway(0).hand_over(); });
    simulation.at(TrueTime{47s}, [&] { simulation.gateway(0).begin_planned_stop(); });
    end();
    const auto marked = std::ranges::count_if(flows, [&](FlowId flow) { return !held(flow, 44s, 70s); });
    expect_on_most_seeds(static_cast<double>(marked), {}, {.right = 0, .at_worst = testing::Le(3)});
}

}  // namespace
}  // namespace punctual
