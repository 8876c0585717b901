// A sensor's budget across the lives of a program that only reads it.
#include <gtest/gtest.h>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"
#include "support/first_seed.hpp"
#include "support/known_issue.hpp"

namespace punctual {
namespace {

/// The sensor is cut off from 30 s to 33 s, under no controller.
class ObserversBudget : public testing::Test {
protected:
    static constexpr FlowId sensor{0};
    static constexpr int budget = 100;
    /// By a lease's worth of readings.
    static constexpr int left_after_outage = budget - 38;

    ObserversBudget() {
        RadioSettings& radio = builder.plant.radio;
        radio.shadowing_db = radio.channel_spread_db = radio.fading_db = radio.receiver_spread_db = 0;
        for (const double east : {0, -3, -6}) builder.add_device(Role::gateway, {east, 0});
        const std::size_t device = builder.add_device(Role::sensor, {0, 8});
        builder.add_flow(device, {.period = 50ms, .deadline = 500ms, .q = 0.95});
        simulation.emplace(
            builder.plant,
            Scenario{.duration = 900s, .seed = first_seed(), .events = {{30s, 3s, event::Obstruct{{device}, 120}}}});
        simulation->controller().power_off();
        run_until(15s);
        observer = &join(ControllerRole::observer, "bridge");
    }

    void run_until(Duration time) { simulation->run_until(TrueTime{time}); }
    sim::ControllerNode& join(ControllerRole role, const std::string& name) {
        return open(simulation->add_controller({.name = name, .role = role}));
    }
    sim::ControllerNode& open(sim::ControllerNode& node) {
        simulation->run_for(500ms);
        node.act([](ControlPort& port) { port.open(sensor); });
        return node;
    }
    sim::ControllerNode& restart(sim::ControllerNode& node) {
        node.power_off();
        node.power_on();
        return open(node);
    }
    void restart_at(Duration time) {
        run_until(time);
        restart(*observer);
    }
    int left_at(Duration time, const sim::ControllerNode& node) {
        run_until(time);
        return node.controller().status(sensor).budget_left;
    }

    sim::PlantBuilder builder;
    std::optional<sim::Simulation> simulation;
    sim::ControllerNode* observer = nullptr;
};

TEST_F(ObserversBudget, OutlastsItsRestartsUntilTheMissesHaveLeftTheWindow) {
    const int left = left_at(40s, *observer);
    ASSERT_LE(left, left_after_outage);
    for (const Duration at : {40s, 50s, 60s, 70s, 80s, 90s}) {
        restart_at(at);
        EXPECT_EQ(left_at(at + 8s, *observer), left);
    }
    EXPECT_GT(left_at(140s, *observer), budget - 3);
}

TEST_F(ObserversBudget, OutlastsARestartInAnOutageThatItHasMarked) {
    restart_at(32400ms);
    EXPECT_LE(left_at(45s, *observer), left_after_outage);
    EXPECT_GT(left_at(45s, *observer), budget / 2);
    EXPECT_GT(left_at(140s, *observer), budget - 3);
}

TEST_F(ObserversBudget, IsSpentForNoControllerAndNoOtherCredential) {
    ASSERT_LE(left_at(40s, *observer), left_after_outage);
    EXPECT_EQ(left_at(42s, join(ControllerRole::observer, "page")), budget);
    // Nodes of one name draw the same instance for their first life.
    EXPECT_EQ(left_at(45s, restart(join(ControllerRole::primary, "bridge"))), budget);
}

TEST_F(ObserversBudget, IsNotSpentByThePauseOfAnotherThatRunsBesideIt) {
    sim::ControllerNode& other = restart(join(ControllerRole::observer, "bridge"));
    const int left = left_at(45s, *observer);
    other.pause();
    run_until(49s);
    other.resume();
    ASSERT_LT(left_at(55s, other), left);
    simulation->network().reset_links(observer->port());
    EXPECT_GE(left_at(60s, *observer), left - 10);
}

// Serials that pass into a new block look like those of a sensor that has just restarted.
TEST_F(ObserversBudget, IsNotSpentByMissesOfLongAgo) {
    restart_at(40s);
    restart_at(serial_block * 50ms + 20s);
    simulation->run_for(10s);
    EXPECT_GT(observer->controller().status(sensor).budget_left, budget - 3);
}

TEST_F(ObserversBudget, KnownIssueIsRefilledByARestartBeforeItsMark) {
    restart_at(31500ms);
    expect_known_issue(left_at(45s, *observer), {.right = testing::Le(budget - 28), .at_worst = testing::Le(budget)});
}

}  // namespace
}  // namespace punctual
