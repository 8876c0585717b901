#include "punctual/mesh/link/ack_news.hpp"

#include <gmock/gmock.h>

#include "punctual/core/random.hpp"

namespace punctual::mesh {
namespace {

TEST(AckNews, SurvivesItsCoding) {
    const WayUpNews up{.excess = {12ms, {0, 0.02F, 0.5F, 0.05F, 0, 0.001F}, true},
                       .queues = {40ms, 2},
                       .level = 1300,
                       .repeats = 0.108F};
    const AckNews bytes = encode(News{up, true});
    EXPECT_LE(bytes.size(), ack_news_bytes);
    const News news = decode_news(bytes).value();
    EXPECT_TRUE(news.damaging);
    const auto& got = std::get<WayUpNews>(news.topic);
    EXPECT_NEAR(to_ms(got.excess.base), 12, 0.5);
    for (std::size_t index = 0; index < up.excess.rates.size(); ++index)
        EXPECT_NEAR(got.excess.rates.at(index), up.excess.rates.at(index), 0.13 * up.excess.rates.at(index)) << index;
    EXPECT_TRUE(got.excess.has_drops);
    EXPECT_FLOAT_EQ(got.repeats, 0.1F);
    EXPECT_NEAR(to_ms(got.queues.for_rank(2 * ranks_per_class)), 40, 1.5);
    EXPECT_EQ(got.queues.for_rank(2 * ranks_per_class - 1), 0us);
    EXPECT_EQ(std::tuple(got.level, got.closed, got.crowded), std::tuple(1300, false, true));
    for (const WayUpNews& way : {WayUpNews{}, WayUpNews{.closed = true}, WayUpNews{.crowded = true}}) {
        const auto back = std::get<WayUpNews>(decode_news(encode(News{way})).value().topic);
        EXPECT_EQ(std::tuple(back.level, back.closed, back.crowded), std::tuple(last_rank, way.closed, way.crowded));
    }

    const WayDownNews down{.flow = FlowId{9999}, .delay = {{14, 17, 21, 28, 37, 50}, 0.004F}, .queued = 3};
    EXPECT_LE(encode(News{down}).size(), ack_news_bytes);
    const auto told = std::get<WayDownNews>(decode_news(encode(News{down})).value().topic);
    EXPECT_EQ(std::pair(told.flow, told.queued), std::pair(down.flow, down.queued));
    EXPECT_THAT(told.delay.times_ms, testing::Pointwise(testing::FloatNear(0.6F), down.delay.times_ms));
    EXPECT_NEAR(told.delay.drop, 0.004, 0.0006);
    const Objection objection{Address{700}, FlowId{9999}};
    EXPECT_EQ(std::get<Objection>(decode_news(encode(News{objection})).value().topic), objection);
}

TEST(AckNews, AnyBytesAreSafeToDecode) {
    Random random(1);
    int accepted = 0;
    for (int round = 0; round < 10'000; ++round) {
        AckNews bytes(random.below(AckNews::static_capacity + 1));
        for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.bits());
        const std::optional<News> news = decode_news(bytes);
        accepted += news ? 1 : 0;
        EXPECT_TRUE(!news || decode_news(encode(*news)).has_value());
    }
    EXPECT_GT(accepted, 0);
}

}  // namespace
}  // namespace punctual::mesh
