// Every gateway goes back, and so does the controller's folder. The sensors lose power too, but keep their flash.
#include "punctual/sim/controller_node.hpp"
#include "punctual/sim/gateway_node.hpp"
#include "punctual/swarm/lost_pasts.hpp"
#include "stories/story.hpp"
#include "support/known_issue.hpp"

namespace punctual {
namespace {

class DeviceWitness : public Story {
protected:
    static constexpr Duration blackout = 320s;

    DeviceWitness() {
        two_gateways();
        repeater(1, 0);
        sensor = flow(2, 0, {.period = 1s, .deadline = 1s, .q = 0.9});
        for (const std::size_t index : {0, 1}) swarm::stop_gateway(trial, index, 10s, 1s, true);
        happens(blackout, 4s, event::PowerOff{{0, 1, device_of(sensor)}});
    }

    /// Returns how many losses a gateway then has on record. A backup from the start is a gateway's first folder.
    std::size_t losses_with_folders_of(Duration backup) {
        sim::Simulation& simulation = begin(blackout + 40s);
        if (backup > 0s) run_until(backup);
        for (const std::size_t index : {0, 1}) simulation.gateway(index).back_up();
        run_until(blackout + 2s);
        simulation.controller().power_off();
        for (const std::size_t index : {0, 1}) simulation.gateway(index).restore(false);
        simulation.controller().lose_folder();
        simulation.controller().power_on();
        run_until(blackout + 35s);
        return simulation.gateway(0).gateway().counters().possible_losses;
    }

    FlowId sensor{};
};

TEST_F(DeviceWitness, ShowsUpARollback) { EXPECT_EQ(losses_with_folders_of(10'500ms), 1); }

TEST_F(DeviceWitness, ShowsUpAStartFromTheFirstFolders) { EXPECT_EQ(losses_with_folders_of(0s), 1); }

TEST_F(DeviceWitness, KnownIssueShowsUpARollbackButBudgetsRefill) {
    ASSERT_EQ(losses_with_folders_of(10'500ms), 1);
    expect_known_issue(status(sensor).cause == Cause::budget_spent, {.right = true, .at_worst = false});
}

TEST_F(DeviceWitness, CostsASoundPlantNothing) {
    EXPECT_EQ(losses_with_folders_of(blackout + 1s), 0);
    EXPECT_EQ(status(sensor).state, FlowState::admitted);
}

}  // namespace
}  // namespace punctual
