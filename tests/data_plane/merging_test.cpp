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

Message vital(Serial serial) { return {.kind = Kind::vital_reading, .serial = serial}; }

Message heartbeat(Instant sent, Serial serial) {
    return {.kind = Kind::proof, .serial = serial, .expires = sent + notice_life, .payload = {0}};
}

TEST(Merging, ClipsOnlyTheSerialsThatTheGatewayGuesses) {
    constexpr Serial last = 1000;
    Merging relay;
    SerialWindow window;
    relay.on_taken(start, gateway, vital(last));
    window.learn(last);
    window.on_heard(last, start);
    const Instant now = start + 1s;
    for (Serial serial = last - 2 * serial_page; serial < last + 2 * serial_page; ++serial) {
        const bool clips = serial >= last && serial <= last + most_merged_ahead;
        EXPECT_EQ(relay.may_clip(now, heartbeat(now, serial), now), clips) << serial;
        EXPECT_EQ(relay.may_clip(now, vital(serial), now), clips) << serial;
        for (const Instant sent : {start, now}) EXPECT_TRUE(!clips || window.guess(brief(serial), sent) == serial);
    }
}

TEST(Merging, ClipsNoProofOfAValve) {
    Merging relay;
    relay.on_taken(start, gateway, heartbeat(start, 40));
    EXPECT_FALSE(relay.may_clip(start + 1s, heartbeat(start + 1s, 40), start + 1s));
}

TEST(Merging, ClipsNothingThatHasWaited) {
    Merging relay;
    relay.on_taken(start, gateway, vital(40));
    const Instant now = start + 1s;
    EXPECT_TRUE(relay.may_clip(now, heartbeat(now, 41), now));
    EXPECT_FALSE(relay.may_clip(now, heartbeat(now - 500ms, 41), now));
    EXPECT_TRUE(relay.may_clip(now, vital(41), now));
    EXPECT_FALSE(relay.may_clip(now, vital(41), now - 500ms));
}

TEST(Merging, ClipsNoReadingOfAFastFlowWhoseDeadlineLetsManyOvertakeIt) {
    Merging relay;
    relay.on_taken(start, gateway, {.serial = 40});
    for (const Instant now : {start + 20ms, start + 1s}) {
        EXPECT_FALSE(relay.may_clip(now, {.serial = 41}, now));
        EXPECT_FALSE(relay.may_clip(now, vital(41), now));
    }
}

TEST(Merging, ClipsAVitalReadingAmongBriefOnesButNotOneThatFollowsAGap) {
    Merging relay;
    relay.on_taken(start, gateway, brief(1000));
    EXPECT_TRUE(relay.may_clip(start + 50ms, vital(1001), start));
    EXPECT_FALSE(relay.may_clip(start + 50ms, {.serial = 1001}, start));
    EXPECT_FALSE(relay.may_clip(start + 850ms, vital(1017), start + 850ms));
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
