#include "punctual/mesh/graph/clock_corrections.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

/// How many beacons a minute of frames brings, at ten a second.
int beacons_for(Duration clock_error, Kind kind, Duration time_left) {
    ClockCorrections corrections(40);
    int beacons = 0;
    for (Instant now{}; now < Instant{1min}; now += 100ms) {
        const Packet packet{.messages = {{.kind = kind, .expires = now + time_left}}};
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
    Packet packet{.messages = {{.kind = Kind::proof, .expires = Instant{100ms}}}};
    EXPECT_FALSE(ClockCorrections(40).on_packet({}, packet, 3ms));
    packet.messages.front().life = Life::to_256_ms;
    EXPECT_TRUE(ClockCorrections(40).on_packet({}, packet, 3ms));
}

TEST(ClockCorrections, AHopThatCostsCommandsATenthOfTheirTimeGetsABeaconEveryFewSeconds) {
    EXPECT_GE(beacons_for(6ms, Kind::command, 60ms), 20);
    EXPECT_EQ(beacons_for(3ms, Kind::command, 60ms), 8);
}

}  // namespace
}  // namespace punctual::mesh
