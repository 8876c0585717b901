#include "punctual/mesh/old/graph/standby.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/graph/uplinks.hpp"

namespace punctual::mesh::old {
namespace {

constexpr GatewayName own_gateway = 0x101;
constexpr GatewayName other_gateway = 0x201;
constexpr Address parent{10};
constexpr Address child{11};
constexpr Address stranger{12};
constexpr Channel home = 12;

/// A node of rank 8 under `parent`.
class WaysOut : public testing::Test {
protected:
    WaysOut() {
        uplinks.count_on_the_band();
        hello(parent, {.rank = 4, .pulse = {own_gateway, 1}});
    }

    void hello(Address from, Advert advert, WayOut way_out = {}, double margin_db = 25, Channel channel = home) {
        const Packet packet{.counter = ++counter,
                            .advert = advert,
                            .hello = Hello{.channels = 1U << (channel - first_channel), .way_out = way_out}};
        neighbours.greet(now += 1ms, from, packet, now, margin_db, Need::none);
        neighbours.find(from)->advert = advert;
        neighbours.find(from)->heard_at = now;
        uplinks.refresh(now);
    }

    /// Each probe of a survey finds the link with `margin_db`, but for those on the neighbour's own channel.
    void run_for(Duration time, std::optional<double> margin_db = {}) {
        for (const Instant until = now + time; now < until; now += 1ms) {
            if ((now - start) % 1s == 0s || now >= standby.due())
                standby.review(now, {.rank = uplinks.rank(), .pulse = {own_gateway}});
            const auto probe = now >= survey.due() ? survey.take(now) : std::nullopt;
            if (!probe) continue;
            const bool away = probe->channel != home;
            survey.on_try(now, {.to = probe->to,
                                .went = true,
                                .arrived = !away || margin_db.has_value(),
                                .on_second = away,
                                .started_at = now,
                                .margin_db = away ? margin_db.value_or(0) : 3});
        }
        uplinks.turnover().plan(own_gateway, standby.told());
    }

    void gateway_dies() {
        uplinks.on_hello(now, parent, {.gone = {own_gateway, 9}});
        uplinks.refresh(now);
    }

    Instant now = start;
    std::uint32_t counter = 0;
    Neighbours neighbours{8};
    Random random{1};
    Uplinks uplinks{device_address, neighbours, random};
    Survey survey{neighbours, Hardware().channels, random};
    Standby standby{device_address, neighbours, survey, random};
};

TEST_F(WaysOut, ANodeTurnsToItsChildAtOnceIfThatIsTheWayOut) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 20, stranger});
    run_for(3s);
    ASSERT_EQ(uplinks.best()->address, parent);
    gateway_dies();
    ASSERT_TRUE(uplinks.attached());
    EXPECT_EQ(uplinks.best()->address, child);
    EXPECT_EQ(uplinks.rank(), 20 + rank_per_hop);
    EXPECT_EQ(uplinks.pulse(now).gateway, other_gateway);
}

TEST_F(WaysOut, AWayThatLeadsBackThroughTheNodeIsNone) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 20, device_address});
    run_for(3s);
    EXPECT_EQ(standby.told().rank, no_rank);
}

TEST_F(WaysOut, ALinkThatWasHeardByLuckLosesToALongerWay) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 60, Address{99}});
    hello(stranger, {.rank = 4, .pulse = {other_gateway, 1}}, {}, 3);
    run_for(40s, std::nullopt);
    EXPECT_TRUE(neighbours.find(stranger)->link.band().is_hopeless());
    EXPECT_EQ(standby.told().via, child);
}

TEST_F(WaysOut, AWeakLinkThatBearsItsSurveyIsTakenAndListenedOutFor) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 60, Address{99}});
    hello(stranger, {.rank = 4, .pulse = {other_gateway, 1}}, {}, 3);
    run_for(200s, 3);
    EXPECT_EQ(standby.told().via, stranger);
    EXPECT_GT(neighbours.find(stranger)->listens_out_until, now);
}

TEST_F(WaysOut, TheNodeKeepsToItsWayThroughAFadeButNotThroughASilence) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 20, stranger});
    run_for(3s);
    gateway_dies();
    hello(stranger, {.rank = 4, .pulse = {other_gateway, 1}});
    const auto fail_for = [&](Duration time) {
        for (const Instant until = now + time; now < until; now += 10ms) neighbours.find(child)->link.on_failure(now);
        uplinks.refresh(now);
    };
    fail_for(400ms);
    EXPECT_EQ(uplinks.best()->address, child);
    fail_for(400ms);
    EXPECT_EQ(uplinks.best()->address, stranger);
}

