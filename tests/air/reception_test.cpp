#include "air/bench.hpp"
#include "punctual/air/bit_errors.hpp"

namespace punctual {
namespace {

double ratio(double db) { return std::pow(10, db / 10); }
double survival(double sinr, double bits) { return std::pow(1 - bit_error_rate(sinr), bits); }

/// The share of device 1's frames to device 0, at -60 dBm and 296 bits, that survive `others`. Those begin `lag` later.
double share_surviving(const std::vector<Transmission>& others, Duration lag, const Plant& plant = huddle(4)) {
    constexpr int rounds = 4000;
    Bench bench(plant);
    for (int i = 0; i < rounds; ++i) {
        const Duration start = bench.now() + 5ms;
        bench.send_at(start, frame(1, address_of(0)));
        for (const Transmission& other : others) bench.send_at(start + lag, other);
        bench.run_for(15ms);
    }
    return static_cast<double>(bench.tries(TryFate::succeeded)) / rounds;
}

Transmission intruder(std::size_t from, float dbm, std::size_t body_bytes = 20) {
    return frame(from, Address{77}, dbm, body_bytes);
}

TEST(Reception, TheTableFollowsTheStandardsFormula) {
    EXPECT_NEAR(bit_error_rate(0), 0.5, 1e-9);
    EXPECT_NEAR(bit_error_rate(1), 1.615e-4, 1e-7);
    const BitErrorTable table;
    for (int step = 0; step < 4000; ++step) {
        const double sinr = step / 1000.0;
        ASSERT_NEAR(table.hazard(static_cast<float>(sinr)) / -std::log1p(-bit_error_rate(sinr)), 1, 0.002) << sinr;
    }
    EXPECT_LT(bit_error_rate(BitErrorTable::clean_sinr) * 133 * 8, 1e-13);
}

TEST(Reception, ARadioLocksFromOneDbOverTheNoise) {
    Bench bench(huddle(2));
    for (int i = 0; i < 100; ++i) bench.complete(frame(0, address_of(1), -97.05F));
    EXPECT_EQ(bench.tries(TryFate::too_weak), 100);
    for (int i = 0; i < 100; ++i) bench.complete(frame(0, address_of(1), -96.95F));
    EXPECT_GE(bench.heard(1).size(), 97);
}

TEST(Reception, RssiIsAllPowerInWholeDb) {
    Bench bench(huddle(3));
    const auto rssi_dbm = [&](float dbm) {
        bench.complete(frame(0, address_of(1), dbm));
        return bench.hosts[1].frames.back().event.rssi_dbm;
    };
    EXPECT_EQ(rssi_dbm(-60.4F), -60);
    EXPECT_EQ(rssi_dbm(-60.6F), -61);
    EXPECT_EQ(rssi_dbm(-95), -93) << "with the noise, -93.24";
    bench.send_at(bench.now() + 200us, frame(2, Address{77}, -67));
    EXPECT_EQ(rssi_dbm(-60.2F), -59) << "with the other frame, -59.38";
    bench.radio(1).load_ack({}, -55);
    EXPECT_EQ(bench.complete(acked(frame(0, address_of(1)))).ack_rssi_dbm, -93);
}

TEST(Reception, ARadioIsDeafUntilItsFirstListenAndOnOtherChannels) {
    Bench bench(huddle(3));
    bench.air.set_power(1, false);
    bench.air.set_power(1, true);
    bench.radio(2).listen(12);
    bench.complete(frame(0, broadcast, -40));
    EXPECT_THAT(bench.heard(1), IsEmpty());
    EXPECT_THAT(bench.heard(2), IsEmpty());
}

TEST(Reception, AWeakFrameForAnotherKeepsAStrongLaterOneOut) {
    EXPECT_EQ(share_surviving({intruder(2, -95)}, -100us), 0);
    EXPECT_EQ(share_surviving({intruder(2, -98)}, -100us), 1);
    EXPECT_EQ(share_surviving({intruder(2, -95)}, -1184us), 1);
}

TEST(Reception, RetuningEndsTheLock) {
    Bench bench(huddle(3));
    bench.send_at(1ms, frame(1, address_of(0), -90, max_body_bytes));
    bench.send_at(2ms, frame(2, address_of(0)));
    bench.run_to(1500us);
    bench.radio(0).listen(12);
    bench.radio(0).listen(11);
    bench.run_for(10ms);
    EXPECT_THAT(bench.heard(0), ElementsAre(2));
    EXPECT_EQ(bench.tries(TryFate::receiver_left), 1);
}

TEST(Reception, TwoEqualFramesDestroyEachOtherAndAStrongerFirstOneIsCaptured) {
    EXPECT_LT(share_surviving({intruder(2, -60)}, 1us), 0.02);
    EXPECT_GT(share_surviving({intruder(2, -66)}, 1us), 0.999);
}

TEST(Reception, InterferenceWeighsCaptureDbMoreThanNoise) {
    EXPECT_NEAR(share_surviving({intruder(2, -62)}, 1us), survival(ratio(-1), 296), 0.025);
    Plant plant = huddle(3);
    plant.radio.capture_db = 0;
    EXPECT_NEAR(share_surviving({intruder(2, -59)}, 1us, plant), survival(ratio(-1), 296), 0.025);
}

TEST(Reception, InterferenceIsTheSumOfAllElse) {
    EXPECT_NEAR(share_surviving({intruder(2, -65), intruder(3, -65)}, 1us), survival(ratio(2) / 2, 296), 0.025);
}

TEST(Reception, BitErrorsFallPieceByPiece) {
    const double sinr = ratio(-3);
    EXPECT_NEAR(share_surviving({intruder(2, -60)}, 1184us - 200us), survival(sinr, 50), 0.025);
    EXPECT_NEAR(share_surviving({intruder(2, -60, 0)}, 100us), survival(sinr, 136), 0.025);
}

TEST(Reception, AdjacentChannelsInterfereLess35DbAndOthersNotAtAll) {
    Plant plant = huddle(3);
    plant.radio.hardware.tx_power_dbm = 30;
    EXPECT_NEAR(share_surviving({on_channel(12, intruder(2, -62 + 35))}, 0us, plant), survival(ratio(-1), 296), 0.025);
    EXPECT_NEAR(share_surviving({on_channel(12, intruder(2, -25))}, 200us - 1184us, plant), survival(ratio(-3), 50),
                0.025);
    EXPECT_EQ(share_surviving({on_channel(13, intruder(2, -10))}, 0us, plant), 1);

    Bench bench(plant);
    bench.send(on_channel(20, intruder(2, -40, max_body_bytes)));
    EXPECT_NEAR(bench.energy_dbm(0, 19), -75, 0.05);
    EXPECT_NEAR(bench.energy_dbm(0, 21), -75, 0.05);
}

TEST(Reception, HiddenTerminalsCollideThoughBothAssess) {
    Bench bench(steady_plant({{0, 0}, {-25, 0}, {25, 0}}));
    bench.send(assessed(frame(1, address_of(0), -40, 100), {.busy_dbm = -95}));
    bench.run_for(600us);
    bench.complete(assessed(frame(2, address_of(0), -40, 100), {.busy_dbm = -95}));
    EXPECT_EQ(bench.outcome(2), Outcome::sent);
    EXPECT_EQ(bench.tries(TryFate::bit_errors), 1);
    EXPECT_EQ(bench.tries(TryFate::locked_on_other), 1);
}

TEST(Reception, OneDamagedFrameIn65536ReachesTheHost) {
    Plant plant = huddle(2);
    plant.radio.lock_db = -15;
    Bench bench(plant);
    const Transmission hopeless = frame(0, broadcast, -110, 100);
    for (int i = 0; i < 16 * 65536; ++i) {
        bench.send(hopeless);
        bench.run_for(5ms);
        bench.hosts[0].results.clear();
    }
    EXPECT_NEAR(static_cast<double>(bench.heard(1).size()), 16, 10);
    for (const auto& told : bench.hosts[1].frames) {
        const Frame& got = told.event.frame;
        EXPECT_TRUE(got.body != hopeless.frame.body || got.source != address_of(0) || got.sequence != 0);
    }
}

TEST(Reception, AHostGetsItsOwnAndBroadcastFramesOrAllIfItOverhears) {
    Bench bench(huddle(4));
    bench.radio(3).set_overhearing(true);
    bench.complete(frame(0, broadcast));
    bench.complete(frame(0, address_of(1)));
    EXPECT_THAT(bench.heard(0), IsEmpty());
    EXPECT_THAT(bench.heard(1), ElementsAre(0, 0));
    EXPECT_THAT(bench.heard(2), ElementsAre(0));
    EXPECT_THAT(bench.heard(3), ElementsAre(0, 0));
}

TEST(Reception, PowerIsHeldToTheHardwaresMost) {
    Bench bench(huddle(2));
    bench.complete(frame(0, broadcast, -10));
    EXPECT_FLOAT_EQ(bench.hosts[1].frames.at(0).event.rssi_dbm, -40);
}

TEST(Reception, AGatewaysRadiosWorkApartAndHearEachOtherThrough70Db) {
    Plant plant = plant_at({{}, {}});
    plant.directory.devices[0].role = Role::gateway;
    Bench bench(plant);
    EXPECT_EQ(bench.air.radio_count(0), 8);
    EXPECT_EQ(bench.air.radio_count(1), 1);
    bench.air.radio({0, 5}).listen(20);
    bench.air.radio({0, 7}).transmit(frame(0, broadcast, -40));
    EXPECT_EQ(bench.complete(on_channel(20, acked(frame(1, address_of(0), -40)))).outcome, Outcome::acknowledged);
    ASSERT_THAT(bench.heard(0), ElementsAre(0, 1));
    EXPECT_FLOAT_EQ(bench.hosts[0].frames[0].event.rssi_dbm, -70);
    EXPECT_EQ(bench.hosts[0].frames[1].radio, 5);
    EXPECT_EQ(bench.air.counters().to_gateways.at(number(TryFate::succeeded)), 1);
}

TEST(Counters, SplitAirTimeAndBytesByWhetherAFrameCarriesAMessage) {
    Bench bench(huddle(2));
    bench.complete(frame(0, broadcast));
    const AirCounters before = bench.air.counters();
    bench.radio(1).load_ack(AckBody(3), 0);
    Transmission reading = acked(frame(0, address_of(1)));
    reading.message_bytes = 12;
    reading.traffic_share = 0.75F;
    bench.complete(reading);
    bench.complete(acked(frame(0, address_of(1), -60, 10)));
    const AirCounters span = bench.air.counters() - before;
    EXPECT_EQ(span.frames, 2);
    EXPECT_EQ(span.acks, 2);
    EXPECT_EQ(span.message_frames, 1);
    EXPECT_EQ(span.message_airtime, 1184us + 640us);
    EXPECT_EQ(span.control_airtime, 864us + 640us);
    EXPECT_EQ(span.message_bytes, 12);
    EXPECT_EQ(span.piggybacked_bytes, 8 + 3);
    EXPECT_EQ(span.control_bytes, 10 + 3);
    EXPECT_DOUBLE_EQ(span.control_airtime_share(), 1504.0 / (1504 + 1824));
    EXPECT_DOUBLE_EQ(span.upkeep_airtime_share(), (1504 + 1824 / 4.0) / (1504 + 1824));
}

}  // namespace
}  // namespace punctual
