#include "air/bench.hpp"

// Each rule of radio.hpp on what wants the radio at once. A usual frame lasts 1,184 us, and the longest 4,256.
namespace punctual {
namespace {

using Cause = WindowFailure::Cause;

/// D0 listens on channel 11, and has a window on 20 from 5 to 7 ms.
class Window : public testing::Test, protected Bench {
protected:
    Window() : Bench(huddle(4)) { open_window(0, 20, 5ms, 2ms); }

    void to_d0(std::size_t from, Channel channel, Duration time, std::size_t body_bytes = 20) {
        send_at(time, on_channel(channel, acked(frame(from, address_of(0), -60, body_bytes))));
    }
    std::vector<int> heard_in_the_end() {
        run_to(50ms);
        return heard(0);
    }
};

bool hears(Channel channel, Duration time) {
    Bench bench(huddle(2));
    bench.open_window(0, 20, 5ms, 2ms);
    bench.send_at(time, on_channel(channel, acked(frame(1, address_of(0)))));
    bench.run_to(20ms);
    return !bench.heard(0).empty();
}

TEST(Windows, HearExactlyTheFramesThatBeginInThem) {
    EXPECT_FALSE(hears(20, 4999us));
    EXPECT_TRUE(hears(20, 5000us));
    EXPECT_TRUE(hears(20, 6999us));
    EXPECT_FALSE(hears(20, 7000us));
}

TEST(Windows, CostATurnOnEachSide) {
    EXPECT_TRUE(hears(11, 5ms - 192us - 1184us));
    EXPECT_FALSE(hears(11, 5ms - 191us - 1184us));
    EXPECT_FALSE(hears(11, 7191us));
    EXPECT_TRUE(hears(11, 7192us));
}

TEST(Windows, OnTheListeningChannelDropAnEarlierFrameToo) {
    Bench bench(huddle(3));
    bench.open_window(0, 11, 5ms, 2ms);
    bench.send_at(4ms, frame(1, address_of(0), -90, max_body_bytes));
    bench.send_at(5ms, frame(2, address_of(0)));
    bench.run_to(20ms);
    EXPECT_THAT(bench.heard(0), ElementsAre(2));
}

TEST(Windows, FollowTheDevicesOwnClock) {
    Plant plant = huddle(2);
    plant.radio.hardware.clock_ppm = 40;
    Bench bench(plant);
    bench.open_window(0, 20, 100s, 10us);
    bench.send_at(100s + 5us, on_channel(20, frame(1, address_of(0))));
    bench.run_to(101s);
    EXPECT_THAT(bench.heard(0), ElementsAre(1));
}

TEST_F(Window, FinishesAndAcknowledgesAFrameWhileTheNextWindowWaits) {
    open_window(0, 25, 7ms, 5ms);
    to_d0(1, 20, 6500us);
    to_d0(2, 25, 6500us + 1184us + 544us + 192us);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(1, 2));
    EXPECT_EQ(outcome(1), Outcome::acknowledged);
}

TEST_F(Window, IsKeptByAnothersFrameOnlyUntilItsDestinationIsIn) {
    send_at(6900us, on_channel(20, frame(1, address_of(3), -60, max_body_bytes)));
    to_d0(2, 11, 6900us + 416us + 192us);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(2));
}

TEST_F(Window, IsEndedByTheNextOneWhateverTheOrderTheyWereGivenIn) {
    open_window(0, 25, 1ms, 20ms);
    to_d0(1, 25, 1ms);
    to_d0(2, 20, 5ms);
    to_d0(3, 25, 10ms);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(1, 2));
}

TEST_F(Window, IsEndedByListenWhichLeavesThosePending) {
    open_window(0, 25, 10ms, 1ms);
    to_d0(1, 11, 5500us);
    to_d0(2, 25, 10ms);
    run_to(5100us);
    radio(0).listen(11);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(1, 2));
}

TEST_F(Window, FailsIfTwoArePendingOrItsTimeHasPassed) {
    open_window(0, 21, 10ms, 1ms, 1);
    open_window(0, 22, 20ms, 1ms, 2);
    run_to(5ms);
    open_window(0, 23, 4999us, 10ms, 3);
    open_window(0, 24, 30ms, 1ms, 4);
    to_d0(1, 22, 20ms);
    to_d0(2, 23, 8ms);
    to_d0(3, 24, 30ms);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(3));
    std::vector<std::pair<int, Cause>> failures;
    for (const auto& told : hosts[0].failures) failures.emplace_back(told.event.id, told.event.cause);
    EXPECT_THAT(failures, ElementsAre(std::pair(2, Cause::no_room), std::pair(3, Cause::too_late)));
}

TEST_F(Window, OrderedAtTheLastMomentStillTakesItsTurn) {
    to_d0(1, 25, 1191us);
    to_d0(2, 25, 2500us);
    run_to(1ms);
    open_window(0, 25, 1ms, 2ms);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(2));
    EXPECT_THAT(hosts[0].failures, IsEmpty());
}

TEST_F(Window, IsForgottenWithoutPower) {
    air.set_power(0, false);
    air.set_power(0, true);
    to_d0(1, 20, 5ms);
    EXPECT_THAT(heard_in_the_end(), IsEmpty());
}

TEST_F(Window, OpensLateAfterTheRadiosOwnFrameAndItsAcknowledgement) {
    send_at(4500us, acked(frame(0, address_of(1))));
    to_d0(2, 20, 5ms);
    to_d0(3, 20, 4500us + 1184us + 544us + 192us);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(3));
    EXPECT_EQ(outcome(0), Outcome::acknowledged);
}

