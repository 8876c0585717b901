// Splits of the wired network in which both sides have a controller.
#include <bit>

#include "punctual/core/instrument.hpp"
#include "punctual/swarm/installer.hpp"
#include "stories/story.hpp"
#include "support/known_issue.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

using swarm::Mishap;

class Splits : public Story {
protected:
    static constexpr std::size_t majority = 3;

    /// The primary's three gateways stand at the origin, and the standby's two so many steps away.
    void gateways_apart(double steps) {
        for (std::size_t index = 0; index < majority + 2; ++index) gateway(index < majority ? 0 : steps, 0);
        trial.standby = true;
    }
    /// Returns the partition's number.
    std::size_t split() {
        sim::Simulation& simulation = run().simulation();
        sim::Network::Sides sides{{&simulation.controller().port(), 0}, {&run().standby().port(), 1}};
        for (const std::size_t index : simulation.gateways())
            sides[&simulation.gateway(index).port()] = index < majority ? 0 : 1;
        return simulation.network().partition(sides);
    }
    void give_the_standby(FlowId valve) {
        run().standby().act([valve](ControlPort& port) { port.take_over(valve); });
    }
    /// The longest time since then in which no message was sent that arrived.
    Duration longest_gap(FlowId flow, Duration since) {
        TrueTime last{since};
        Duration gap{};
        for (const auto& message : messages(flow)) {
            if (!message.arrived() || message.sent < last) continue;
            gap = std::max<Duration>(gap, message.sent - std::exchange(last, message.sent));
        }
        return std::max<Duration>(gap, run().simulation().now() - last);
    }
    /// Whether the plan that this gateway has leads the device to one of the majority's gateways.
    bool plans_for_the_majority(std::size_t planner, std::size_t device) {
        sim::GatewayNode& node = run().simulation().gateway(planner);
        const auto nodes = node.gateway().links(node.clock().local(run().simulation().now()), {}).nodes;
        std::map<Address, Address> parents;
        for (const wire::NodeLinks& links : nodes) {
            if (!links.ways_up.empty()) parents[links.node] = links.ways_up.front();
        }
        Address top = parents.at(static_cast<Address>(device));
        while (parents.contains(top)) top = parents.extract(top).mapped();
        return number(top) < majority;
    }
};

