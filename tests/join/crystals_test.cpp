#include "punctual/mesh/join/crystals.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

TEST(Crystals, ADeviceKeepsItsRateWhileItsRestartedGatewayIsUnsureOfItsOwn) {
    constexpr Address gateway{1};
    Crystals crystals(40);
    ClockEstimate own{{}, most_drift(40)};
    const auto hear = [&](Duration at, double rate, double doubt) {
        const CrystalReading reading = read_crystal(Instant(at), {{{}, {}, rate}, doubt});
        own.mapping.local = Instant(at);
        crystals.on_beacon(gateway, Instant(at), reading, true);
        crystals.correct_rate(gateway, reading, own);
    };
    for (Duration at = 0s; at < 40s; at += 4s) hear(at, 1, 0);
    hear(40s, 1 + 20e-6, 25e-6);
    EXPECT_NEAR(own.mapping.rate, 1, 1e-6);
}

}  // namespace
}  // namespace punctual::mesh
