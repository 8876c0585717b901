#include "stories/links.hpp"
#include "support/known_issue.hpp"
#include "support/seed_gates.hpp"

namespace punctual::rejoining_test {
namespace {

constexpr FlowSpec sensor{.period = 500ms, .deadline = 2s, .q = 0.9};
constexpr FlowSpec valve{.direction = Direction::down, .period = 500ms, .deadline = 2s, .q = 0.9};

class Rejoining : public Links {
protected:
    /// A gateway stands at each end of a line of six steps, with relays on all but the middle one.
    void two_cells() {
        gateway(0, 0);
        gateway(6, 0);
        gateway(0, 100);
        for (const int x : {1, 2, 4, 5}) relays[x] = repeater(x, 0);
    }
    /// With these, the two cells are planned as two regions.
    void bystanders() {
        for (int place = 0; place < 10; ++place) {
            repeater(-0.3, place / 15.0 - 0.3);
            repeater(6.3, place / 15.0 - 0.3);
        }
    }
    void set_wall(std::size_t one, std::size_t other, bool stands) {
        for (const Link& link : {Link{one, other}, Link{other, one}})
            stands ? void(dead.insert(link)) : void(dead.erase(link));
    }
    /// The manual promises its return within 60 s.
    void expect_back(FlowId flow, Duration since) {
        EXPECT_GE(arrived(flow, since + 45s, since + 80s), 0.9);
        EXPECT_TRUE(held(flow, since + 60s, since + 80s));
    }

    std::map<int, std::size_t> relays;  ///< By their steps on the line.
};

class RejoiningFlow : public Rejoining, public testing::WithParamInterface<Direction> {
protected:
    const FlowSpec spec = GetParam() == Direction::up ? sensor : valve;
};

INSTANTIATE_TEST_SUITE_P(EitherWay, RejoiningFlow, testing::Values(Direction::up, Direction::down));

/// Either of the relays beside the middle may be the parent, so each dies in turn.
class Orphan : public Rejoining, public testing::WithParamInterface<std::tuple<Direction, int>> {
protected:
    Orphan() {
        two_cells();
        happens(30s, 1h, event::PowerOff{{relays[std::get<int>(GetParam())]}});
    }

