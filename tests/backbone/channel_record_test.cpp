#include "punctual/mesh/old/access/channel_record.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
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
    ChannelRecord record{4, all, {}, random};
};

TEST_F(ChannelRecords, PickTheStrongestOfThoseAllowed) {
    hear(some, 12);
    hear(another, 0);
    EXPECT_EQ(record.best(now, all), some);
    EXPECT_NE(record.best(now, ChannelSet(all).reset(some - first_channel)), some);
    EXPECT_EQ(record.best(now, ChannelSet().set(another - first_channel)), another);
    EXPECT_FALSE(record.best(now, {}));
}

TEST_F(ChannelRecords, SurveyAWeakLinkUntilItsBestChannelsAreKnownAndAStrongOneNotAtAll) {
    const auto margin_on = [](Channel channel) { return channel == some ? 9.0 : channel == another ? 7.0 : 1.0; };
    int samples = 0;
    for (; now < start + 60s; now += 100ms) {
        const std::optional<Channel> channel = record.worth_surveying(now, all);
        if (channel) record.on_success(now, *channel, margin_on(*channel));
        samples += channel ? 1 : 0;
    }
    EXPECT_LT(samples, 100);
    EXPECT_EQ(record.best(now, all), some);
    EXPECT_EQ(record.best(now, ChannelSet(all).reset(some - first_channel)), another);
    EXPECT_FALSE(ChannelRecord(15, all, {}, random).worth_surveying(now, all));
}

TEST_F(ChannelRecords, RateALinkWithOneLuckyChannelAsWeak) {
    hear(some, 8);
    EXPECT_GT(record.worth_db(), 4);
    for (Channel channel = some + 1; channel < first_channel + channel_count; ++channel) hear(channel, -3, 3);
    EXPECT_LT(record.worth_db(), 1);
}

TEST_F(ChannelRecords, TakeOneWeakSampleForAFadeThatPasses) {
    hear(some, 10, 20);
    hear(some, 1, 1);
    EXPECT_NEAR(record.forecast(now, some).margin_db, 1, 0.1);
    EXPECT_GT(record.forecast(now + 20s, some).margin_db, 8);
}

TEST_F(ChannelRecords, CountManySamplesOfOneFadeAsOne) {
    hear(some, 10, 20);
    for (int i = 0; i < 30; ++i) record.on_success(now += 5ms, some, 1);
    EXPECT_GT(record.forecast(now + 20s, some).margin_db, 8);
}

TEST_F(ChannelRecords, LearnTheLinksMeanAndExpectItOfAChannelNotYetTried) {
    for (Channel channel = first_channel; channel < another; ++channel) hear(channel, 15);
    EXPECT_NEAR(record.forecast(now, another).margin_db, 15, 1);
}

TEST_F(ChannelRecords, OfLikeChannelsPreferOneOnWhichNobodyContends) {
    for (int round = 0; round < 20; ++round)
        EXPECT_EQ(ChannelRecord(10, all, ChannelSet(all).reset(some - first_channel), random).best(now, all), some);
}

}  // namespace
}  // namespace punctual::mesh::old
