#include <gmock/gmock.h>

#include <cmath>

#include "punctual/sim/branches.hpp"
#include "stories/story.hpp"

namespace punctual {
namespace {

class Marks : public Story {
protected:
    bool on_frame(TrueTime /*now*/, RadioPlace place, Reception& /*reception*/) override {
        return place.device != forgetful_relay || random.chance(1 - forgotten_share);
    }

    /// When the first message from 30 s on was sent that did not arrive.
    Duration first_miss(FlowId flow) const {
        const auto miss = std::ranges::find_if(messages(flow), [](const swarm::Ledger::Message& message) {
            return message.sent >= TrueTime{30s} && !message.arrived();
        });
        return miss != messages(flow).end() ? miss->sent - TrueTime{} : trial.scenario.duration;
    }

    /// It loses frames that it has acknowledged, so no link estimate shows them.
    std::optional<std::size_t> forgetful_relay;
    double forgotten_share = 0;
};

TEST_F(Marks, ASensorAtFiftyTimesItsRateHurtsOnlyItself) {
    two_gateways();
    repeater(1, 0);
    const FlowId babbler = flow(3, 0, {.period = 100ms, .deadline = 250ms, .q = 0.95, .priority = 0});
    const std::vector others{flow(2, 0, reading), flow(3, 0.1, reading), flow(2, 0.1, command), flow(4, 0, reading)};
    happens(30s, 30s, event::Alarm{{number(babbler)}, 2ms});
    begin(63s);
    run_until(35s);
    EXPECT_EQ(status(babbler).state, FlowState::degraded);
    EXPECT_EQ(status(babbler).cause, Cause::over_rate) << status(babbler).reason;
    EXPECT_THAT(status(babbler).reason, testing::HasSubstr(trial.plant.directory.devices[device_of(babbler)].name));
    EXPECT_FALSE(end().tally.contains("windows_overdrawn_by_excess"));
    for (const FlowId flow : others) {
        EXPECT_TRUE(held(flow, 25s, 60s));
        EXPECT_GE(arrived(flow, 30s, 60s), 0.99);
    }
}

TEST_F(Marks, ASensorThatBreaksItsRateIsMarkedBeforeEvenTheSmallestBudgetIsSpent) {
    two_gateways();
    repeater(1, 0);
    const FlowId babbler = flow(2, 0, {.period = 5s, .deadline = 250ms, .q = 0.999});
    happens(30s, 10s, event::Alarm{{number(babbler)}, 5ms});
    begin(63s);
    EXPECT_FALSE(end().tally.contains("windows_overdrawn_by_excess"));
    EXPECT_TRUE(held(babbler, 25s, 30s));
    EXPECT_FALSE(held(babbler, 31s, 31s));
}

TEST_F(Marks, ASensorThatBreaksItsRateJustBeforeItsPathBreaksKeepsItsWindow) {
    two_gateways();
    const std::size_t relay = repeater(1, 0);
    const FlowId babbler = flow(2, 0, {.period = 3s, .deadline = 1s, .q = 0.999});
    happens(30s, 5s, event::Alarm{{number(babbler)}, 30ms});
    happens(30080ms, 5s, event::Pause{{relay}});
    begin(63s);
    EXPECT_FALSE(end().tally.contains("windows_overdrawn_by_excess"));
    EXPECT_TRUE(held(babbler, 25s, 30s));
}

TEST_F(Marks, TheSmallestBudgetIsHeldBehindARelayThatWaitsForCompany) {
    two_gateways();
    repeater(1, 0);
    const FlowId strict = flow(2, 0, {.period = 1s, .min_period = 250ms, .deadline = 1s, .q = 0.999});
    flow(2, 0.1, {.period = 50ms, .deadline = 1s, .q = 0.9});
    begin(63s);
    end();
    EXPECT_TRUE(held(strict, 25s, 60s));
}

/// Of the messages. Each goes three times to a relay that tells of such loss, so that takes two frames in three.
class TheOnlyRelayLosesThirtyInAHundredUnseen : public Marks {
protected:
    static constexpr int futures = 100;

    TheOnlyRelayLosesThirtyInAHundredUnseen() {
        forgotten_share = std::cbrt(0.3);
        two_gateways();
        const std::size_t relay = repeater(1, 0);
        sensor = flow(2, 0, fast_reading);
        begin(93s);
        run_until(30s);
        forgetful_relay = relay;
    }

    /// In how many futures the flow is marked within 2 s of its first miss.
    int marked_in_time() {
        const auto in_time = [&](std::size_t future) -> std::string {
            random = Random(trial.scenario.seed * futures + future);
            run_until(38s);
            const Duration first = first_miss(sensor);
            return held(sensor, 30s, first + 2s) ? "late" : "in time";
        };
        return static_cast<int>(
            std::ranges::count(sim::run_branches(futures, 1, in_time, [](std::size_t) {}), "in time"));
    }