    const FlowSpec spec = std::get<Direction>(GetParam()) == Direction::up ? sensor : valve;
};

INSTANTIATE_TEST_SUITE_P(EitherWay, Orphan,
                         testing::Combine(testing::Values(Direction::up, Direction::down), testing::Values(2, 4)));

TEST_P(Orphan, CrossesIntoTheNextRegionWithItsSubtree) {
    bystanders();
    const std::vector flows{flow(3, 0, spec), flow(3, 1, spec), flow(3, 2, spec), flow(3, 3, spec)};
    for (const int x : {2, 4}) set_wall(device_of(flows[1]), relays[x], true);
    begin(113s);
    end();
    const Gate gate = spec.direction == Direction::down ? wrong_on_1_in_100 : Gate{};
    expect_on_most_seeds(held_from(flows, 110s), gate, {.right = testing::Le(90), .at_worst = testing::Le(110)});
    expect_on_most_seeds(least_arrived(flows, 75s, 110s), gate,
                         {.right = testing::Ge(0.9), .at_worst = testing::Ge(0), .mean = testing::Ge(0.98)});
}

TEST_P(Orphan, RestartsAsItsParentDies) {
    const FlowId middle = flow(3, 0, spec);
    happens(30s, 3s, event::PowerOff{{device_of(middle)}});
    begin(113s);
    end();
    expect_back(middle, 30s);
}

TEST_P(RejoiningFlow, NewRepeatersTakeThePlacesOfDeadOnes) {
    two_gateways();
    std::vector<FlowId> flows;
    for (const auto& [x, y] : {std::pair(1, 0), std::pair(0, 1), std::pair(-1, 0), std::pair(0, -1)}) {
        repeater(x, y);
        happens(30s, 1h, event::PowerOff{{repeater(2 * x, 2 * y)}});
        happens(0s, 60s, event::PowerOff{{repeater(2 * x, 2 * y)}});
        flows.push_back(flow(3 * x, 3 * y, spec));
    }
    begin(143s);
    end();
    expect_on_most_seeds(least_arrived(flows, 105s, 140s), wrong_on_1_in_100,
                         {.right = testing::Ge(0.9), .at_worst = testing::Ge(0.4)});
    expect_on_most_seeds(held_from(flows, 140s), wrong_on_1_in_100,
                         {.right = testing::Le(120), .at_worst = testing::Le(130)});
}

TEST_F(Rejoining, KnownIssueDevicesOnPoorLinksLeaveNewRepeatersUnused) {
    two_gateways();
    std::map<FlowId, std::size_t> halfway;
    for (const auto& [x, y] : {std::pair(1, 1), std::pair(1, -1), std::pair(-1, 1), std::pair(-1, -1)}) {
        const std::size_t added = repeater(x / 2.0, y / 2.0);
        happens(0s, 50s, event::PowerOff{{added}});
        halfway[flow(1.04 * x, 1.04 * y, reading)] = added;
    }
    begin(143s);
    run_until(110s);
    frames.clear();
    expect_on_most_seeds(end_and_count_late_returns(), {.seeds = 6, .most_wrong = 34, .more_per_wrong = 3},
                         {.right = 0, .at_worst = testing::Le(3)});
    const auto stuck = std::ranges::count_if(halfway, [&](const auto& each) {
        return frames[{device_of(each.first), each.second}] == 0 && !held(each.first, 110s, 140s);
    });
    for (const auto& each : halfway) EXPECT_GT(arrived(each.first, 110s, 140s), 0);
    expect_on_some_seeds(static_cast<double>(stuck), {.seeds = 1, .most_wrong = 1},
                         {.right = 0, .at_worst = testing::Le(4)});
}

class MovedDevice : public Rejoining, public testing::WithParamInterface<bool> {};

TEST_P(MovedDevice, JoinsItsNewNeighbours) {
    two_cells();
    const FlowId moved = flow(3, 0, sensor);
    const std::size_t device = device_of(moved);
    set_wall(device, relays[4], true);
    if (GetParam()) happens(25s, 5s, event::PowerOff{{device}});
    begin(113s);
    run_until(30s);
    set_wall(device, relays[2], true);
    set_wall(device, relays[4], false);
    end();
    expect_back(moved, 30s);
}

INSTANTIATE_TEST_SUITE_P(SwitchedOff, MovedDevice, testing::Bool());

TEST_P(RejoiningFlow, ACellLeavesAGatewayWhoseAntennaHasFailed) {
    const std::size_t deaf = gateway(0, 0);
    gateway(4, 0);
    gateway(4, 0.1);
    for (const int x : {1, 2, 3}) repeater(x, 0);
    std::vector<FlowId> flows;
    for (int place = 0; place < 14; ++place) {
        flows.push_back(flow(place % 2 == 0 ? 0.1 : -0.4, place / 20.0 - 0.3, spec));
        flow(4.3, place / 20.0 - 0.3, sensor);
    }
    happens(30s, 1h, event::Obstruct{{deaf}, 80});
    begin(113s);
    end();
    for (const FlowId flow : flows) expect_back(flow, 30s);
}

// The valves' leases end, and other gateways take them on. No later plan may hand them back to the failed one.
TEST_F(Rejoining, AFailedAntennaCostsSlowValvesNoPromisedCommandAfterTheirMarks) {
    const std::size_t deaf = gateway(0, 0);
    gateway(1.4, 0);
    gateway(1.4, 0.1);
    constexpr int count = 20;
    std::vector<FlowId> valves;
    valves.reserve(count);
    for (int place = 0; place < count; ++place) {
        valves.push_back(flow(0.5, place / 40.0 - 0.25,
                              {.direction = Direction::down, .period = 10s, .deadline = 500ms, .q = 0.95}));
    }
    constexpr Duration fault = 60s;
    happens(fault, 1h, event::Obstruct{{deaf}, 120});
    begin(100s);
    end();
    Duration last_promised_miss{};
    for (const FlowId each : valves) {
        EXPECT_TRUE(held(each, fault - 5s, fault));
        for (const auto& message : messages(each)) {
            const Duration sent = message.sent.time_since_epoch();
            if (message.arrived() || !held(each, sent, sent)) continue;
            last_promised_miss = std::max(last_promised_miss, sent - fault);
        }
    }
    EXPECT_LE(last_promised_miss, 2s);
}

/// The bits say which of the six wires among four gateways are cut, and the time says when.
class CutWires : public Rejoining, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(CutWires, LeaveEveryCellItsPlan) {
    const auto [cut, at_s] = GetParam();
    for (int place = 0; place < 4; ++place) gateway(100 * place, 0);
    std::vector<FlowId> flows;
    for (int place = 0; place < 4; ++place) {
        flows.push_back(flow(100 * place + 0.5, 0, sensor));
        // It needs a plan while the wires are cut.
        flows.push_back(flow(100 * place, 0.5, valve));
        happens(0s, 20s, event::PowerOff{{device_of(flows.back())}});
    }
    int wire = 0;
    for (std::size_t one = 0; one < 4; ++one) {
        for (std::size_t other = one + 1; other < 4; ++other) {
            if ((cut >> wire++ & 1) != 0) happens(at_s * 1s, 1h, event::Partition{{{{one}}, {{other}}}});
        }
    }
    begin(63s);
    end();
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, 40s, 60s), 0.95);
}

/// The 37 ways to cut some of the wires that leave the gateways joined.
std::vector<int> joined_patterns() {
    // The wires that cross each of the seven ways to split four gateways in two.
    constexpr std::array splits{0b000111, 0b011001, 0b101010, 0b110100, 0b011110, 0b101101, 0b110011};
    std::vector<int> patterns;
    for (int cut = 1; cut < 64; ++cut) {
        if (std::ranges::none_of(splits, [&](int split) { return (cut & split) == split; })) patterns.push_back(cut);
    }
    return patterns;
}

INSTANTIATE_TEST_SUITE_P(Patterns, CutWires,
                         testing::Combine(testing::ValuesIn(joined_patterns()), testing::Values(0, 15)));

}  // namespace
}  // namespace punctual::rejoining_test
