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

Message heartbeat(Instant sent, Serial serial) {
    return {.kind = Kind::proof, .serial = serial, .expires = sent + notice_life, .payload = {0}};
}

TEST(Merging, ClipsOnlyTheSerialsThatTheGatewayGuesses) {
    constexpr Serial last = 1000;
    Merging relay;
    SerialWindow window;
    relay.on_taken(start, gateway, {.kind = Kind::vital_reading, .serial = last});
    window.learn(last);
    window.on_heard(last, start);
    const Instant now = start + 1s;
    for (Serial serial = last - 2 * serial_page; serial < last + 2 * serial_page; ++serial) {
        const bool clips = serial >= last && serial <= last + most_merged_ahead;
        EXPECT_EQ(relay.may_clip(now, heartbeat(now, serial)), clips) << serial;
        EXPECT_EQ(relay.may_clip(now, {.kind = Kind::vital_reading, .serial = serial}), clips) << serial;
        for (const Instant sent : {start, now}) EXPECT_TRUE(!clips || window.guess(brief(serial), sent) == serial);
    }
}

TEST(Merging, ClipsNothingThatManyMayHaveOvertakenNorAValvesProof) {
    Merging relay;
    relay.on_taken(start, gateway, heartbeat(start, 40));
    EXPECT_FALSE(relay.may_clip(start + 1s, heartbeat(start + 1s, 40)));
    relay.on_taken(start, gateway, {.serial = 40});
    EXPECT_TRUE(relay.may_clip(start + 1s, heartbeat(start + 1s, 41)));
    EXPECT_FALSE(relay.may_clip(start + 1s, heartbeat(start + 500ms, 41)));
    EXPECT_FALSE(relay.may_clip(start + 20ms, {.serial = 41}));
}

TEST(Merging, ClipsAVitalReadingAmongBriefOnesButNotOneThatFollowsAGap) {
    Merging relay;
    relay.on_taken(start, gateway, brief(1000));
    EXPECT_TRUE(relay.may_clip(start + 50ms, {.kind = Kind::vital_reading, .serial = 1001}));
    EXPECT_FALSE(relay.may_clip(start + 50ms, {.kind = Kind::reading, .serial = 1001}));
    EXPECT_FALSE(relay.may_clip(start + 850ms, {.kind = Kind::vital_reading, .serial = 1017}));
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
