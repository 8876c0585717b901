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

TEST(Bound, TheChanceOfExceedingItIsOneLessQ) {
    Delay path = 4 * planned_hop(3ms, 3ms, 0.8, {0.3F}).delay({0.3F});
    path.drop = 0.0005F;
    for (const double q : {0.5, 0.9, 0.99, 0.999})
        EXPECT_NEAR(chance_over(path, {0.3F}, delay_bound(path, {0.3F}, q).value()), 1 - q, (1 - q) / 100) << q;
    EXPECT_EQ(chance_over(path, {0.3F}, 10ms), 1);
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

TEST(Bound, AHopThatFailsLessThanTheFlowMayMissNeedsNoSlack) {
    const DelaySamples hop = planned_hop({}, 33ms, 0.97, theta);
    ClassBounds bounds(hop.delay(theta), theta);
    EXPECT_GT(bounds.of({.q_class = 1}), 20ms);
    bounds.tighten(hop.prompt(), theta);
    EXPECT_EQ(bounds.of({.q_class = 1}), 0ms);
    EXPECT_GE(bounds.of({.q_class = 2}), 33ms);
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
    const WayUpNews up{{12, 30, 25, 0.01F}, {40ms, 2}, 1300};
    const AckNews bytes = encode(News{up, true});
    EXPECT_LE(bytes.size(), ack_news_bytes);
    const News news = decode_news(bytes).value();
    EXPECT_TRUE(news.damaging);
    const auto& got = std::get<WayUpNews>(news.topic);
    EXPECT_NEAR(got.excess.mean, 12, 0.5);
    EXPECT_NEAR(got.excess.variance, 30, 3);
    EXPECT_NEAR(got.excess.tail_mean, 25, 1);
    EXPECT_NEAR(got.excess.drop, 0.01, 0.002);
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
        EXPECT_TRUE(!news || encode(*news).size() == bytes.size());
    }
    EXPECT_GT(accepted, 0);
}

}  // namespace
}  // namespace punctual::mesh
