#include "punctual/mesh/plan/timing.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

TEST(SlotTiming, AFullSlotAtTheStandardRateHoldsItsFrameTurnsGuardsAndAcknowledgement) {
    const Timing timing{Hardware{}};
    EXPECT_EQ(timing.cycle(), 33ms);
    EXPECT_EQ(timing.frame_time(max_body_bytes), 133 * 32us);
    EXPECT_EQ(timing.ack_time(0), 11 * 32us);
    EXPECT_EQ(timing.slot_ticks(max_body_bytes), 51);
}

TEST(SlotTiming, TheSlotForABodyHoldsItAndOneTickLessDoesNot) {
    for (const double kbps : {10., 100., 250., 1000., 4000.}) {
        const Timing timing{Hardware{.bitrate_kbps = kbps}};
        for (std::size_t bytes = 1; bytes <= max_body_bytes; ++bytes) {
            const Tick length = timing.slot_ticks(bytes, 9);
            EXPECT_GE(timing.body_bytes_in(length, 9), bytes) << kbps;
            EXPECT_LT(timing.body_bytes_in(length - 1, 9), bytes) << kbps;
        }
    }
}

TEST(NetworkTimeMapping, GoesBothWaysAtItsRate) {
    const ClockMapping mapping{Instant{5s}, NetworkTime{100s}, 1.0001};
    EXPECT_EQ(mapping.to_network(Instant{15s}), NetworkTime{110s + 1ms});
    EXPECT_EQ(mapping.to_local(NetworkTime{110s + 1ms}), Instant{15s});
}

}  // namespace
}  // namespace punctual::mesh
