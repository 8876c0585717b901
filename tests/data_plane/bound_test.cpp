#include "punctual/mesh/forward/bound.hpp"

#include <gmock/gmock.h>

#include "punctual/core/random.hpp"
#include "punctual/mesh/link/ack_news.hpp"

namespace punctual::mesh {
namespace {

constexpr Theta theta{0.06F};

TEST(Bound, ChebyshevAddsItsDeviations) {
    EXPECT_NEAR(to_ms(chebyshev_bound({.mean = 10, .variance = 4}, 0.9).value()), 10 + 3 * 2, 0.01);
}

TEST(Bound, DropsComeOffWhatMayBeLate) {
    const Delay delay{10, 4, 11, 0.05F};
    EXPECT_NEAR(to_ms(delay_bound(delay, theta, 0.85).value()), to_ms(delay_bound({10, 4, 11}, theta, 0.9).value()),
                0.01);
    EXPECT_FALSE(delay_bound(delay, theta, 0.96));
}

TEST(Bound, ChernoffIsTheLesserForRetriesAtAHighQ) {
    const Delay path = 4 * planned_hop(3ms, 3ms, 0.8, {0.3F}).delay({0.3F});
    EXPECT_LT(chernoff_bound(path, {0.3F}, 0.999), chebyshev_bound(path, 0.999));
    EXPECT_EQ(delay_bound(path, {0.3F}, 0.999), chernoff_bound(path, {0.3F}, 0.999));
}

TEST(Bound, HoldsOnPathsOfAnyShape) {
    Random random(1);
    for (int path = 0; path < 50; ++path) {
        std::vector<Duration> totals(4000);
        Delay sum;
        for (std::uint32_t hop = random.below(6); hop < 6; ++hop) {
            const double failure = 0.6 * random.uniform() * random.uniform();
            const Duration gap = random.between(1ms, 40ms);
            DelaySamples samples;
            for (Duration& total : totals) {
                Duration delay = random.between({}, gap);
                while (random.chance(failure)) delay += gap;
                samples.add(delay, theta);
                total += delay;
            }
            sum = sum + samples.delay(theta);
        }
        for (const double q : q_classes) {
            const Duration bound = delay_bound(sum, theta, q).value();
            const auto within = std::ranges::count_if(totals, [&](Duration total) { return total <= bound; });
            EXPECT_GE(static_cast<double>(within), q * static_cast<double>(totals.size())) << "path " << path;
        }
    }
}

TEST(HopMeter, ForgetsAnOutageAltogether) {
    HopMeter meter;
    meter.set_prior(planned_hop({}, 33ms, 1, theta), theta);
    const Instant start{1h};
    meter.add(start, 900ms);
    EXPECT_GT(meter.delay(start + 1s).tail_mean, 800);
    EXPECT_EQ(meter.delay(start + 4s).tail_mean, 0);
}

TEST(AckNews, SurvivesItsCoding) {
    const WayUpNews up{
        .excess = {12ms, {0, 0.02F, 0.5F, 0.05F, 0, 0.001F}}, .queues = {40ms, 2}, .level = 1300, .repeats = 0.108F};
    const AckNews bytes = encode(News{up, true});
    EXPECT_LE(bytes.size(), ack_news_bytes);
    const News news = decode_news(bytes).value();
    EXPECT_TRUE(news.damaging);
    const auto& got = std::get<WayUpNews>(news.topic);
    EXPECT_NEAR(to_ms(got.excess.base), 12, 0.5);
    for (std::size_t index = 0; index < up.excess.rates.size(); ++index)
        EXPECT_NEAR(got.excess.rates.at(index), up.excess.rates.at(index), 0.13 * up.excess.rates.at(index)) << index;
    EXPECT_FLOAT_EQ(got.repeats, 0.1F);
    EXPECT_NEAR(to_ms(got.queues.for_rank(2 * ranks_per_class)), 40, 1.5);
    EXPECT_EQ(got.queues.for_rank(2 * ranks_per_class - 1), 0us);
    EXPECT_EQ(std::tuple(got.level, got.closed, got.crowded), std::tuple(1300, false, true));
    for (const WayUpNews& way : {WayUpNews{}, WayUpNews{.closed = true}, WayUpNews{.crowded = true}}) {
        const auto back = std::get<WayUpNews>(decode_news(encode(News{way})).value().topic);
        EXPECT_EQ(std::tuple(back.level, back.closed, back.crowded), std::tuple(last_rank, way.closed, way.crowded));
    }

    EXPECT_LE(encode(News{WayDownNews{FlowId{9999}}}).size(), ack_news_bytes);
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
