#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "support/later_release.hpp"

namespace punctual::controller_test {
namespace {

using testing::ElementsAre;

struct Delivery : testing::Test, Bench {
    Seat& seat = add({pressure});
};

TEST_F(Delivery, AReadingWaitsForOneThatItOvertook) {
    const std::vector<Duration> delays{10ms, 110ms, 10ms, 10ms};
    repeat(4, 50ms, [&](int i) { sample(pressure, delays[i]); });
    run_for(1s);
    EXPECT_THAT(seat.serials(), ElementsAre(0, 1, 2, 3));
}

TEST_F(Delivery, AReadingThatLooksLateAndOlderThanItsAdmissionIsAPromisedMiss) {
    for (int ms = 0; ms < 400'000 && seat.state(pressure) != FlowState::admitted; ++ms) {
        if (ms % 1000 == 0) sample(pressure);
        run_for(1ms);
    }
    ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    run_for(50ms);
    const int left = seat.controller.status(pressure).budget_left;
    const Serial serial = next_serial[pressure]++;
    // It has just been sent, by a sensor whose idea of its parent's clock lags.
    tell(wire::Evidence{.arrivals = {{pressure, serial, payload_of(serial), now - 200ms, 200ms}}});
    run_for(10ms);
    EXPECT_EQ(seat.controller.status(pressure).budget_left, left - 1);
}

/// Blocks in its first reading.
struct SlowListener : ControlListener {
    SlowListener(Instant& clock, Duration time) : now(clock), blocks_for(time) {}
    void on_reading(const Reading& /*reading*/) override { now += std::exchange(blocks_for, 0us); }

