#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

/// Someone without the key holds up each frame that is addressed to one node.
class HeldFrames : public Story {
protected:
    bool on_frame(TrueTime now, RadioPlace place, Reception& reception) override {
        if (held_for == 0us || reception.frame.destination == broadcast) return true;
        run().simulation().at(now + held_for, [this, place, frame = reception, by = held_for]() mutable {
            frame.started_at += by;
            run().simulation().station(place.device).on_frame(place.radio, frame);
        });
        return false;
    }

    [[nodiscard]] Duration slowest(FlowId flow) const {
        Duration worst{};
        for (const auto& message : messages(flow)) {
            if (message.handed_over[0]) worst = std::max(worst, *message.handed_over[0] - message.sent);
        }
        return worst;
    }

    Duration held_for{};
};

TEST_F(HeldFrames, OnEachOfEightHopsMakeNoReadingLate) {
    two_gateways();
    for (int i = 1; i < 8; ++i) repeater(i, 0);
    const FlowId sensor = flow(8, 0, {.period = 1s, .deadline = 80ms, .q = 0.9});
    begin(93s);
    run_until(40s);
    ASSERT_GT(arrived(sensor, 20s, 39s), 0.5);
    held_for = 9ms;
    run_until(90s);
    EXPECT_LE(slowest(sensor), 80ms);
}

TEST_F(HeldFrames, OnEachOfEightHopsMakeNoCommandLate) {
    two_gateways();
    for (int i = 1; i < 8; ++i) repeater(i, 0);
    const FlowId valve = flow(8, 0, {.direction = Direction::down, .period = 1s, .deadline = 60ms, .q = 0.9});
    begin(93s);
    run_until(40s);
    ASSERT_GT(arrived(valve, 20s, 39s), 0.5);
    held_for = 9ms;
    run_until(90s);
    EXPECT_LE(slowest(valve), 60ms);
}

/// Between a slow flow's messages, the clocks along its eight hops have time to part.
class SlowFlow : public Story {
protected:
    double share_that_arrives(const FlowSpec& spec) {
        two_gateways();
        for (int i = 1; i < 8; ++i) repeater(i, 0);
        slow = flow(8, 0, spec);
        const Duration last = 60s + 30 * spec.period;
        begin(last + 4s);
        run_until(last + 1s);
        return arrived(slow, 60s, last);
    }

    FlowId slow{};
};

TEST_F(SlowFlow, OfReadingsIsNotDroppedForDoubtOfClocks) {
    hardware().clock_ppm = 200;
    expect_on_most_seeds(share_that_arrives({.period = 20s, .deadline = 55ms, .q = 0.9}), {.seeds = 12},
                         {.right = testing::Gt(0.9), .at_worst = testing::Gt(0.9)});
    const auto is_promised = [&](const swarm::Ledger::Message& message) {
        return static_cast<bool>(held(slow, message.sent.time_since_epoch(), message.sent.time_since_epoch()));
    };
    // Its reports of a doubt must not raise its bound, or the doubt would last.
    expect_on_most_seeds(static_cast<double>(std::ranges::count_if(messages(slow), is_promised)), wrong_on_1_in_100,
                         {.right = testing::Ge(20), .at_worst = testing::Ge(10), .mean = testing::Ge(27)});
}

TEST_F(SlowFlow, OfCommandsIsNotDroppedForDoubtOfClocks) {
    hardware().clock_ppm = 200;
    EXPECT_GT(share_that_arrives({.direction = Direction::down, .period = 20s, .deadline = 55ms, .q = 0.9}), 0.8);
}

/// The sensor's host gets nothing on the channel that it has settled on.
class DeadChannel : public Story {
protected:
    bool on_frame(TrueTime now, RadioPlace place, Reception& reception) override {
        if (place.device != deaf || now < TrueTime{10s}) return true;
        if (dead == 0) dead = reception.channel;
        return reception.channel != dead;
    }

    std::size_t deaf = 0;
    Channel dead = 0;
};

TEST_F(DeadChannel, DoesNotLetASensorsClockDriftUntilItsReadingsAreLate) {
    hardware().clock_ppm = 1000;
    two_gateways();
    const FlowId sensor = flow(1, 0, {.period = 1s, .deadline = 100ms, .q = 0.9});
    deaf = device_of(sensor);
    begin(603s);
    run_until(600s);
    ASSERT_NE(dead, 0);
    EXPECT_GT(arrived(sensor, 300s, 599s), 0.95);
}

}  // namespace
}  // namespace punctual
