#include "punctual/mesh/frame/frame_kind.hpp"
#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

/// How plans are made, delivered and replaced while a plant runs.
class PlannedMesh : public Story {
protected:
    void on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) override {
        const bool is_gateway = trial.plant.directory.devices[place.device].role == Role::gateway;
        const bool is_parcel = mesh::kind_of(transmission.frame) == mesh::FrameKind::joining && transmission.wants_ack;
        if (is_gateway && is_parcel) first_piece = std::min(first_piece, now);
    }
    void on_hop(TrueTime now, RadioPlace place, Address /*to*/, const mesh::Message& /*message*/) override {
        last_hop_from[place.device] = now;
    }

    void expect_carried(const std::vector<FlowId>& flows, Duration from, Duration until) {
        for (const FlowId flow : flows) {
            EXPECT_GE(arrived(flow, from, until), 0.97) << number(flow);
            EXPECT_TRUE(held(flow, until, until));
        }
    }

    TrueTime first_piece = TrueTime::max();
    std::map<std::size_t, TrueTime> last_hop_from;
};

TEST_F(PlannedMesh, ASmallPlantIsAdmittedWithinFifteenSecondsOfAColdStart) {
    const std::vector<FlowId> flows = grid(6);
    begin(33s);
    end();
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, 15s, 30s));
}

TEST_F(PlannedMesh, ABranchThatComesLateJoinsAndCostsTheRestNothing) {
    two_gateways();
    const FlowId early = flow(1, 0, fast_reading);
    const std::vector late{flow(2, 0, reading), flow(3, 0, command)};
    happens(0s, 30s, event::PowerOff{{device_of(late[0]), device_of(late[1])}});
    begin(63s);
    end();
    EXPECT_TRUE(held(early, 15s, 60s));
    expect_on_most_seeds(held_from(late, 60s), wrong_on_1_in_300, {.right = testing::Lt(60), .at_worst = 60});
    const double share = least_arrived(late, 40s, 60s);
    expect_on_most_seeds(share, wrong_on_8_in_100,
                         {.right = testing::Ge(0.97), .at_worst = testing::Ge(0), .mean = testing::Ge(0.995)});
    expect_on_most_seeds(share, wrong_on_1_in_300, {.right = testing::Ge(0.8), .at_worst = testing::Ge(0)});
}

TEST_F(PlannedMesh, TheGatewayThatPlansDiesWhileItsPlanIsOnItsWay) {
    const std::vector<FlowId> flows = grid(5);
    sim::Simulation& simulation = begin(43s);
    for (Duration now = 0s; first_piece == TrueTime::max() && now < 15s; now += 10ms) run_until(now);
    ASSERT_NE(first_piece, TrueTime::max());
    simulation.gateway(0).power_off();
    end();
    expect_carried(flows, 20s, 40s);
}

TEST_F(PlannedMesh, ARevokedRelayThatRunsOnIsShutOutAndNoFlowIsMarked) {
    two_gateways();
    const std::size_t revoked = repeater(1, 0);
    repeater(0.7, 0.7);
    repeater(1.6, 0.8);
    const std::vector flows{flow(2, 0, fast_reading), flow(2, 0.1, command)};
    sim::Simulation& simulation = begin(53s);
    run_until(20s);
    ASSERT_GT(last_hop_from[revoked], TrueTime{19s});
    Directory changed = trial.plant.directory;
    ++changed.version;
    changed.devices.erase(changed.devices.begin() + static_cast<std::ptrdiff_t>(revoked));
    simulation.controller().act([&](ControlPort& port) { port.propose(changed); });
    end();
    EXPECT_LT(last_hop_from[revoked], TrueTime{25s});
    expect_carried(flows, 15s, 50s);
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, 15s, 50s));
}

}  // namespace
}  // namespace punctual
