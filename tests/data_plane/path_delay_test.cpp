#include <gmock/gmock.h>

#include "punctual/core/random.hpp"
#include "punctual/mesh/forward/delay_curve.hpp"

namespace punctual::mesh::path_delay_test {
namespace {

constexpr Duration cycle = 33ms;
constexpr Duration step = cycle / 4;
constexpr Instant start{1h};

LateChances chances(const PathDelay& delay) { return {delay, step}; }

DelayMeter meter_of(float success) {
    DelayMeter meter;
    meter.set_plan({.gap = cycle, .success = success}, step);
    return meter;
}

/// Ten messages a second, of which every `nth` is a cycle late.
void feed(DelayMeter& meter, Instant from, Duration span, int nth) {
    for (int message = 0; message < span / 100ms; ++message)
        meter.add(from + message * 100ms, message % nth == 0 ? cycle : 0us);
}

TEST(PathDelay, OneKindOfSetbackIsPoisson) {
    const LateChances late = chances({5ms, {0, 0, 0.5F}});
    EXPECT_EQ(late.over(4ms), 1);
    EXPECT_NEAR(late.over(5ms + cycle - 1us), 1 - std::exp(-0.5), 1e-6);
    EXPECT_NEAR(late.over(5ms + cycle), 1 - 1.5 * std::exp(-0.5), 1e-6);
}

TEST(PathDelay, DropsComeOffWhatMayBeLate) {
    const LateChances late = chances({5ms, {0, 0, 0.03F, 0, 0, 0.03F}, true});
    EXPECT_EQ(late.bound(0.9), 5ms);
    EXPECT_EQ(late.bound(0.95), 5ms + cycle);
    EXPECT_FALSE(late.bound(0.99));
}

TEST(PathDelay, FiveLossyHopsGetTheirTrueQuantileAndChebyshevOverHalfAsMuchAgain) {
    const PathDelay path = 5 * PlannedHop{.gap = cycle, .success = 0.9F}.delay(step);
    // Of five such hops, 11.4% of messages fail twice or more in all, and 2.6% three times or more.
    EXPECT_EQ(chances(path).bound(0.95), 2 * cycle);
    EXPECT_GT(LateChances::chebyshev(path, step).bound(0.95), 3 * cycle);
}

TEST(PathDelay, ChebyshevAddsItsDeviations) {
    EXPECT_EQ(LateChances::chebyshev({10ms, {4}}, 1ms).bound(0.5), 10ms + 4ms + 2ms);
}

TEST(PathDelay, ANormalDelayIsCovered) {
    for (const Duration deviation : {Duration(1ms), Duration(20ms)})
        EXPECT_GE(chances(PathDelay::normal(10ms, deviation, step)).bound(0.99), 10ms + scaled(deviation, 2.33));
}

TEST(DelayMeter, BoundsPathsOfAnyShape) {
    Random random(1);
    for (int path = 0; path < 100; ++path) {
        std::vector<Duration> totals(4000);
        PathDelay sum;
        for (std::uint32_t hop = random.below(6); hop < 6; ++hop) {
            const double failure = 0.6 * random.uniform() * random.uniform();
            const Duration gap = random.between(1ms, 40ms);
            const Duration spread = random.chance(0.5) ? gap : 1us;
            DelayMeter meter = meter_of(1);
            for (Duration& total : totals) {
                Duration delay = random.between({}, spread);
                while (random.chance(failure)) delay += gap;
                meter.add(start, delay);
                total += delay;
            }
            sum = sum + meter.chances(start + 200ms).as_setbacks();
        }
        for (const double q : q_classes) {
            const Duration bound = chances(sum).bound(q).value_or(1h);
            const auto within = std::ranges::count_if(totals, [&](Duration total) { return total <= bound; });
            // The plan's word takes a little off each chance.
            EXPECT_GE(static_cast<double>(within), (q - (1 - q) / 100) * 4000) << "path " << path << " at " << q;
        }
    }
}

TEST(DelayMeter, RemembersRetriesThroughAQuietTime) {
    DelayMeter meter = meter_of(1);
    feed(meter, start, 60s, 10);
    EXPECT_NEAR(chances(meter.chances(start + 70s).as_setbacks()).over(0us), 0.09, 0.015);
}

TEST(DelayMeter, FollowsAHopThatGetsMuchWorseWithinASecond) {
    DelayMeter meter = meter_of(1);
    feed(meter, start, 60s, 100);
    feed(meter, start + 60s, 1s, 1);
    EXPECT_GT(chances(meter.chances(start + 61s).as_setbacks()).over(0us), 0.15);
}

TEST(DelayMeter, AMessageThatIsHeldUpForLongIsNoDropToAFlowThatCanWait) {
    DelayMeter meter = meter_of(1);
    meter.add(start, 300ms);
    EXPECT_THAT(chances(meter.chances(start).as_setbacks()).bound(0.999).value(),
                testing::AllOf(testing::Ge(300ms), testing::Le(1s)));
    meter.add_drop(start);
    EXPECT_FALSE(chances(meter.chances(start).as_setbacks()).bound(0.999));
}

TEST(DelayMeter, ForgetsAnOutageAltogether) {
    DelayMeter meter = meter_of(1);
    for (int message = 0; message < 20; ++message) meter.add(start, 900ms);
    EXPECT_FALSE(chances(meter.chances(start + 1s).as_setbacks()).bound(0.9));
    EXPECT_EQ(chances(meter.chances(start + 9s).as_setbacks()).bound(0.999), 0us);
}

TEST(DelayCurve, BoundsPathsOfAnyShapeClosely) {
    Random random(1);
    double ratios = 0;
    for (int path = 0; path < 100; ++path) {
        std::vector<Duration> totals(20'000);
        DelayCurve beyond;
        std::optional<CurveSum> sum;
        for (std::uint32_t hop = random.below(8); hop < 8; ++hop) {
            const double failure = 0.4 * random.uniform() * random.uniform();
            const Duration gap = random.between(1ms, 6ms);
            const Duration first = random.between(1ms, 3ms);
            DelayMeter meter({.first = first}, cycle / 8);
            for (Duration& total : totals) {
                Duration delay = first + random.between({}, gap);
                while (random.chance(failure)) delay += gap;
                meter.add(start, delay);
                total += delay;
            }
            beyond = sum.emplace(meter.chances(start), beyond).curve();
        }
        std::ranges::sort(totals);
        for (const double q : {0.5, 0.9, 0.99, 0.999}) {
            const Duration quantile = totals.at(static_cast<std::size_t>(q * 20'000));
            // A delay counts as in the middle of its bin, which is a millisecond wide.
            EXPECT_GE(sum->bound(q).value() + 600us, quantile) << "path " << path << " at " << q;
            EXPECT_GE(sum->chebyshev_bound(q).value() + 600us, quantile) << "path " << path << " at " << q;
            if (q == 0.99) ratios += to_ms(sum->bound(q).value()) / to_ms(quantile);
        }
    }
    EXPECT_LT(ratios / 100, 1.15);
}

TEST(DelayCurve, DropsComeOffWhatMayBeLate) {
    const CurveSum sum(DelayMeter({.first = 2ms}, cycle / 8).chances(start), {{1, 2, 3, 4, 5, 6}, 0.02F});
    EXPECT_NEAR(to_ms(sum.bound(0.95).value()), 2 + 4, 0.6);
    EXPECT_FALSE(sum.bound(0.99));
}

TEST(UnansweredTries, NearlyHalfHaveArrivedWhereAllFramesAreLostAlike) {
    UnansweredTries tries;
    for (int count = 0; count < 1000; ++count) tries.on_try(start + count * cycle, count * 19 % 100 >= 19);
    EXPECT_NEAR(tries.chance_arrived(0.1F), 0.09 / 0.19, 0.03);
    EXPECT_EQ(tries.chance_arrived(0), 0);
    EXPECT_FLOAT_EQ(tries.chance_arrived(0.3F), 0.5);
}

}  // namespace
}  // namespace punctual::mesh::path_delay_test
