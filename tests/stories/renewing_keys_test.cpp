#include "stories/story.hpp"
#include "support/key_renewer.hpp"

namespace punctual {
namespace {

class RenewingKeys : public Story {
protected:
    RenewingKeys() {
        trial.options.router = "planned";
        gateway(0, 0);
        gateway(0.5, 0);
        gateway(0, 0.5);
        repeater(0.5, 0.5);
        for (int i = 0; i < 16; ++i) flows.push_back(flow(0.5 * (i % 4), 0.125 * i, i % 3 == 0 ? command : reading));
    }

    std::vector<FlowId> flows;
};

TEST_F(RenewingKeys, TwiceInARowLosesNothing) {
    KeyRenewer renewer(begin(100s));
    run_until(30s);
    for (int stage = 0; stage < 8; ++stage) {
        renewer.next_stage();
        ASSERT_TRUE(renewer.await(15s)) << stage;
    }
    end();
    for (const FlowId flow : flows) {
        EXPECT_EQ(arrived(flow, 30s, 98s), 1) << number(flow);
        EXPECT_TRUE(held(flow, 30s, 98s));
    }
}

TEST_F(RenewingKeys, AfterwardsTheOldKeyIsOfNoUse) {
    const FlowId left_out = flow(0.2, 0.2, reading);
    sim::Simulation& simulation = begin(80s);
    KeyRenewer renewer(simulation);
    run_until(30s);
    for (int stage = 0; stage < 4; ++stage) {
        renewer.next_stage(device_of(left_out));
        EXPECT_EQ(renewer.await(stage == 1 ? 10s : 20s), stage != 1);
    }
    simulation.device(device_of(flows.back())).give_keys({});
    end();
    EXPECT_GT(arrived(left_out, 30s, 43s), 0.95);
    EXPECT_EQ(arrived(left_out, 70s, 78s), 0);
    EXPECT_EQ(arrived(flows.back(), 70s, 78s), 0);
    EXPECT_TRUE(held(flows.front(), 70s, 78s));
}

/// The parameter is the stage at whose start a valve and a gateway lose power for a moment.
class RenewingKeysThroughRestarts : public RenewingKeys, public testing::WithParamInterface<int> {};

TEST_P(RenewingKeysThroughRestarts, BringsEveryFlowBack) {
    const auto start_of = [](int stage) { return 30s + stage * 20s; };
    happens(start_of(GetParam()) - 200ms, 300ms, event::PowerOff{{0, device_of(flows[6])}});
    KeyRenewer renewer(begin(130s));
    for (int stage = 0; stage < 4; ++stage) {
        run_until(start_of(stage));
        renewer.next_stage();
        ASSERT_TRUE(renewer.await(19s)) << stage;
    }
    end();
    for (const FlowId flow : flows) EXPECT_GT(arrived(flow, 110s, 128s), 0.95) << number(flow);
}

INSTANTIATE_TEST_SUITE_P(AtEachStage, RenewingKeysThroughRestarts, testing::Range(0, 4));

}  // namespace
}  // namespace punctual