    Instant& now;
    Duration blocks_for;
};

TEST_F(Delivery, AReadingThatExpiresWhileAListenerBlocksIsWithheldAndCountsAsAMiss) {
    admit(seat, pressure);
    seat.readings.clear();
    SlowListener slow(now, 100ms);
    seat.controller.subscribe(slow);
    const Serial first = next_serial[pressure];
    // They come in one batch, 105, 55 and 5 ms old.
    const std::vector<Duration> delays{105ms, 50ms, 1ms};
    repeat(3, 50ms, [&](int i) { sample(pressure, delays[i]); });
    run_for(200ms);
    ASSERT_THAT(seat.serials(), ElementsAre(first, first + 2));
    EXPECT_EQ(seat.readings[1].handed_over - seat.readings[1].sent_after, 105ms);
    EXPECT_EQ(seat.drops[DropReason::late_at_handover], 1);
    EXPECT_EQ(seat.controller.status(pressure).budget_left, seat.controller.status(pressure).budget - 1);
}

class Withheld : public Delivery, public testing::WithParamInterface<int> {};

TEST_P(Withheld, ReadingsMarkTheirFlowInTimeAndUntilTheyAreHandedOverAgain) {
    directory.flows[number(level)].spec.period = directory.flows[number(level)].spec.min_period = 1s;
    Seat& slow_seat = add({pressure, level});
    SlowListener slow(now, 0ms);
    slow_seat.controller.subscribe(slow);
    const auto both = [&](int seconds, Duration blocking) {
        repeat(seconds, 1s, [&](int) {
            slow.blocks_for = blocking;
            tell(wire::Evidence{.arrivals = {{level, next_serial[level]++, payload_of(0), now},
                                             {pressure, next_serial[pressure]++, payload_of(0), now}}});
        });
    };
    both(300, 0ms);
    const Instant first_miss = now;
    slow_seat.statuses.clear();
    both(30, std::chrono::milliseconds(GetParam()));
    std::erase_if(slow_seat.statuses, [](const FlowStatus& status) { return status.flow != pressure; });
    ASSERT_FALSE(slow_seat.statuses.empty());
    EXPECT_LE(slow_seat.statuses.front().since - first_miss, 2s + std::max(370ms, 1ms * GetParam()));
    EXPECT_THAT(slow_seat.statuses, testing::Each(testing::Field(&FlowStatus::state, FlowState::degraded)));
    both(30, 0ms);
    EXPECT_EQ(slow_seat.state(pressure), FlowState::admitted);
}

INSTANTIATE_TEST_SUITE_P(BehindAListenerOfMs, Withheld, testing::Values(130, 500));

TEST_F(Delivery, AReadingThatMayHaveBeenSampledAfterClosingIsAMiss) {
    admit(seat, pressure);
    seat.readings.clear();
    run_for(100ms);
    seat.controller.close(pressure);
    const Serial first = next_serial[pressure];
    tell(wire::Evidence{.arrivals = {{pressure, first, payload_of(0), now - 60ms, 10ms},
                                     {pressure, first + 1, payload_of(0), now - 5ms, 10ms}}});
    run_for(1s);
    EXPECT_THAT(seat.serials(), ElementsAre(first));
    EXPECT_EQ(seat.controller.status(pressure).budget_left, seat.controller.status(pressure).budget - 1);
}

TEST_F(Delivery, AReadingThatWasStillInTheMeshAtTheClosingIsHandedOver) {
    admit(seat, pressure);
    prove(pressure, PathReport{.hops = 3});
    seat.readings.clear();
    run_for(100ms);
    seat.controller.close(pressure);
    const Instant closed = now;
    run_for(40ms);
    const Serial first = next_serial[pressure];
    tell(wire::Evidence{.arrivals = {{pressure, first, payload_of(0), closed - 50ms, 85ms},
                                     {pressure, first + 1, payload_of(0), closed - 1ms, 36ms}}});
    run_for(1s);
    EXPECT_THAT(seat.serials(), ElementsAre(first));
}

TEST_F(Delivery, AReadingWaitsNoLongerThanTheLostOnesDeadline) {
    repeat(3, 50ms, [&](int i) { sample(pressure, i == 1 ? std::nullopt : std::optional(10ms)); });
    run_for(1s);
    ASSERT_THAT(seat.serials(), ElementsAre(0, 2));
    EXPECT_EQ(seat.readings[1].handed_over - seat.readings[1].sent_after, 70ms);
}

TEST_F(Delivery, TheFirstReadingAfterItsGatewayDiedDoesNotWait) {
    admit(seat, pressure);
    gateways[0].running = false;
    repeat(20, 50ms, [&](int) { sample(pressure, std::nullopt); });
    sample(pressure);
    run_for(1s);
    EXPECT_EQ(seat.readings.back().handed_over - seat.readings.back().sent_after, 10ms);
    EXPECT_EQ(seat.controller.status(pressure).budget_left, seat.controller.status(pressure).budget - 20);
}

TEST_F(Delivery, AFastFlowThatStaysSilentAfterItsGatewayDiedKeepsBudgetToReturn) {
    admit(seat, pressure);
    repeat(20, 50ms, [&](int) { sample(pressure); });
    gateways[0].running = false;
    repeat(8, 50ms, [&](int) { sample(pressure, std::nullopt); });
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    repeat(32, 50ms, [&](int) { sample(pressure, std::nullopt); });
    EXPECT_EQ(seat.marks(pressure).at(0).blame, Address{0}) << seat.marks(pressure).at(0).reason;
    repeat(40, 50ms, [&](int) { sample(pressure); });
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    EXPECT_GE(seat.controller.status(pressure).budget_left, seat.controller.status(pressure).budget - 12);
}

TEST_F(Delivery, AFlowThatHasMovedWaitsAgainForReadingsThatWereOvertaken) {
    admit(seat, pressure);
    gateways[0].running = false;
    repeat(20, 50ms, [&](int) { sample(pressure, std::nullopt); });
    seat.readings.clear();
    const std::vector<Duration> delays{10ms, 110ms, 10ms};
    repeat(3, 50ms, [&](int i) { sample(pressure, delays[i]); });
    run_for(1s);
    EXPECT_EQ(seat.readings.size(), 3);
}

TEST_F(Delivery, CopiesFromTwoGatewaysAreHandedOverOnce) {
    for (const Serial serial : {0, 0, 2, 2, 1, 1, 2}) arrive(pressure, serial, now);
    run_for(1s);
    EXPECT_THAT(seat.serials(), ElementsAre(0, 1, 2));
    EXPECT_EQ(seat.drops[DropReason::duplicate], 4);
}

TEST_F(Delivery, APausedControllerIsHandedNothingStale) {
    admit(seat, pressure);
    seat.readings.clear();
    seat.running = false;
    repeat(60, 50ms, [&](int) { sample(pressure); });
    seat.running = true;
    run_for(1ms);
    ASSERT_EQ(seat.readings.size(), 2);
    for (const Reading& reading : seat.readings) EXPECT_LE(reading.handed_over - reading.sent_after, 120ms);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_F(Delivery, ARestartedControllerRefusesWhatItsPredecessorMayHaveHad) {
    run_for(1s);
    Seat& successor = add({pressure});
    arrive(pressure, 7, now - 1ms);
    arrive(pressure, 8, now);
    run_for(1s);
    EXPECT_THAT(successor.serials(), ElementsAre(8));
}

TEST_F(Delivery, ASensorThatRestartsGetsThroughAndNoOldReadingReturns) {
    for (Serial boot = 0; boot < 5; ++boot) {
        run_for(2s);
        arrive(pressure, boot * serial_block, now);
        run_for(100ms);
        if (boot > 0) arrive(pressure, (boot - 1) * serial_block + 1, now);
    }
    run_for(1s);
    EXPECT_THAT(seat.serials(), ElementsAre(0, serial_block, 2 * serial_block, 3 * serial_block, 4 * serial_block));
}

TEST_F(Delivery, AGapAsLongAsAnySequenceFieldLosesNothingMore) {
    std::vector<Serial> sent;
    for (const int bits : {0, 8, 14, 16, 32}) {
        sent.push_back(next_serial[pressure] += Serial{1} << bits);
        sample(pressure);
        run_for(1s);
    }
    EXPECT_EQ(seat.serials(), sent);
}

TEST_F(Delivery, WhatWasPromisedBeforeAFlowClosedIsStillHandedOver) {
    admit(seat, pressure);
    seat.readings.clear();
    sample(pressure, 50ms);
    run_for(10ms);
    seat.controller.close(pressure);
    run_for(40ms);
    sample(pressure);
    run_for(5s);
    EXPECT_EQ(seat.readings.size(), 1);
    EXPECT_EQ(seat.state(pressure), FlowState::closed);
}

TEST_F(Delivery, AMalformedMessageClosesItsLink) {
    const Buffer garbage{wire_version, 0xff, 0xff};
    seat.controller.on_link_message(now, LinkId{1}, view(garbage));
    EXPECT_THAT(seat.closed, ElementsAre(LinkId{1}));
}

TEST_F(Delivery, ALaterReleasesMessageIsIgnored) {
    seat.controller.on_link_message(now, LinkId{1}, later_message);
    EXPECT_TRUE(seat.closed.empty());
}

TEST_F(Delivery, MistakesOfTheApplicationThrow) {
    EXPECT_THROW(seat.controller.open(FlowId{9}), std::invalid_argument);
    EXPECT_THROW(seat.controller.send(pressure, payload_of(1), now), std::invalid_argument);
    EXPECT_THROW(seat.controller.send(valve, Payload(4), now), std::invalid_argument);
}

}  // namespace
}  // namespace punctual::controller_test