TEST_F(WaysOut, ANeighbourThatMovesItsChannelKeepsItsSurvey) {
    hello(stranger, {.rank = 4, .pulse = {other_gateway, 1}}, {}, 3);
    run_for(40s, 3);
    hello(stranger, {.rank = 4, .pulse = {other_gateway, 1}}, {}, 3, home + 2);
    EXPECT_TRUE(neighbours.find(stranger)->link.band().is_sure());
    EXPECT_GT(neighbours.find(stranger)->listens_out_until, now);
}

TEST_F(WaysOut, ANodeThatDependsOnAWeakLinkListensOutUnasked) {
    run_for(3s);
    EXPECT_LT(standby.listens_out_until(), now);
    hello(stranger, {.rank = 4, .pulse = {other_gateway, 1}}, {}, 3);
    run_for(10s, 3);
    EXPECT_GT(standby.listens_out_until(), now);
}

TEST_F(WaysOut, ANodeThatNobodyCallsSoonListensOutOnlyNowAndThen) {
    hello(stranger, {.rank = 4, .pulse = {other_gateway, 1}}, {}, 3);
    run_for(150s, 3);
    int seconds = 0;
    for (int i = 0; i < 300; ++i) {
        run_for(1s, 3);
        seconds += standby.listens_out_until() > now ? 1 : 0;
    }
    EXPECT_GT(seconds, 0);
    EXPECT_LT(seconds, 20);
}

TEST_F(WaysOut, ALinkThatIsNearlySolidIsUsedWhileItAwaitsItsSurvey) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 20, stranger}, 10);
    hello(parent, {.rank = 4, .pulse = {own_gateway, 1}}, {other_gateway, 100, stranger});
    run_for(2s);
    EXPECT_EQ(standby.told().via, child);
}

TEST_F(WaysOut, ANeighbourThatSoundedLoudOnceAndNeverAnswersIsNoWay) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 60, Address{99}});
    hello(stranger, {.rank = 4, .pulse = {other_gateway, 1}}, {}, 14);
    for (int second = 0; second < 10; ++second) {
        run_for(1s);
        if (Neighbour* to = standby.take_hello(now))
            standby.on_try({.to = to, .went = true, .arrived = to->address != stranger});
    }
    EXPECT_EQ(standby.told().via, child);
}

TEST_F(WaysOut, AFaintGatewayLosesToALongerWay) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 60, Address{99}});
    hello(stranger, {.rank = 0, .pulse = {other_gateway, 1}}, {}, 9);
    run_for(3s);
    EXPECT_EQ(standby.told().via, child);
}

TEST_F(WaysOut, AFarBetterWayThatWasHeardWhileThePlanRestedIsTakenAtTheDeath) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 150, Address{99}});
    run_for(3s);
    hello(stranger, {.rank = 8, .pulse = {own_gateway, 1}}, {other_gateway, 60, Address{98}});
    gateway_dies();
    ASSERT_TRUE(uplinks.attached());
    EXPECT_EQ(uplinks.best()->address, stranger);
}

TEST_F(WaysOut, BothEndsOfAPlannedLinkThatCanFadeUseCallsAfterTheDeath) {
    hello(child, {.rank = 12, .pulse = {own_gateway, 1}}, {other_gateway, 20, Address{99}}, 11);
    hello(stranger, {.rank = 8, .pulse = {own_gateway, 1}}, {other_gateway, 40, device_address}, 11);
    run_for(3s);
    ASSERT_LT(std::max(neighbours.find(child)->listens_out_until, uplinks.turnover().listens_out_until()), now);
    gateway_dies();
    EXPECT_GT(neighbours.find(child)->listens_out_until, now);
    EXPECT_GT(uplinks.turnover().listens_out_until(), now);
}

TEST(BandSamples, AFewLuckyChannelsDoNotEndASurvey) {
    BandSamples lucky;
    BandSamples strong;
    for (Channel channel = first_channel; channel < first_channel + 4; ++channel) {
        lucky.add(channel, 7.5);
        strong.add(channel, 11);
    }
    EXPECT_FALSE(lucky.is_known());
    EXPECT_TRUE(strong.is_sure());
}

TEST(Calls, ACallerMeetsANodeThatListensOutOnEveryChannelOfTheBand) {
    const std::vector<Channel> band = Hardware().channels;
    CallEar ear;
    ear.on_visit(start, {.next = home, .depends = true});
    ChannelSet met;
    for (Duration uptime = 1s; uptime < 2s; uptime += 1ms) {
        uptime += until_call(uptime);
        ASSERT_TRUE(is_call_time(uptime));
        const Duration on_air = uptime + 2ms;
        ASSERT_EQ(ear.tuning(start + on_air, band, on_air).channel, call_channel(band, uptime));
        met.set(call_channel(band, uptime) - first_channel);
    }
    EXPECT_EQ(met.count(), band.size());
    EXPECT_EQ(ear.tuning(start + listening_out_life, band, 1s).until, never);
}

}  // namespace
}  // namespace punctual::mesh::old
