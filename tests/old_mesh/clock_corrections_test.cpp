#include "punctual/mesh/old/graph/clock_corrections.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/graph/topology.hpp"

namespace punctual::mesh::old {
namespace {

/// How many beacons a minute of frames brings, at ten a second.
int beacons_for(Duration clock_error, Kind kind, Duration time_left) {
    ClockCorrections corrections(40);
    int beacons = 0;
    for (Instant now{}; now < Instant{1min}; now += 100ms) {
        const Packet packet{{.messages = {{.kind = kind, .expires = now + time_left}}}};
        beacons += corrections.on_packet(now, packet, clock_error) ? 1 : 0;
    }
    return beacons;
}

TEST(ClockCorrections, ASenderThatLagsALittleAndNeverHearsGetsEverFewerBeacons) {
    EXPECT_EQ(beacons_for(3ms, Kind::reading, 100ms), 8);
}

TEST(ClockCorrections, ASmallLagBringsNoneUnlessAPromiseIsShortOfTime) {
    EXPECT_EQ(beacons_for(1ms, Kind::reading, 100ms), 0);
    EXPECT_EQ(beacons_for(3ms, Kind::reading, 1s), 0);
    EXPECT_EQ(beacons_for(3ms, Kind::spare_reading, 100ms), 0);
    EXPECT_GT(beacons_for(13ms, Kind::spare_reading, 1s), 0);
}

TEST(ClockCorrections, OnlyAHeartbeatThatSpeaksForHurriedReadingsKeepsItsHopClose) {
    Packet packet{{.messages = {{.kind = Kind::proof, .expires = Instant{100ms}}}}};
    EXPECT_FALSE(ClockCorrections(40).on_packet({}, packet, 3ms));
    packet.messages.front().life = Life::to_256_ms;
    EXPECT_TRUE(ClockCorrections(40).on_packet({}, packet, 3ms));
}

TEST(ClockCorrections, AHopThatCostsCommandsATenthOfTheirTimeGetsABeaconEveryFewSeconds) {
    EXPECT_GE(beacons_for(6ms, Kind::command, 60ms), 20);
    EXPECT_EQ(beacons_for(3ms, Kind::command, 60ms), 8);
}

/// A gateway that has finished its first sweeps, and a device that listens where its beacons go.
class Correction : public testing::Test {
protected:
    Correction() {
        gateway.set_serving(now, true);
        while (now < start + 1min || gateway.chore_due() < now + 1s) whole = next_beacon();
    }

    Packet next_beacon() {
        for (;;) {
            now = std::max(now, gateway.chore_due());
            Packet packet{.counter = ++counter, .advert = {.rank = 0}};
            const std::optional<Chore> chore = gateway.take_chore(now, life, packet);
            if (!chore) continue;
            packet.has_advert = chore->kind != Chore::Kind::time;
            return packet;
        }
    }
    void lag() {
        const Packet packet{{.messages = {{.kind = Kind::reading, .expires = now + 100ms}}}};
        gateway.on_packet(now, {.frame = {.source = Address{20}, .destination = gateway_address}, .rssi_dbm = -60},
                          packet, {.built_at = now, .clock_error = 3ms});
    }
    void hear(const Packet& beacon, Instant at) {
        device.on_packet(at, {.frame = {.source = gateway_address, .destination = broadcast}, .rssi_dbm = -60}, beacon,
                         {.built_at = at});
    }

    Instant now = start;
    Random random{1};
    Lifetime life{.epoch = 1, .began = start - 1h};
    Topology gateway{now, {.address = gateway_address}, 1, false, random, {}};
    Topology device{now, {.address = device_address}, 0, false, random, {}};
    std::uint32_t counter = 0;
    Packet whole;
};

TEST_F(Correction, DrawsNoDeviceThatOverhearsItToItsSender) {
    lag();
    const Packet correction = next_beacon();
    hear(correction, now);
    EXPECT_EQ(device.neighbours().find(gateway_address), nullptr);
}

TEST_F(Correction, SetsTheClockOfADeviceThatKnowsItsSenderButNotTwice) {
    hear(whole, now + 5ms);
    ASSERT_NE(device.neighbours().find(gateway_address), nullptr);
    lag();
    const Packet correction = next_beacon();
    for (const Instant at : {now, now + 1s}) {
        hear(correction, at);
        const Neighbour* known = device.neighbours().find(gateway_address);
        ASSERT_NE(known, nullptr);
        EXPECT_LT(abs(known->lifetime.began - life.began), 1ms);
    }
}

TEST(Beacons, AnAnswerIsWholeThoughTheTimeIsToldOnItsChannelToo) {
    Random random{1};
    Beacons beacons(ChannelSet().set(), random);
    beacons.answer(start, first_channel);
    beacons.tell_time(start, first_channel);
    EXPECT_FALSE(beacons.take(beacons.due()).only_time);
    beacons.tell_time(start, first_channel);
    beacons.answer(start, first_channel);
    EXPECT_FALSE(beacons.take(beacons.due()).only_time);
}

}  // namespace
}  // namespace punctual::mesh::old