TEST_F(Splits, AValveThatKeepsItsControllerLosesNoCommandsAsOneHeals) {
    gateways_apart(10);
    constexpr FlowSpec spec{.direction = Direction::down, .period = 250ms, .deadline = 400ms, .q = 0.9};
    const FlowId valve = flow(11, 0, spec);
    constexpr int turns = 20;
    // The odd length moves each heal against the plant's timers.
    const auto start = [](int turn) -> Duration { return 20s + turn * 16'037ms; };
    for (int turn = 0; turn < turns; ++turn) {
        trial.mishaps.push_back({Mishap::Kind::controller_off, start(turn), 1500ms});
        trial.mishaps.push_back({Mishap::Kind::controller_off, start(turn) + 6s, 100ms});
    }
    sim::Simulation& simulation = begin(start(turns) + 5s);
    Duration longest{};
    for (int turn = 0; turn < turns; ++turn) {
        run_until(start(turn) + 4s);
        const std::size_t partition = split();
        run_until(start(turn) + 9s);
        simulation.network().heal(partition);
        run_until(start(turn) + 15s);
        EXPECT_EQ(arrived(valve, start(turn) + 9s, start(turn) + 15s, swarm::Party::primary), 0);
        longest = std::max(longest, longest_gap(valve, start(turn) + 9s - spec.period));
    }
    end();
    EXPECT_LT(to_seconds(longest), 0.9);
}

// By then each side has given the other's cell up, and only one side's layout can stay.
TEST_F(Splits, NorAsALongOneHeals) {
    gateways_apart(10);
    constexpr FlowSpec spec{.direction = Direction::down, .period = 250ms, .deadline = 400ms, .q = 0.9};
    const std::array valves{flow(1, 0, spec), flow(11, 0, spec)};
    constexpr int turns = 4;
    const auto start = [](int turn) -> Duration { return 20s + turn * 35'037ms; };
    sim::Simulation& simulation = begin(start(turns));
    for (int turn = 0; turn < turns; ++turn) {
        run_until(start(turn) - 2s);
        give_the_standby(valves[1]);
        run_until(start(turn));
        const std::size_t partition = split();
        run_until(start(turn) + 20s);
        simulation.network().heal(partition);
        run_until(start(turn) + 30s);
        for (const FlowId valve : valves) EXPECT_LT(to_seconds(longest_gap(valve, start(turn) + 19s)), 0.9) << turn;
    }
    end();
}

// `end` checks that the valve obeys no tenure again once it has obeyed a later one.
TEST_F(Splits, AValveThatHasLostItsFenceDoesNotObeyAnEarlierControllerThatHasNoMajority) {
    gateways_apart(2);
    const FlowId valve = flow(1, 0, command);
    happens(1ms, 30s, event::Obstruct{{3, 4}, 120});
    happens(30s, 60s, event::Obstruct{{0, 1, 2}, 120});
    happens(90s, 50s, event::Obstruct{{3, 4}, 120});
    happens(29s, 2s, event::PowerOff{{device_of(valve)}});
    sim::Simulation& simulation = begin(153s);
    run_until(19s);
    give_the_standby(valve);
    run_until(24s);
    const std::size_t partition = split();
    run_until(30s);
    simulation.station(device_of(valve)).boot_counter().write_fence(valve, 0);
    run_until(140s);
    simulation.network().heal(partition);
    end();
    EXPECT_GT(arrived(valve, 20s, 24s, swarm::Party::standby), 0.9);
    EXPECT_GT(arrived(valve, 25s, 29s), 0.9);
    EXPECT_EQ(arrived(valve, 25s, 140s, swarm::Party::standby), 0);
    EXPECT_GT(arrived(valve, 130s, 139s), 0.9);
}

// A valve that was silent is sent spare commands, and has to tell that they are younger than its start.
TEST_F(Splits, ARestartedValveThatHasObeyedLosesNoMoreCommands) {
    gateways_apart(10);
    const FlowId valve = flow(11, 0, {.direction = Direction::down, .period = 250ms, .deadline = 400ms, .q = 0.9});
    happens(20s, 3s, event::PowerOff{{device_of(valve)}});
    happens(40s, 100ms, event::PowerOff{{device_of(valve)}});
    begin(80s);
    run_until(58s);
    const auto first = std::ranges::find_if(
        messages(valve), [](const auto& message) { return message.arrived() && message.sent > TrueTime{40s}; });
    ASSERT_NE(first, messages(valve).end());
    const Duration gap = longest_gap(valve, first->sent.time_since_epoch());
    end();
    EXPECT_LT(to_seconds(gap), 0.9);
}

// It takes the gateway that has the valve's way down, so each is split off in turn.
TEST_F(Splits, AStandbyThatWasSplitOffWithOneGatewayDoesNotOustThePrimaryAtTheHeal) {
    for (std::size_t index = 0; index < majority; ++index) gateway(0, 0.1 * static_cast<double>(index));
    trial.standby = true;
    const FlowId valve = flow(0.8, 0, {.direction = Direction::down, .period = 100ms, .deadline = 200ms, .q = 0.9});
    sim::Simulation& simulation = begin(130s);
    int ousted = 0;
    for (const std::size_t lone : simulation.gateways()) {
        const Duration heal = 42s + static_cast<int>(lone) * 35s;
        run_until(heal - 12s);
        sim::Network::Sides sides{{&simulation.controller().port(), 0}, {&run().standby().port(), 1}};
        for (const std::size_t index : simulation.gateways())
            sides[&simulation.gateway(index).port()] = index == lone ? 1 : 0;
        const std::size_t partition = simulation.network().partition(sides);
        run_until(heal);
        simulation.network().heal(partition);
        run_until(heal + 5s);
        const bool was_working = held(valve, heal - 1s, heal - 1ms) && arrived(valve, heal - 4s, heal - 1s) > 0.9;
        ousted += was_working && !held(valve, heal, heal + 5s) ? 1 : 0;
    }
    end();
    EXPECT_EQ(ousted, 0);
}

/// A valve that only the last of three gateways reaches. That one is off from 30 s to 40 s.
class WhileAGatewayIsAway : public Splits {
protected:
    WhileAGatewayIsAway() {
        gateway(0, 0);
        gateway(0, 0.1);
        happens(30s, 10s, event::PowerOff{{gateway(10, 0)}});
        valve = flow(10.8, 0, {.direction = Direction::down, .period = 250ms, .deadline = 400ms, .q = 0.9});
        trial.standby = true;
    }
    bool standby_has_it_at(Duration time) {
        run_until(time);
        return run().standby().controller().status(valve).in_charge;
    }

    FlowId valve{};
};

TEST_F(WhileAGatewayIsAway, AStandbyTakesItsValveFromAFrozenControllerWithinASecond) {
    trial.mishaps.push_back({Mishap::Kind::controller_paused, 30'600ms, 4s});
    begin(90s);
    EXPECT_FALSE(standby_has_it_at(30'600ms));
    EXPECT_TRUE(standby_has_it_at(30'600ms + longest_takeover));
    EXPECT_TRUE(standby_has_it_at(60s));
    end();
    EXPECT_GT(arrived(valve, 70s, 85s, swarm::Party::standby), 0.9);
}

TEST_F(WhileAGatewayIsAway, ItsValveCanBeTakenOver) {
    begin(90s);
    run_until(31s);
    give_the_standby(valve);
    EXPECT_TRUE(standby_has_it_at(31'300ms));
    EXPECT_TRUE(standby_has_it_at(60s));
    end();
    EXPECT_GT(arrived(valve, 70s, 85s, swarm::Party::standby), 0.9);
}

TEST_F(WhileAGatewayIsAway, ItsValveKeepsItsController) {
    begin(90s);
    for (Duration time = 29s; time < 80s; time += 100ms) ASSERT_FALSE(standby_has_it_at(time)) << to_seconds(time);
    end();
}

// The standby sees what it would see if the two had been split off together, and were still moving the valve.
TEST_F(WhileAGatewayIsAway, LimitAControllerThatGoesWithItIsReplacedOnlyOnceThereIsAWayToTheValve) {
    trial.mishaps.push_back({Mishap::Kind::controller_paused, 30s, 40s});
    begin(100s);
    EXPECT_FALSE(standby_has_it_at(39s));
    EXPECT_TRUE(standby_has_it_at(42s));
    end();
}

// Each bit of a case cuts one controller's link to one gateway, for long enough to count as for good.
TEST_F(Splits, AValveIsSoonCommandedWhicheverWiresAreCutIfAControllerKeepsAMajority) {
    for (std::size_t index = 0; index < majority; ++index) gateway(0, 0.1 * static_cast<double>(index));
    trial.standby = true;
    const FlowId valve = flow(0.8, 0, {.direction = Direction::down, .period = 250ms, .deadline = 200ms, .q = 0.5});
    constexpr unsigned cases = 64;
    const auto start = [](unsigned cuts) -> Duration { return cuts * 30'037ms; };
    sim::Simulation& simulation = begin(start(cases) + 5s);
    for (unsigned cuts = 1; cuts < cases; ++cuts) {
        if (std::popcount(cuts % 8) > 1 && std::popcount(cuts / 8) > 1) continue;
        run_until(start(cuts));
        std::vector<std::size_t> partitions;
        for (unsigned bit = 0; bit < 2 * majority; ++bit) {
            sim::ControllerNode& controller = bit < majority ? simulation.controller() : run().standby();
            const sim::Network::Sides ends{{&controller.port(), 0}, {&simulation.gateway(bit % majority).port(), 1}};
            if ((cuts >> bit) % 2 == 1) partitions.push_back(simulation.network().partition(ends));
        }
        run_until(start(cuts) + 20s);
        EXPECT_LT(to_seconds(longest_gap(valve, start(cuts))), to_seconds(2 * 250ms + longest_takeover))
            << "case " << cuts;
        for (const std::size_t partition : partitions) simulation.network().heal(partition);
    }
    end();
}

/// A device never returns to a hop key that it has left, and the side whose key it left may be the one that prevails.
class SplitAfterARevocation : public Splits {
protected:
    SplitAfterARevocation() {
        gateways_apart(0.5);
        for (const double y : {-0.6, -0.3, 0.3, 0.6}) sensors.push_back(flow(0.8, y, reading));
        replaced_ = repeater(0.8, 0);
        // The new key waits for this one's confirmation, so each side comes to make its own.
        happens(20s, 1h, event::PowerOff{{replaced_}});
    }
    void play(Duration healed_at) {
        sim::Simulation& simulation = begin(123s);
        swarm::Installer installer(simulation);
        run_until(20s);
        installer.replace(replaced_);
        run_until(21s);
        const std::size_t partition = split();
        run_until(healed_at);
        simulation.network().heal(partition);
        end();
    }

    std::vector<FlowId> sensors;

private:
    std::size_t replaced_ = 0;
};

TEST_F(SplitAfterARevocation, DevicesThatTookBothSidesHopKeysReturnAfterTheHeal) {
    // The majority's further plan makes its notice the latest.
    happens(45s, 1h, event::PowerOff{{2}});
    play(70s);
    EXPECT_GE(least_arrived(sensors, 90s, 120s), 0.95);
}

TEST_F(SplitAfterARevocation, KnownIssueShutsADeviceOutIfTheSideWhoseKeyItTookNeverReturns) {
    happens(45s, 1h, event::PowerOff{{majority, majority + 1}});
    play(70s);
    const auto out = std::ranges::count_if(sensors, [&](FlowId sensor) { return arrived(sensor, 90s, 120s) < 0.95; });
    expect_on_some_seeds(static_cast<double>(out), {.seeds = 1, .most_wrong = 1},
                         {.right = 0, .at_worst = testing::Le(4)});
}

TEST_F(Splits, KnownIssueEachSidePlansForTheOthersDevices) {
    gateways_apart(5);
    std::vector<FlowId> sensors;
    for (const double step : {1, 2, 3, 4}) sensors.push_back(flow(step, 0, reading));
    const auto is_claimed_by_both = [&](FlowId sensor) {
        return plans_for_the_majority(0, device_of(sensor)) && !plans_for_the_majority(majority, device_of(sensor));
    };
    sim::Simulation& simulation = begin(150s);
    run_until(30s);
    ASSERT_EQ(std::ranges::count_if(sensors, is_claimed_by_both), 0);
    const std::size_t partition = split();
    run_until(60s);
    const auto contested = std::ranges::count_if(sensors, is_claimed_by_both);
    simulation.network().heal(partition);
    end();
    expect_known_issue(contested, {.right = 0, .at_worst = testing::Le(4)});
}

}  // namespace
}  // namespace punctual
