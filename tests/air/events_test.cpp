#include "air/bench.hpp"
#include "air/statistics.hpp"

namespace punctual {
namespace {

/// From 1 s after the bench's zero, for 1,000 s.
Event for_a_while(decltype(Event::what) what) {
    return {.at = Bench::zero.time_since_epoch() + 1s, .lasts = 1000s, .what = std::move(what)};
}

TEST(Interference, ArrivesUnderTheDistanceLossAloneWhileItLasts) {
    Bench bench(plant_at({{0, 0}}), {.delays_host = false});
    bench.air.schedule(for_a_while(event::Interference{.position = {6, 8}, .power_dbm = 15, .channels = {14, 15}}));
    EXPECT_NEAR(bench.energy_dbm(0, 14), -98, 0.01);
    bench.run_to(1s);
    EXPECT_NEAR(bench.energy_dbm(0, 14), -60, 0.01);
    EXPECT_NEAR(bench.energy_dbm(0, 15), -60, 0.01);
    EXPECT_EQ(bench.energy_dbm(0, 16), -93);  // -95 and the noise make -93.24.
    EXPECT_NEAR(bench.energy_dbm(0, 17), -98, 0.01);
    bench.run_to(1001s);
    EXPECT_NEAR(bench.energy_dbm(0, 14), -98, 0.01);
}

TEST(Interference, IsOnAndOffForExponentialTimesAndDestroysFrames) {
    Bench bench(huddle(2));
    bench.air.schedule(for_a_while(event::Interference{.channels = {11}, .mean_on = 20ms, .mean_off = 60ms}));
    bench.run_to(1s);
    Samples on_ms{0};
    constexpr int readings = 200'000;
    for (int i = 0; i < readings; ++i) {
        if (bench.energy_dbm(0, 11) > -43) {
            on_ms.back() += 1;
        } else if (on_ms.back() > 0) {
            on_ms.push_back(0);
        }
        bench.run_for(680us);
    }
    EXPECT_NEAR(mean(on_ms), 20.5, 1.5);
    EXPECT_NEAR(deviation(on_ms), 20, 2);
    EXPECT_NEAR(mean(on_ms) * static_cast<double>(on_ms.size()) / readings, 0.25, 0.02);

    for (int i = 0; i < 50'000; ++i) bench.complete(frame(0, address_of(1)));
    EXPECT_NEAR(static_cast<double>(bench.tries(TryFate::succeeded)) / 50'000, 0.75 * std::exp(-1.184 / 60), 0.025);
}

TEST(Obstruct, AddsItsLossOnceToEveryLinkOfItsDevicesWhileItLasts) {
    Bench bench(huddle(4));
    bench.air.schedule(for_a_while(event::Obstruct{.devices = {0, 1}, .loss_db = 12}));
    const auto rssi_dbm = [&](std::size_t from, std::size_t to) {
        bench.complete(frame(from, address_of(to)));
        return bench.hosts[to].frames.back().event.rssi_dbm;
    };
    EXPECT_FLOAT_EQ(rssi_dbm(0, 2), -60);
    bench.run_to(1s);
    EXPECT_FLOAT_EQ(rssi_dbm(0, 2), -72);
    EXPECT_FLOAT_EQ(rssi_dbm(2, 0), -72);
    EXPECT_FLOAT_EQ(rssi_dbm(0, 1), -72);
    EXPECT_FLOAT_EQ(rssi_dbm(2, 3), -60);
    bench.run_to(1001s);
    EXPECT_FLOAT_EQ(rssi_dbm(0, 2), -60);
}

TEST(Loss, DropsAndCorruptsItsSharesAtItsDevices) {
    Bench bench(huddle(3));
    bench.air.schedule(for_a_while(event::Loss{.drop = 0.3, .corrupt = 0.2, .devices = {1}}));
    bench.radio(1).set_overhearing(true);
    bench.run_to(1s);
    for (int i = 0; i < 10'000; ++i) bench.complete(frame(0, broadcast));
    std::array<double, 3> by_changed_bytes{};
    for (const auto& told : bench.hosts[1].frames) {
        const Frame& got = told.event.frame;
        const auto changed = 20 - std::ranges::count(got.body, 0) + int{got.sequence != 0} +
                             int{got.source != address_of(0)} + int{got.destination != broadcast};
        ++by_changed_bytes.at(static_cast<std::size_t>(changed));
    }
    EXPECT_THAT(by_changed_bytes, ElementsAre(testing::DoubleNear(5000, 150), testing::DoubleNear(2000, 150), 0));
    EXPECT_EQ(bench.heard(2).size(), 10'000);
}

TEST(Loss, TakesAcknowledgementsToo) {
    Bench bench(huddle(2));
    bench.air.schedule(for_a_while(event::Loss{.drop = 1, .devices = {0}}));
    EXPECT_EQ(bench.complete(acked(frame(0, address_of(1)))).outcome, Outcome::acknowledged);
    bench.run_to(1s);
    EXPECT_EQ(bench.complete(acked(frame(0, address_of(1)))).outcome, Outcome::no_ack);
    EXPECT_EQ(bench.heard(1).size(), 2);
}

TEST(Pause, TheRadioAcknowledgesFourFramesAndHandsThemOverAfterwards) {
    Bench bench(huddle(2));
    bench.send_at(100ms, frame(1, Address{77}));
    bench.air.set_paused(1, true);
    for (std::uint8_t sequence = 0; sequence < 6; ++sequence) {
        Transmission transmission = acked(frame(0, address_of(1)));
        transmission.frame.sequence = sequence;
        bench.send(transmission);
        bench.run_for(5ms);
        EXPECT_EQ(bench.outcome(0), sequence < 4 ? Outcome::acknowledged : Outcome::no_ack);
    }
    bench.run_to(1s);
    EXPECT_THAT(bench.heard(1), IsEmpty());
    EXPECT_THAT(bench.hosts[1].results, IsEmpty());

    bench.air.set_paused(1, false);
    EXPECT_EQ(bench.complete(acked(frame(0, address_of(1)))).outcome, Outcome::acknowledged);
    ASSERT_EQ(bench.heard(1).size(), 5);
    for (std::size_t i = 0; i < 4; ++i) {
        EXPECT_EQ(bench.hosts[1].frames[i].at, 1s);
        EXPECT_EQ(bench.hosts[1].frames[i].event.started_at, bench.local(1, 192us + 5ms * static_cast<int>(i)));
    }
    EXPECT_EQ(bench.started(1), 100ms);
}

TEST(Power, LosingItCutsAFrameShortAndNothingMoreIsTold) {
    Bench bench(huddle(3));
    bench.send(frame(0, address_of(1), -60, max_body_bytes));
    bench.run_for(1ms);
    bench.air.set_power(0, false);
    bench.run_for(200us);
    EXPECT_NEAR(bench.energy_dbm(2, 11), -98, 0.01);
    bench.radio(0).listen(11);
    EXPECT_EQ(bench.complete(acked(frame(2, address_of(0)))).outcome, Outcome::no_ack);
    EXPECT_EQ(bench.tries(TryFate::receiver_off), 1);
    EXPECT_THAT(bench.heard(1), IsEmpty());
    EXPECT_THAT(bench.hosts[0].results, IsEmpty());
}

TEST(Power, ARadioComesBackWithNoSettingsAndNoOldFrames) {
    Bench bench(huddle(2));
    bench.radio(1).join_group(Address{900});
    bench.radio(1).load_ack({1}, -30);
    bench.air.set_paused(1, true);
    for (int i = 0; i < 4; ++i) bench.complete(frame(0, address_of(1)));
    bench.air.set_power(1, false);
    bench.air.set_paused(1, false);
    bench.air.set_power(1, true);
    bench.radio(1).listen(11);
    bench.complete(frame(0, Address{900}));
    EXPECT_THAT(bench.heard(1), IsEmpty());
    const TransmitResult result = bench.complete(acked(frame(0, address_of(1))));
    EXPECT_EQ(result.outcome, Outcome::acknowledged);
    EXPECT_THAT(result.ack_body, IsEmpty());
}

}  // namespace
}  // namespace punctual
