#include "punctual/mesh/link/second_channel.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh {
namespace {

constexpr Address child{7};
constexpr Address parent{8};

class TwoChannels : public testing::Test {
protected:
    [[nodiscard]] double share_on_second() const {
        int away = 0;
        for (int ms = 0; ms < 600; ++ms) away += ear.listens_on_second(now + ms * 1ms) ? 1 : 0;
        return away / 600.0;
    }

    /// Tries until a frame arrives on a channel that is up, and returns how long that took.
    Duration send(bool first_is_up, bool faint) {
        const Instant from = now;
        for (; now < from + 1s; now += 2500us) {
            const bool second = voice.uses_second(now);
            if (second != ear.listens_on_second(now) || !(second || first_is_up)) {
                voice.on_failure(now, second);
                continue;
            }
            if (second || faint) ear.on_need(now, child);
            voice.on_success(now, second, faint && !second);
            break;
        }
        return now - from;
    }

    Instant now = start;
    SecondEar ear;
    SecondVoice voice;
};

TEST_F(TwoChannels, MessagesCrossALongFadeThatWasSeenComingAndBothEndsThenGoHome) {
    EXPECT_EQ(send(true, false), 0us);
    EXPECT_EQ(share_on_second(), 0);
    send(true, true);
    EXPECT_EQ(share_on_second(), 0.5);
    for (int i = 0; i < 40; ++i, now += 251ms) ASSERT_LT(send(false, false), 30ms);
    for (int i = 0; i < 16; ++i, now += 251ms) ASSERT_LT(send(true, false), 30ms);
    EXPECT_EQ(share_on_second(), 0);
    EXPECT_EQ(ear.next_change(now), never);
}

TEST_F(TwoChannels, ABusyRelayStaysAtHome) {
    for (int i = 0; i < 100; ++i) ear.on_messages(now += 50ms, Address(20 + i % 3), false);
    ear.on_need(now, child);
    EXPECT_EQ(share_on_second(), 0);
}

TEST_F(TwoChannels, ANodeWithCommandsLeavesOnlyForThem) {
    ear.on_messages(now, parent, true);
    ear.on_need(now, child);
    EXPECT_EQ(share_on_second(), 0);
    ear.on_need(now, parent);
    EXPECT_EQ(share_on_second(), 0.5);
}

TEST(SecondChannel, IsAnotherOfThePlantsIfItHasOne) {
    const std::vector<Channel> band{15, 20, 26};
    for (const Channel home : band) {
        EXPECT_NE(second_channel(band, home), home);
        EXPECT_EQ(std::ranges::count(band, second_channel(band, home)), 1);
    }
    EXPECT_EQ(second_channel(std::span(band).first(1), 15), 15);
}

}  // namespace
}  // namespace punctual::mesh