TEST_F(Window, OpensLateAfterAnAcknowledgementThatIsDue) {
    to_d0(1, 11, 4700us - 1184us);
    to_d0(2, 20, 4700us + 544us + 192us);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(1, 2));
    EXPECT_EQ(outcome(1), Outcome::acknowledged);
}

TEST_F(Window, LetsAFrameWithoutCsmaGoAndThenGoesOn) {
    run_to(5ms);
    send(frame(0, broadcast));
    to_d0(1, 20, 5192us + 1184us + 192us);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(1));
    EXPECT_EQ(started(0), 5192us);
}

TEST_F(Window, KeptForAFrameEndsWhenATimedFrameDropsThat) {
    to_d0(1, 20, 6900us, max_body_bytes);
    send_at(7500us, frame(0, broadcast));
    to_d0(2, 11, 7500us + 1184us + 192us);
    EXPECT_THAT(heard_in_the_end(), ElementsAre(2));
    EXPECT_EQ(started(0), 7500us);
}

TEST(Windows, PutOffAnAssessmentThatFallsInThemOrThatTheyInterrupt) {
    for (const bool listen_meanwhile : {false, true}) {
        for (const Duration begins : {4750us, 5100us}) {
            Bench bench(huddle(2));
            bench.open_window(0, 20, 5ms, 2ms);
            bench.send_at(begins, assessed(frame(0, broadcast), {.listen_meanwhile = listen_meanwhile}));
            bench.send_at(5200us, on_channel(20, frame(1, address_of(0))));
            bench.run_to(20ms);
            EXPECT_THAT(bench.heard(0), ElementsAre(1));
            EXPECT_EQ(bench.started(0), 7ms + 192us + 128us + 192us);
        }
    }
}

TEST_F(Window, PutsOffAMeasurement) {
    run_to(5ms);
    radio(0).measure_energy(12);
    run_to(20ms);
    EXPECT_EQ(hosts[0].energies.at(0).at, 7ms + 192us + 128us);
}

TEST_F(Window, StaysOpenWhenTheFrameThatWaitsForItIsCancelled) {
    send_at(5100us, assessed(frame(0, broadcast)));
    to_d0(1, 20, 5200us);
    run_to(6ms);
    radio(0).cancel();
    EXPECT_THAT(heard_in_the_end(), ElementsAre(1));
    EXPECT_EQ(hosts[0].results.size(), 1);
    EXPECT_EQ(outcome(0), Outcome::cancelled);
}

TEST_F(Window, MustHaveALengthAndComeWithinADay) {
    EXPECT_THROW(open_window(1, 20, 1ms, 0us), std::logic_error);
    EXPECT_THROW(radio(1).open_window({20, never - 1us, 1ms}), std::logic_error);
}

/// Of a frame for `at`, ordered at `ordered`, after `before` has been sent at 1 ms.
Outcome timed_outcome(Duration ordered, Duration at, const Transmission& before) {
    Bench bench(huddle(2));
    bench.send_at(1ms, before);
    bench.run_to(ordered);
    bench.send_at(at, frame(0, broadcast));
    bench.run_to(20ms);
    EXPECT_EQ(bench.hosts[0].results.back().event.transmissions, bench.outcome(0) == Outcome::sent ? 1 : 0);
    EXPECT_TRUE(bench.outcome(0) != Outcome::sent || bench.started(0) == at);
    return bench.outcome(0);
}

TEST(TimedFrame, GoesAtItsTimeOrNotAtAll) {
    const Transmission own = frame(0, broadcast);
    EXPECT_EQ(timed_outcome(5ms, 4ms, own), Outcome::too_late);
    EXPECT_EQ(timed_outcome(5ms, 5191us, own), Outcome::too_late);
    EXPECT_EQ(timed_outcome(5ms, 5192us, own), Outcome::sent);
    EXPECT_EQ(timed_outcome(2200us, 2184us + 639us, own), Outcome::too_late);
    EXPECT_EQ(timed_outcome(2200us, 2184us + 640us, own), Outcome::sent);
    const Transmission incoming = acked(frame(1, address_of(0)));
    EXPECT_EQ(timed_outcome(2200us, 2184us + 544us + 191us, incoming), Outcome::too_late);
    EXPECT_EQ(timed_outcome(2200us, 2184us + 544us + 192us, incoming), Outcome::sent);
}

TEST(TimedFrame, KeepsBackAnAcknowledgementThatWouldDelayIt) {
    for (const Duration gap : {191us, 192us}) {
        Bench bench(huddle(2));
        bench.send_at(1ms, acked(frame(1, address_of(0))));
        bench.send_at(2184us + 544us + gap, on_channel(20, frame(0, broadcast)));
        bench.run_to(20ms);
        EXPECT_THAT(bench.heard(0), ElementsAre(1));
        EXPECT_EQ(bench.started(0), 2184us + 544us + gap);
        EXPECT_EQ(bench.outcome(1), gap < 192us ? Outcome::no_ack : Outcome::acknowledged);
    }
}

TEST(TimedFrame, IsRetriedAsSoonAsMayBe) {
    Bench bench(huddle(1));
    Transmission unanswered = acked(frame(0, Address{77}));
    unanswered.retries = 1;
    bench.send_at(1ms, unanswered);
    bench.run_to(20ms);
    EXPECT_EQ(bench.outcome(0), Outcome::no_ack);
    EXPECT_EQ(bench.started(0), 2184us + 864us + 192us);
}

}  // namespace
}  // namespace punctual
