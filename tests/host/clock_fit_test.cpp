#include "punctual/host/clock_fit.hpp"

#include <gtest/gtest.h>

#include "punctual/core/random.hpp"

namespace punctual::host {
namespace {

/// Ten days ahead, and 80 ppm fast.
Instant radio_clock(Instant here) { return here + 240h + scaled(here.time_since_epoch(), 80e-6); }

TEST(ClockFit, TakesOneRoundTripToBeEven) {
    ClockFit fit;
    fit.add(Instant{1s}, Instant{7s}, Instant{1s + 400us});
    EXPECT_EQ(fit.there(Instant{2s + 200us}), Instant{8s});
}

TEST(ClockFit, FollowsADriftingClockThroughJitterAndOneSidedStalls) {
    Random random(1);
    ClockFit fit;
    for (Instant sent{1h}; sent < Instant{1h + 10min}; sent += 100ms) {
        const Instant arrived = sent + random.between(80us, 160us);
        const Duration stall = random.chance(0.2) ? random.between(500us, 20ms) : 0us;
        fit.add(sent, radio_clock(arrived), arrived + random.between(80us, 160us) + stall);
        if (sent < Instant{1h + 1s}) continue;
        const Duration error = std::chrono::abs(fit.there(sent + 100ms) - radio_clock(sent + 100ms));
        ASSERT_LE(error, sent < Instant{1h + 10s} ? 60us : 15us);
    }
}

}  // namespace
}  // namespace punctual::host
