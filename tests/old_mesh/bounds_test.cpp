#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/routers/path.hpp"

namespace punctual::mesh::old {
namespace {

/// The parameters are a path's hops, and each try's chance. A try takes from 2 to 4 ms.
class SampledPath : public testing::TestWithParam<std::tuple<int, double>> {
protected:
    SampledPath() {
        Random random(1);
        for (double& delay : delays_ms) {
            for (int crossed = 0; crossed < hops; crossed += random.chance(chance) ? 1 : 0) {
                delay += 2 + 2 * random.uniform();
            }
        }
        std::ranges::sort(delays_ms);
    }

    [[nodiscard]] double quantile_ms(double q) const { return delays_ms[static_cast<std::size_t>(q * samples)]; }

    static constexpr int samples = 100'000;
    int hops = std::get<0>(GetParam());
    double chance = std::get<1>(GetParam());
    Moments moments = hops * until_success({3, 1.0 / 3}, chance);
    std::vector<double> delays_ms = std::vector<double>(samples);
};

TEST_P(SampledPath, HasTheMomentsThatAreWorkedOutForIt) {
    const double mean = std::reduce(delays_ms.begin(), delays_ms.end()) / samples;
    const double square = std::inner_product(delays_ms.begin(), delays_ms.end(), delays_ms.begin(), 0.0) / samples;
    EXPECT_NEAR(mean / moments.mean, 1, 0.01);
    EXPECT_NEAR((square - mean * mean) / moments.variance, 1, 0.05);
}

TEST_P(SampledPath, IsCoveredByChebyshevAndFollowedCloselyByTheGammaBound) {
    for (const double q : {0.9, 0.95, 0.99, 0.999}) {
        const Duration gamma = gamma_bound({moments, hops * 2.8}, q);
        EXPECT_GE(to_ms(chebyshev_bound(moments, q)), quantile_ms(q));
        EXPECT_LT(gamma, chebyshev_bound(moments, q));
        EXPECT_NEAR(to_ms(gamma) / quantile_ms(q), 1.05, 0.25) << q;
    }
}

INSTANTIATE_TEST_SUITE_P(OfAnyLength, SampledPath,
                         testing::Combine(testing::Values(1, 3, 8), testing::Values(0.95, 0.7, 0.3)));

TEST(Bounds, APerfectAndSteadyLinkTakesOneTry) {
    for (const double chance : {1.0, 1 + 1e-7}) {
        const Moments delay = until_success({3, 0}, chance);
        EXPECT_EQ(chebyshev_bound(delay, 0.99), 3ms);
        EXPECT_NEAR(to_ms(gamma_bound({.moments = delay, .least_ms = 3}, 0.99)), 3, 0.01);
    }
}

TEST(Chebyshev, IsMetExactlyByTheWorstDistribution) {
    // 10 ms with chance 0.99, and otherwise 110 ms.
    EXPECT_EQ(chebyshev_bound({.mean = 11, .variance = 99}, 0.99), 110ms);
}

Way way_to(Neighbour& next, std::uint8_t hops) { return {.next = &next, .advert = {.hops = hops}}; }

TEST(GammaBound, DoesNotTakeALongFrameForFailedTries) {
    Neighbour gateway;
    for (int i = 0; i < 200; ++i) gateway.link.on_try_time(4500us);
    // Three tries fail running once in 125,000.
    EXPECT_LT(gamma_bound(delay_through(way_to(gateway, 0), 0.98, 0, 60), 0.999), 3 * 4500us);
    EXPECT_GT(gamma_bound(delay_through(way_to(gateway, 0), 0.6, 0, 60), 0.999), 6 * 4500us);
}

TEST(GammaBound, RisesWithTheMeanAndWithQ) {
    Neighbour relay;
    for (const std::uint8_t hops : std::initializer_list<std::uint8_t>{1, 5, max_hops}) {
        for (double mean_ms = 1; mean_ms < 2000; mean_ms *= 1.1) {
            const auto bound = [&](double mean, double q) {
                return gamma_bound(delay_through(way_to(relay, hops), 0.9, mean, 5), q);
            };
            ASSERT_GT(bound(mean_ms, 0.01), 0us);
            ASSERT_GE(bound(mean_ms * 1.1, 0.95), bound(mean_ms, 0.95));
            ASSERT_GT(bound(mean_ms, 0.999999), bound(mean_ms, 0.95));
        }
    }
}

}  // namespace
}  // namespace punctual::mesh::old
