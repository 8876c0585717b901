#include "punctual/mesh/old/graph/gateway_news.hpp"

#include <gtest/gtest.h>

#include <map>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

class News : public testing::Test {
protected:
    News() { news.on_answer(now, pulse(-1s), true); }

    [[nodiscard]] Pulse pulse(Duration from_now) const { return pulse_of(gateway_address, life, now + from_now); }

    // The ticks are about to come round.
    Lifetime life{.epoch = 5, .began = start - 31'800ms};
    Instant now = start;
    GatewayNews news;
};

TEST_F(News, AGatewayIsGoneOnlyWhenTwoOfItsNeighboursAgree) {
    news.on_suspicion(now, pulse(-400ms), Address{7});
    EXPECT_TRUE(news.gone(now).empty());
    news.on_suspicion(now, pulse(-200ms), std::nullopt);
    EXPECT_EQ(news.to_pass_on(now), pulse(-400ms));
}

TEST_F(News, ALaterAnswerDisprovesItWhicheverIsHeardFirst) {
    news.on_news(now, pulse(-400ms), true);
    news.on_answer(now, pulse(-600ms), false);
    EXPECT_FALSE(news.gone(now).empty());
    news.on_answer(now + 500ms, pulse(500ms), false);
    EXPECT_TRUE(news.gone(now + 500ms).empty());
    news.on_news(now + 600ms, pulse(-400ms), true);
    EXPECT_TRUE(news.gone(now + 600ms).empty());
}

TEST_F(News, AGatewayThatReturnsIsBelievedHoweverItsTicksHaveComeRound) {
    for (Duration away = 1s; away < 70s; away += 500ms) {
        GatewayNews told;
        told.on_news(now, pulse(-400ms), true);
        told.on_answer(now + away, pulse(away), false);
        EXPECT_TRUE(told.gone(now + away).empty());
    }
}

TEST_F(News, ThatOfTwoDeathsIsPassedOnOnceHoweverOftenItComesBack) {
    const Pulse other = pulse_of(Address{77}, life, now);
    for (Duration later = 0s; later < 20s; later += 500ms) {
        news.on_news(now + later, other, false);
        news.on_news(now + later, pulse(-400ms), true);
        EXPECT_EQ(news.gone(now + later).size(), 2);
        EXPECT_EQ(news.to_pass_on(now + later), later < 3s ? pulse(-400ms) : Pulse{});
    }
}

TEST_F(News, AnEchoOfDisprovedNewsIsNotBelievedButASecondDeathIs) {
    // It is not this node's own gateway, whose pulses it would remember anyway.
    const auto other = [&](Duration from_now) { return pulse_of(Address{77}, life, now + from_now); };
    news.on_news(now, other(-400ms), false);
    news.on_answer(now + 1s, other(1s), false);
    news.on_news(now + 2s, other(-400ms), false);
    news.on_news(now + 2s, other(-200ms), false);
    EXPECT_TRUE(news.gone(now + 2s).empty());
    news.on_news(now + 3s, other(2500ms), false);
    EXPECT_EQ(news.to_pass_on(now + 3s), other(2500ms));
}

TEST_F(News, NoTwoGatewaysShareANameWhateverTheirEpochs) {
    std::map<GatewayName, Address> owners;
    for (const std::uint16_t address : {0, 1, 2, 97, 255, 256, 257, 65534}) {
        for (std::uint32_t epoch = 0; epoch < 600; ++epoch) {
            const GatewayName name = pulse_of(Address{address}, {.epoch = epoch, .began = now}, now).gateway;
            ASSERT_GT(name, 0);
            ASSERT_LT(name, 1U << byte_bits * gateway_name_bytes);
            ASSERT_EQ(owners.emplace(name, Address{address}).first->second, Address{address});
        }
    }
}

TEST_F(News, ARestartedGatewayHasAnotherName) {
    EXPECT_NE(pulse_of(gateway_address, {.epoch = life.epoch + 1, .began = now}, now).gateway, pulse(0s).gateway);
}

}  // namespace
}  // namespace punctual::mesh::old
