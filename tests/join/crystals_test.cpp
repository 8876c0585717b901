#include "punctual/mesh/join/crystals.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::crystals_test {
namespace {

constexpr Address parent{1};
constexpr Address neighbour{2};

/// It has long heard a rate of 1 from its parent and from another neighbour.
class ADevice : public testing::Test {
protected:
    ADevice() {
        for (Duration at = 0s; at < 40s; at += 4s) {
            hear(parent, at, 1, 0);
            hear(neighbour, at + 1s, 1, 0);
        }
    }

    void hear(Address sender, Duration at, double rate, double doubt) {
        const CrystalReading reading = read_crystal(Instant(at), {{{}, {}, rate}, doubt});
        own.mapping.local = Instant(at);
        crystals.on_beacon(sender, Instant(at), reading, sender == parent);
        crystals.correct_rate(sender, reading, sender == parent, own);
    }

    Crystals crystals{40};
    ClockEstimate own{{}, most_drift(40)};
};

TEST_F(ADevice, KeepsItsRateWhileItsRestartedGatewayIsUnsureOfItsOwn) {
    hear(parent, 40s, 1 + 20e-6, 25e-6);
    EXPECT_NEAR(own.mapping.rate, 1, 1e-6);
}

TEST_F(ADevice, FollowsAChangeOfRateThatItsParentsDoubtDoesNotExplain) {
    hear(parent, 40s, 1 + 25e-6, 7e-6);
    EXPECT_NEAR(own.mapping.rate, 1 + 25e-6, 1e-6);
    hear(neighbour, 41s, 1, 0);
    EXPECT_NEAR(own.mapping.rate, 1 + 25e-6, 1e-6) << "the neighbour has yet to learn of it";
}

}  // namespace
}  // namespace punctual::mesh::crystals_test
