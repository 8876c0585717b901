#include "punctual/mesh/old/link/second_channel.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Address child{7};
constexpr Address parent{8};

class TwoChannels : public testing::Test {
protected:
    [[nodiscard]] double share_on_second() const {
        int away = 0;
        for (int ms = 0; ms < 640; ++ms) away += ear.turns().on_second(now + ms * 1ms) ? 1 : 0;
        return away / 640.0;
    }

    /// Tries until a frame arrives on a channel that is up, and returns how long that took.
    Duration send(bool first_is_up, bool faint) {
        const Instant from = now;
        for (; now < from + 1s; now += 2500us) {
            const bool second = voice.uses_second(now);
            if (second != ear.turns().on_second(now + 2ms) || !(second || first_is_up)) {
                voice.on_failure(second);
                continue;
            }
            const double margin_db = faint && !second ? 2 : 10;
            ear.on_only_way(now += 2ms, child, second, margin_db);
            voice.on_success(now, second, margin_db);
            break;
        }
        return now - from;
    }

    Instant now = start;
    SecondEar ear;
    SecondVoice voice;
};

TEST_F(TwoChannels, MessagesCrossALongFadeThatWasSeenComingAndBothEndsThenGoHome) {
    EXPECT_EQ(send(true, false), 2ms);
    EXPECT_EQ(share_on_second(), 0);
    send(true, true);
    EXPECT_EQ(share_on_second(), 0.5);
    for (int i = 0; i < 40; ++i, now += 251ms) ASSERT_LT(send(false, false), 20ms);
    for (int i = 0; i < 16; ++i, now += 251ms) ASSERT_LT(send(true, false), 20ms);
    EXPECT_EQ(share_on_second(), 0);
    EXPECT_EQ(ear.turns().next_change(now), never);
}

TEST_F(TwoChannels, ABusyRelayStaysAtHome) {
    for (int i = 0; i < 100; ++i) ear.on_messages(now += 50ms, Address(20 + i % 3));
    ear.on_only_way(now, child, false, 2);
    EXPECT_EQ(share_on_second(), 0);
}

TEST_F(TwoChannels, OneSendersRecoveryDoesNotEndAnothersTurns) {
    ear.on_only_way(now, parent, false, 2);
    ear.on_only_way(now, child, false, 2);
    ear.on_only_way(now += 100ms, child, false, 10);
    EXPECT_EQ(share_on_second(), 0.5);
}

TEST_F(TwoChannels, ASenderSoonStopsTryingOneThatStaysAtHome) {
    int wasted = 0;
    for (int i = 0; i < 200; ++i, now += 47ms) {
        for (; voice.uses_second(now); now += 4ms, ++wasted) voice.on_failure(true);
        voice.on_success(now, false, 2);
    }
    EXPECT_LT(wasted, 10);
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
}  // namespace punctual::mesh::old
