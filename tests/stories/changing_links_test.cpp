#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

/// How plans follow links and noise that change after the survey.
class ChangingLinks : public Story {
protected:
    void on_transmit(TrueTime /*now*/, RadioPlace /*place*/, const Transmission& transmission) override {
        if (transmission.message_bytes > 0) channels.insert(transmission.channel);
    }
    void on_hop(TrueTime /*now*/, RadioPlace place, Address /*to*/, const mesh::Message& /*message*/) override {
        ++hops_from[place.device];
    }

    std::set<Channel> channels;  ///< Of frames with messages.
    std::map<std::size_t, int> hops_from;
};

TEST_F(ChangingLinks, GatewaysWithOneRadioLeaveTheChannelsThatAreJammed) {
    radio().gateway_radios = 1;
    two_gateways();
    const std::vector flows{flow(1, 0, reading), flow(0, 1, command)};
    const std::vector<Channel> jammed{11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22};
    happens(30s, 100s, event::Interference{{0, 0}, -20, jammed, 100s});
    begin(93s);
    run_until(60s);
    channels.clear();
    end();
    EXPECT_GT(*channels.begin(), jammed.back());
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, 60s, 90s), 0.97);
}

TEST_F(ChangingLinks, AValveIsReachedRoundAWallAndDirectlyOnceThatHasGone) {
    two_gateways();
    const std::size_t relay = repeater(0.8, 0);
    const FlowId valve = flow(0.9, 0, command);
    happens(30s, 60s, event::Obstruct{{device_of(valve)}, 30});
    begin(183s);
    run_until(150s);
    hops_from.clear();
    end();
    EXPECT_GE(arrived(valve, 45s, 90s), 0.97);
    EXPECT_LT(hops_from[relay], hops_from[device_of(valve)] / 2);
    EXPECT_TRUE(held(valve, 150s, 180s));
}

TEST_F(ChangingLinks, ALineOfNewcomersIsAdmittedWithinFifteenSeconds) {
    two_gateways();
    repeater(1, 0);
    std::vector<FlowId> flows;
    event::PowerOff late;
    for (int step = 2; step < 7; ++step) late.devices.push_back(device_of(flows.emplace_back(flow(step, 0, reading))));
    happens(0s, 30s, late);
    begin(73s);
    end();
    const double took = held_from(flows, 70s) - 30;
    expect_on_most_seeds(took, wrong_on_8_in_100,
                         {.right = testing::Le(15), .at_worst = testing::Le(40), .mean = testing::Le(10)});
    expect_on_most_seeds(took, wrong_on_1_in_100, {.right = testing::Lt(40), .at_worst = 40});
}

}  // namespace
}  // namespace punctual
