#include "punctual/mesh/access/channel_record.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh {
namespace {

constexpr Channel some = 15;
constexpr Channel another = 20;

class ChannelRecords : public testing::Test {
protected:
    void hear(Channel channel, double margin_db, int times = 10) {
        for (int i = 0; i < times; ++i) record.on_success(now += 1s, channel, margin_db);
    }

    Instant now = start;
    Random random{1};
    const ChannelSet all = ChannelSet().set();
    ChannelRecord record{4, {}, random};
};

TEST_F(ChannelRecords, PickTheStrongestOfThoseAllowed) {
    hear(some, 12);
    hear(another, 0);
    EXPECT_EQ(record.best(now, all), some);
    EXPECT_NE(record.best(now, ChannelSet(all).reset(some - first_channel)), some);
    EXPECT_EQ(record.best(now, ChannelSet().set(another - first_channel)), another);
    EXPECT_FALSE(record.best(now, {}));
}

TEST_F(ChannelRecords, LeaveAStrongChannelThatARivalSpoilsAndForgiveItLater) {
    hear(another, 2);
    hear(some, 14);
    for (int i = 0; i < 10; ++i) record.on_failure(now += 66ms, some);
    EXPECT_NE(record.best(now, all), some);
    EXPECT_GT(record.worth(now + 120s, some), record.worth(now + 120s, another));
}

TEST_F(ChannelRecords, TakeOneWeakSampleForAFadeThatPasses) {
    hear(some, 10, 20);
    hear(some, 1, 1);
    EXPECT_NEAR(record.margin_db(now, some), 1, 0.1);
    EXPECT_GT(record.margin_db(now + 20s, some), 8);
}

TEST_F(ChannelRecords, CountManySamplesOfOneFadeAsOne) {
    hear(some, 10, 20);
    for (int i = 0; i < 30; ++i) record.on_success(now += 5ms, some, 1);
    EXPECT_GT(record.margin_db(now + 20s, some), 8);
}

TEST_F(ChannelRecords, LearnTheLinksMeanAndExpectItOfAChannelNotYetTried) {
    for (Channel channel = first_channel; channel < another; ++channel) hear(channel, 15);
    EXPECT_NEAR(record.mean_db(), 15, 1);
    EXPECT_NEAR(record.margin_db(now, another), record.mean_db(), 0.01);
}

TEST_F(ChannelRecords, OfLikeChannelsPreferOneOnWhichNobodyContends) {
    for (int round = 0; round < 20; ++round)
        EXPECT_EQ(ChannelRecord(10, ChannelSet(all).reset(some - first_channel), random).best(now, all), some);
}

}  // namespace
}  // namespace punctual::mesh
