#include "punctual/mesh/forward/merging.hpp"

#include <gtest/gtest.h>

#include "punctual/mesh/ends/serial_window.hpp"

namespace punctual::mesh {
namespace {

constexpr Address gateway{0};
constexpr Instant start{10s};

Message brief(Serial serial) { return {.brief = true, .serial = serial % serial_page}; }

TEST(Merging, GoesOnAfterSeveralLossesAndTheGatewayGuessesAllThatIsMerged) {
    constexpr Serial last = 1000;
    Merging relay;
    SerialWindow window;
    relay.on_taken(start, gateway, brief(last));
    window.learn(last);
    window.on_heard(last, start);
    for (Serial step = 1; step <= serial_page; ++step) {
        const Instant now = start + static_cast<int>(step) * 20ms;
        EXPECT_EQ(relay.allows(now, gateway, brief(last + step)), step <= 8) << step;
        EXPECT_EQ(window.guess(brief(last + step), now) == last + step, step <= 11) << step;
    }
    EXPECT_EQ(window.guess(brief(last - most_overtakers), start - 240ms), last - most_overtakers);
}

TEST(Merging, TakesASlowFlowsFirstSerialsButNotThoseOfARestart) {
    Merging relay;
    relay.on_taken(start, gateway, {.serial = 3});
    EXPECT_TRUE(relay.allows(start + 4s, gateway, {.serial = 4}));
    EXPECT_TRUE(relay.allows(start + 4s, gateway, {.kind = Kind::proof, .serial = 3}));
    EXPECT_FALSE(relay.allows(start + 4s, gateway, {.serial = 2}));
    relay.on_taken(start, gateway, {.serial = 0});
    EXPECT_FALSE(relay.allows(start + 4s, gateway, {.serial = 0}));
}

}  // namespace
}  // namespace punctual::mesh
