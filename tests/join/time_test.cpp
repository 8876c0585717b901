#include <gtest/gtest.h>

#include "join/rig/rig.hpp"
#include "punctual/mesh/join/join_frames.hpp"
#include "support/known_issue.hpp"
#include "support/seed_gates.hpp"

namespace punctual::mesh {
namespace {

const Timing timing{Hardware()};

Duration widest_gap_over(Rig& rig, const std::vector<std::size_t>& tree, Duration duration) {
    Duration widest{};
    for (const Duration end = rig.now() + duration; rig.now() < end; rig.run_for(100ms))
        widest = std::max(widest, rig.widest_clock_gap(tree));
    return widest;
}

int plans_abandoned(const Rig& rig) {
    int count = 0;
    for (const auto& node : rig.nodes) count += node ? node->runner.abandoned : 0;
    return count;
}

Duration time_to_share(Rig& rig, Duration limit = 60s) {
    return rig.run_until([&] { return rig.shares_one_time(); }, limit);
}

Plant with_poor_crystals(Plant plant) {
    plant.radio.hardware.clock_ppm = 1000;
    return plant;
}

/// Two rails of devices 20 m apart, so that each has a neighbour of its own rank.
Plant ladder(std::size_t rungs, std::size_t gateways) {
    std::vector<Position> heads(gateways);
    std::vector<Position> rails;
    for (std::size_t rung = 1; rung <= rungs; ++rung) rails.insert(rails.end(), {{20.0 * rung, 0}, {20.0 * rung, 5}});
    return plant_of(heads, rails);
}

TEST(NetworkTime, NeighboursAgreeOverThirtyHopsOfPoorCrystals) {
    Rig rig(with_poor_crystals(chain(30, 2)));
    const std::vector<std::size_t> tree = rig.settle();
    rig.run_for(1s);
    const Duration guard = Timing(Hardware{.clock_ppm = 1000}).guard;
    EXPECT_LT(widest_gap_over(rig, tree, 20s), guard);
    expect_on_most_seeds(to_ms(widest_gap_over(rig, tree, 5min)) / to_ms(guard), wrong_on_1_in_100,
                         {.right = testing::Lt(0.75), .at_worst = testing::Lt(1)});
    EXPECT_TRUE(rig.shares_one_time());
}

TEST(NetworkTime, ARestartedRelayAgreesWithinASecond) {
    Rig rig(with_poor_crystals(chain(6)));
    const std::vector<std::size_t> tree = rig.settle();
    rig.run_for(20s);
    rig.power_off(3);
    rig.power_on(3);
    rig.run_for(1s);
    ASSERT_TRUE(rig.shares_one_time());
    EXPECT_LT(widest_gap_over(rig, tree, 30s), timing.guard);
}

TEST(NetworkTime, LastsWhileThePlanLeavesNoGap) {
    Rig rig(chain(8));
    const std::vector<std::size_t> tree = rig.settle();
    rig.run_for(10s);
    for (const auto& node : rig.nodes) node->runner.booked = node->runner.period;
    EXPECT_LT(widest_gap_over(rig, tree, 3min), timing.guard / 2);
    EXPECT_TRUE(rig.shares_one_time());
}

TEST(NetworkTime, ANodeTakesTheClocksOfItsPlansNeighbours) {
    Rig rig(plant_of({{0, 0}}, {{10, 0}, {0, 10}}));
    rig.settle();
    rig.run_for(10s);
    for (const auto& node : rig.nodes) node->runner.clocks_taken.clear();
    rig.run_for(85s);
    EXPECT_GE(rig.nodes[1]->runner.clocks_taken[Address{0}], 17);
    EXPECT_GE(rig.nodes[0]->runner.clocks_taken[Address{1}], 4);
}

TEST(NetworkTime, AWorkingPlanIsNotPausedForAParentThatIsHardToHear) {
    Rig rig(plant_of({{0, 0}}, {{5, 0}}));
    rig.settle();
    rig.run_for(30s);
    for (int outage = 0; outage < 10; ++outage) {
        rig.air.schedule({rig.now(), 11s, event::Obstruct{{1}, 90}});
        rig.run_for(30s);
    }
    EXPECT_EQ(rig.nodes[1]->runner.pauses, 0);
}

TEST(WireTime, SurvivesEachGatewaysDeathAndReturn) {
    Rig rig(with_poor_crystals(chain(4, 3)));
    const std::vector<std::size_t> tree = rig.settle();
    const std::optional<Epoch> epoch = rig.epoch(0);
    rig.run_for(5s);
    Duration widest_gap{};
    Duration slowest_return{};
    for (const std::size_t gateway : {0, 1, 2, 0}) {
        rig.power_off(gateway);
        widest_gap = std::max(widest_gap, widest_gap_over(rig, tree, 3s));
        rig.power_on(gateway);
        slowest_return = std::max(slowest_return, time_to_share(rig));
        rig.run_for(200ms);
        rig.nodes[gateway]->runner.adopt({}, {.hop_key = {7}});
        widest_gap = std::max(widest_gap, widest_gap_over(rig, tree, 5s));
    }
    EXPECT_EQ(rig.epoch(0), epoch);
    EXPECT_EQ(plans_abandoned(rig), 0);
    expect_on_most_seeds(to_ms(widest_gap) / to_ms(timing.guard), wrong_on_3_in_100,
                         {.right = testing::Lt(0.5), .at_worst = testing::Lt(1), .mean = testing::Lt(0.38)});
    // All four returns are that quick on one seed in eight.
    expect_on_most_seeds(to_ms(slowest_return), {.seeds = 60, .most_wrong = 59},
                         {.right = testing::Lt(100), .at_worst = testing::Le(320)});
    expect_on_most_seeds(to_ms(slowest_return), {.seeds = 60},
                         {.right = testing::Le(320), .at_worst = testing::Le(320), .mean = testing::Le(225)});
}

TEST(WireTime, ALoneGatewayHandsItsTimeToItsNextStart) {
    Rig rig(chain(2));
    rig.settle();
    rig.run_for(5s);
    ASSERT_TRUE(rig.hand_over(0));
    EXPECT_TRUE(rig.shares_one_time());
    EXPECT_LT(rig.clock_gap(0, 1), 50us);
    EXPECT_FALSE(rig.nodes[0]->joining.resume(rig.local(0), view(std::array<std::uint8_t, 3>{1, 2, 3})));
}

TEST(WireTime, AGatewayThatHasResumedTakesNoTimeFromAWireThatIsHeldUpOneWay) {
    Rig rig(chain(2, 2));
    rig.settle();
    rig.run_for(5s);
    for (const std::size_t gateway : {0, 1}) {
        rig.nodes[1 - gateway]->wire_backlog = 4ms;
        ASSERT_TRUE(rig.hand_over(gateway));
        rig.run_for(1s);
        EXPECT_LT(rig.clock_gap(0, 1), 100us);
        rig.nodes[1 - gateway]->wire_backlog = {};
        rig.run_for(5s);
    }
}

/// Starts the gateways of `late` anew, cut off from the others, and heals the wire when they have an epoch.
void start_apart_and_meet(Rig& rig, const std::set<std::size_t>& late) {
    for (const std::size_t gateway : late) rig.power_off(gateway);
    rig.partition(late);
    rig.run_for(3s);
    for (const std::size_t gateway : late) rig.power_on(gateway);
    rig.run_for(10s);
    ASSERT_NE(rig.epoch(0), rig.epoch(3));
    rig.partition({});
}

TEST(Epochs, TheLargerPartKeepsItsOwn) {
    Rig rig(grid(6, 5));
    rig.settle();
    start_apart_and_meet(rig, {2, 3, 4});
    const std::optional<Epoch> larger = rig.epoch(3);
    EXPECT_LT(time_to_share(rig), 5s);
    EXPECT_EQ(rig.epoch(0), larger);
}

TEST(Epochs, OfEqualPartsTheOlderKeepsItsOwn) {
    Rig rig(grid(6, 4));
    rig.settle();
    const std::optional<Epoch> older = rig.epoch(3);
    start_apart_and_meet(rig, {0, 1});
    EXPECT_LT(time_to_share(rig), 5s);
    EXPECT_EQ(rig.epoch(0), older);
}

TEST(Epochs, DevicesLeaveGatewaysThatDoNotServe) {
    Rig rig(plant_of({{0, 0}, {180, 0}}, {{20, 0}, {40, 0}, {60, 0}, {80, 0}, {100, 0}, {120, 0}, {140, 0}, {160, 0}}));
    rig.partition({1});
    rig.nodes[1]->joining.set_serving(rig.local(1), false);
    for (const std::size_t relay : {4, 5, 6, 7}) rig.power_off(relay);
    rig.run_for(60s);
    ASSERT_EQ(rig.epoch(9), rig.epoch(1));
    for (const std::size_t relay : {4, 5, 6, 7}) rig.power_on(relay);
    EXPECT_LT(rig.run_until([&] { return rig.epoch(9) == rig.epoch(0); }, 60s), 10s);
    rig.run_for(60s);
    for (std::size_t device = 2; device < rig.size(); ++device) EXPECT_EQ(rig.epoch(device), rig.epoch(0)) << device;
}

TEST(Epochs, DevicesLeaveAWorkingPlanOfAMinorityOfTheGateways) {
    std::vector<Position> line;
    for (int place = 1; place <= 10; ++place) line.push_back({20.0 * place, 0});
    Rig rig(plant_of({{0, 0}, {0, 5}, {220, 0}}, line));
    rig.partition({2});
    for (const std::size_t relay : {5, 6, 7, 8, 9, 10}) rig.power_off(relay);
    rig.settle();
    rig.run_for(30s);
    ASSERT_EQ(rig.epoch(12), rig.epoch(2));
    for (const std::size_t relay : {5, 6, 7, 8, 9, 10}) rig.power_on(relay);
    EXPECT_LT(rig.run_until([&] { return rig.epoch(12) == rig.epoch(0); }, 60s), 10s);
    rig.run_for(60s);
    for (std::size_t device = 3; device < rig.size(); ++device) EXPECT_EQ(rig.epoch(device), rig.epoch(0)) << device;
    EXPECT_EQ(rig.nodes[3]->runner.abandoned, 0);
}

TEST(Epochs, DevicesFollowGatewaysThatHaveAllRestarted) {
    Rig rig(ladder(8, 2));
    rig.settle();
    rig.run_for(20s);
    for (const std::size_t gateway : {0, 1}) rig.power_off(gateway);
    for (const std::size_t gateway : {0, 1}) rig.power_on(gateway);
    EXPECT_LT(time_to_share(rig), 4s);
    EXPECT_EQ(plans_abandoned(rig), 16);
}

TEST(Epochs, RelaysThatRestartAfterTheGatewaysSpreadTheNewOne) {
    for (const Duration lag : {1s, 4s, 9s}) {
        Rig rig(ladder(7, 2));
        rig.settle();
        rig.run_for(20s);
        const std::multimap<Duration, std::pair<bool, std::vector<std::size_t>>> steps{
            {0s, {false, {0, 1}}},
            {6s, {true, {0, 1}}},
            {lag, {false, {2, 3, 4, 5}}},
            {lag + 8s, {true, {2, 3, 4, 5}}}};
        const Duration start = rig.now();
        for (const auto& [at, step] : steps) {
            rig.run_for(start + at - rig.now());
            for (const std::size_t node : step.second) step.first ? rig.power_on(node) : rig.power_off(node);
        }
        EXPECT_LT(time_to_share(rig), 6s) << to_seconds(lag);
    }
}

TEST(Epochs, NoLoopKeepsADeadTimeAlive) {
    Rig rig(ladder(5, 1));
    rig.settle();
    rig.run_for(20s);
    rig.power_off(0);
    // Devices that restart take it up again from those that still have it.
    for (const std::size_t device : {3, 6, 9}) {
        rig.run_for(10s);
        rig.power_off(device);
        rig.power_on(device);
    }
    rig.run_for(2min);
    for (std::size_t device = 1; device < rig.size(); ++device) EXPECT_FALSE(rig.epoch(device)) << device;
    rig.run_for(8min);
    rig.power_on(0);
    EXPECT_LT(time_to_share(rig), 2s);
}

TEST(Epochs, ADeviceThatWasAloneKeepsItsPlanForTheSameEpoch) {
    Rig rig(chain(2));
    rig.settle();
    rig.air.schedule({rig.now(), 3min, event::Obstruct{{2}, 60}});
    rig.run_for(3min);
    ASSERT_FALSE(rig.nodes[2]->runner.time);
    EXPECT_LT(time_to_share(rig), 30s);
    EXPECT_EQ(plans_abandoned(rig), 0);
}

TEST(HopKey, ADeviceThatMissedAChangeKeepsTheTimeAndCanAsk) {
    Rig rig(chain(3));
    const std::vector<std::size_t> tree = rig.settle();
    rig.run_for(10s);
    for (const std::size_t node : {0, 1, 2}) rig.nodes[node]->runner.assignment->hop_key = {8};
    EXPECT_LT(widest_gap_over(rig, tree, 3min), timing.guard);
    ASSERT_TRUE(rig.shares_one_time());
    rig.send(3, {.device = Address{3}, .sealed = {1}});
    rig.run_for(10s);
    EXPECT_FALSE(rig.arrivals.empty());
}

/// What a revoked device can make: it has the join key, and not the hop key.
Reception forged_beacon(const Beacon& beacon, Address sender) {
    Reception reception{.frame = {sender, broadcast}, .rssi_dbm = -50};
    JoinCodec(rig_join_key, timing).seal(beacon, reception.frame);
    return reception;
}

TEST(HopKey, BeaconsWithoutItMoveNeitherTheTimeNorTheEpoch) {
    // The parent's link is too strong to fade away while it is being called.
    Rig rig(plant_of({{0, 0}}, {{5, 0}}));
    const std::vector<std::size_t> tree = rig.settle();
    rig.run_for(10s);
    for (int forgery = 0; forgery < 600; ++forgery) {
        const NetworkTime time = rig.nodes[1]->runner.time->to_network(rig.local(1)) + (forgery % 3) * 300us;
        const Epoch epoch = forgery % 2 == 0 ? *rig.epoch(0) : Epoch{5};
        rig.inject(1, forged_beacon({epoch, plant_size(3), time - 800us, stamp_at(time, timing), 0}, Address{0}));
        rig.run_for(100ms);
        ASSERT_LT(rig.widest_clock_gap(tree), 50us);
    }
    EXPECT_EQ(plans_abandoned(rig), 0);
}

int plans_abandoned_in_a_fade(bool with_forgeries) {
    Rig rig(plant_of({{0, 0}}, {{5, 0}}));
    rig.settle();
    rig.run_for(10s);
    rig.air.schedule({rig.now(), 5s, event::Obstruct{{0}, 90}});
    for (int step = 0; step < 50; ++step) {
        const NetworkTime time{rig.now() + 1h};
        if (with_forgeries)
            rig.inject(1, forged_beacon({Epoch{5}, plant_size(3), time, stamp_at(time, timing), 0}, Address{0}));
        rig.run_for(100ms);
    }
    return plans_abandoned(rig);
}

TEST(HopKey, KnownIssueBeaconsWithoutItTakeADeviceOffItsPlanInAFade) {
    ASSERT_EQ(plans_abandoned_in_a_fade(false), 0);
    expect_known_issue(plans_abandoned_in_a_fade(true), {.right = testing::Eq(0), .at_worst = testing::Le(1)});
}

TEST(Recordings, DoNoHarm) {
    Rig rig(ladder(4, 1));
    std::vector<std::pair<std::size_t, Reception>> heard;
    rig.on_heard = [&](std::size_t node, const Reception& reception) { heard.emplace_back(node, reception); };
    rig.settle();
    rig.run_for(20s);
    rig.power_off(0);
    rig.power_on(0);
    time_to_share(rig);
    const std::vector<std::size_t> tree = rig.settle();
    const int abandoned = plans_abandoned(rig);

    Random random(first_seed());
    for (int replay = 0; replay < 6000; ++replay) {
        // Half are of the last moments, and the rest of any time, the last epoch too.
        const std::size_t back = random.below(replay % 2 == 0 ? 10 : heard.size());
        const auto [node, reception] = heard[heard.size() - 1 - back];
        // A frame can't be played back before it is over.
        rig.run_for(2ms);
        const std::map<Address, int> clocks = rig.nodes[node]->runner.clocks_taken;
        rig.inject(node, reception);
        ASSERT_EQ(rig.nodes[node]->runner.clocks_taken, clocks) << replay;
        rig.run_for(10ms);
        ASSERT_LT(rig.widest_clock_gap(tree), timing.guard / 2) << replay;
    }
    EXPECT_TRUE(rig.shares_one_time());
    EXPECT_EQ(plans_abandoned(rig), abandoned);
}

TEST(Recordings, GiveASearcherNoTime) {
    Rig rig(chain(1));
    std::vector<Reception> heard;
    rig.on_heard = [&](std::size_t node, const Reception& reception) {
        if (node == 1) heard.push_back(reception);
    };
    rig.settle();
    rig.power_off(0);
    rig.power_off(1);
    rig.power_on(1);
    for (const Reception& reception : heard) {
        rig.run_for(500ms);
        rig.inject(1, reception);
        ASSERT_FALSE(rig.epoch(1));
    }
}

}  // namespace
}  // namespace punctual::mesh
