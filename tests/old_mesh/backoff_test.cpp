#include "punctual/mesh/old/link/backoff.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/link/contention.hpp"
#include "punctual/mesh/old/link/noise_floor.hpp"

namespace punctual::mesh::old {
namespace {

class Pauses : public testing::Test {
protected:
    /// The share of the time spent in pauses by a node that always has something to send.
    double paused_share(double busy_chance, double answer_chance) {
        const Instant began = now;
        Duration paused{};
        for (int i = 0; i < 5000; ++i) {
            now = std::max(now, backoff.paused_until()) + 4ms;
            const bool busy = random.chance(busy_chance);
            if (!busy && random.chance(answer_chance)) {
                backoff.on_success(now);
                continue;
            }
            busy ? backoff.on_busy_channel(now) : backoff.on_no_answer(now, 0);
            paused += backoff.pause(now, 1, random);
        }
        return to_seconds(paused) / to_seconds(now - began);
    }

    Instant now = start;
    Random random{1};
    Backoff backoff;
};

TEST_F(Pauses, ABusyMeshThatCopesHasNone) { EXPECT_LT(paused_share(0.2, 0.65), 0.01); }

TEST_F(Pauses, AWeakLinkOnAQuietChannelHasNone) { EXPECT_LT(paused_share(0.02, 0.2), 0.01); }

TEST_F(Pauses, TheyTakeMostOfTheTimeInACrowdAndEndWithIt) {
    EXPECT_GT(paused_share(0.6, 0.25), 0.8);
    EXPECT_LT(paused_share(0.1, 0.8), 0.03);
}

const Hardware hardware;

/// After a survey in which this share of the readings is loud.
double busy_threshold_dbm(double loud_share, NoiseFloor& noise) {
    for (int i = 0; i < 160; ++i) noise.on_energy(i % 10 < 10 * loud_share ? -86 : -98);
    Contention contention(hardware);
    contention.set_noise(noise.dbm());
    return contention.csma(false).busy_dbm;
}

TEST(Noise, ItIsNotTakenForACrowdForAsLongAsItFillsTheBand) {
    NoiseFloor noise;
    EXPECT_EQ(busy_threshold_dbm(0.4, noise), -95);
    EXPECT_GT(busy_threshold_dbm(0.6, noise), -86);
    EXPECT_EQ(busy_threshold_dbm(0, noise), -95);
}

}  // namespace
}  // namespace punctual::mesh::old