    FlowId sensor{};
};

TEST_F(TheOnlyRelayLosesThirtyInAHundredUnseen, AndItsFlowIsMarkedForNineTenthsOfTheTime) {
    end();
    EXPECT_TRUE(held(sensor, 25s, 30s));
    Duration promised{};
    for (Duration at = 32s; at < 90s; at += 500ms) promised += held(sensor, at, at) ? 500ms : 0ms;
    EXPECT_LE(promised, 5800ms);
}

TEST_F(TheOnlyRelayLosesThirtyInAHundredUnseen, AndItsFlowIsMarkedWithinTwoSecondsNineteenTimesInTwenty) {
    EXPECT_GE(marked_in_time(), 95);
}

TEST_F(TheOnlyRelayLosesThirtyInAHundredUnseen, OfItsFramesAndRepeatsMakeUpForThat) {
    forgotten_share = 0.3;
    end();
    EXPECT_GE(arrived(sensor, 30s, 90s), fast_reading.q);
}

/// Something gets worse at 30 s. The parameter is the flow's period in milliseconds.
class WorseLink : public Marks, public testing::WithParamInterface<int> {
protected:
    /// Each must be marked within 2 s of its first miss, and stay so while the fault lasts.
    void expect_marks(const std::vector<FlowId>& flows) {
        begin(93s);
        for (Duration at = 30s; at < 90s; at += 1s) {
            run_until(at);
            blamed.push_back(status(flows.front()).blame);
        }
        end();
        for (const FlowId flow : flows) expect_mark(flow);
    }

    std::vector<std::optional<Address>> blamed;  ///< For the first flow, in each second of the fault.

private:
    void expect_mark(FlowId flow) {
        EXPECT_TRUE(held(flow, 25s, 30s));
        const Duration due = first_miss(flow) + 2s;
        ASSERT_LT(due, 90s);
        for (Duration at = due; at < 90s; at += 500ms) ASSERT_FALSE(held(flow, at, at)) << to_seconds(at);
    }
};

// A 30 ms deadline has room for about eight tries, of which each now fails 85 times in 100: 73% could arrive.
TEST_P(WorseLink, OfItsOwnIsMarkedWithinTwoSeconds) {
    two_gateways();
    const FlowId sensor = flow(1, 0, {.period = GetParam() * 1ms, .deadline = 30ms, .q = 0.95});
    happens(30s, 60s, event::Loss{0.85, 0, {0, 1}});
    expect_marks({sensor});
}

TEST_P(WorseLink, OfARelayIsMarkedWithinTwoSeconds) {
    two_gateways();
    const std::size_t relay = repeater(1, 0);
    const FlowId sensor = flow(2, 0, {.period = GetParam() * 1ms, .deadline = 120ms, .q = 0.95});
    happens(30s, 60s, event::Loss{0.91, 0, {0, 1}});
    expect_marks({sensor});
    EXPECT_THAT(blamed, testing::Contains(Address(relay)));
}

/// A sensor and a valve behind three relays.
class FarFlows : public WorseLink {
protected:
    std::vector<FlowId> behind_bad_relay(event::Loss loss) {
        two_gateways();
        repeater(1, 0);
        const std::size_t relay = repeater(2, 0);
        repeater(3, 0);
        const FlowSpec up{.period = GetParam() * 1ms, .deadline = 120ms, .q = 0.9};
        FlowSpec down = up;
        down.direction = Direction::down;
        loss.devices = {relay};
        happens(30s, 60s, loss);
        return {flow(4, 0, up), flow(4, 0.1, down)};
    }
};

TEST_P(FarFlows, AreMarkedWithinTwoSecondsWhenARelayHardlyHears) {
    constexpr std::size_t futures = 20;
    const std::vector flows = behind_bad_relay({.drop = 0.88});
    const auto outcome = [&](std::size_t future) -> std::string {
        trial.scenario.seed = trial.scenario.seed * futures + future;
        begin(93s);
        end();
        bool returned = false;
        for (const FlowId flow : flows) {
            const Duration due = first_miss(flow) + 2s;
            if (!held(flow, 25s, 30s) || due >= 90s || held(flow, 30s, due)) return "late";
            for (Duration at = due; at < 90s; at += 500ms) returned = returned || held(flow, at, at);
        }
        return HasFailure() ? "broken" : returned ? "returned" : "marked";
    };
    const std::vector outcomes = sim::run_branches(futures, 1, outcome, [](std::size_t) {});
    EXPECT_THAT(outcomes, testing::Each(testing::AnyOf("marked", "returned")));
    EXPECT_EQ(std::ranges::count(outcomes, "returned"), 0);
}

TEST_P(FarFlows, LoseLittleWhenARelayDamagesFramesThatItHasAcknowledged) {
    const std::vector flows = behind_bad_relay({.corrupt = 0.15});
    begin(93s);
    end();
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, 30s, 90s), 0.93);
}

INSTANTIATE_TEST_SUITE_P(AtAnyPace, FarFlows, testing::Values(250, 1000));
INSTANTIATE_TEST_SUITE_P(AtAnyPace, WorseLink, testing::Values(50, 250, 1000));

}  // namespace
}  // namespace punctual
