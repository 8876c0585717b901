#include "punctual/controller/promise/silence_watch.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

namespace punctual::control {
namespace {

constexpr FlowSpec bursting{.period = 1s, .min_period = 50ms, .deadline = 100ms, .q = 0.9};
constexpr FlowSpec steady{.period = 1s, .min_period = 1s, .deadline = 100ms, .q = 0.9};

/// What a controller learns of one flow.
class News {
public:
    explicit News(const FlowSpec& flow) : flow_(flow) {}

    News& on_time(Duration sent, Duration doubt = 5ms) {
        watch_.add_on_time({Instant{sent}, Instant{sent + doubt}}, flow_);
        return nothing_until(sent);
    }
    News& lost(int count, Duration after, Duration before) {
        watch_.add_lost(count, {Instant{after}, Instant{before}});
        return nothing_until(after);
    }
    News& nothing_until(Duration until) {
        watch_.account_until(Instant{until});
        return *this;
    }
    /// Whether it is marked by the time that a third slice beginning then would ask for.
    bool marked_for(Duration third_slice) {
        Lookout lookout(Instant{third_slice + flow_.deadline + 249ms});
        return watch_.must_mark(lookout, flow_.deadline);
    }
    [[nodiscard]] bool foresees_mark(Duration next) const { return watch_.foresees_mark(Instant{next}, flow_); }

private:
    FlowSpec flow_;
    SilenceWatch watch_;
};

News one_miss(const FlowSpec& flow) { return News(flow).on_time(59s).lost(1, 59s, 61s).on_time(61s); }

TEST(SilenceWatch, TrustsAGoodSliceOnlyOnceNoLostAlarmCanHideInIt) {
    EXPECT_TRUE(one_miss(bursting).marked_for(62s));
    EXPECT_FALSE(one_miss(bursting).nothing_until(61990ms).marked_for(62s));
}

TEST(SilenceWatch, DoesNotTrustTheEstimatedTimeOfALostReadingThatMayHaveBegunAnAlarm) {
    EXPECT_TRUE(News(bursting).on_time(60s).lost(1, 60s, 61400ms).marked_for(62300ms));
    EXPECT_FALSE(News(bursting).on_time(60s).lost(1, 60s, 62s).on_time(62s).marked_for(62300ms));
}

TEST(SilenceWatch, AReadingOnTimeBetweenTwoMissesCountsIfTheSecondIsKnownToBeASliceLater) {
    EXPECT_FALSE(one_miss(bursting).lost(1, 61995ms, 62200ms).marked_for(62s));
    EXPECT_TRUE(one_miss(bursting).lost(1, 61900ms, 62200ms).marked_for(62s));
}

TEST(SilenceWatch, AFlowThatSaysItNeverBurstsIsNotBelieved) {
    EXPECT_TRUE(one_miss(steady).marked_for(62s));
    EXPECT_FALSE(one_miss(steady).nothing_until(61990ms).marked_for(62s));
}

TEST(SilenceWatch, RoughTimesDoNotPutTwoReadingsOfASteadyFlowInOneSlice) {
    const auto rough = [](const FlowSpec& flow) {
        return News(flow).on_time(59s, 40ms).lost(1, 59s, 61s).on_time(61s, 40ms).on_time(62s, 40ms).marked_for(62s);
    };
    EXPECT_FALSE(rough(steady));
    EXPECT_TRUE(rough(bursting));
}

TEST(SilenceWatch, TwoMissesRunningMarkASlowFlow) {
    EXPECT_TRUE(News(bursting).on_time(59s).lost(2, 59s, 62s).on_time(62s).marked_for(62s));
}

TEST(SilenceWatch, ForeseesOnlyAMarkThatTheNextReadingCannotAvert) {
    EXPECT_TRUE(News(bursting).on_time(59s).lost(2, 59s, 61100ms).nothing_until(61100ms).foresees_mark(62s));
    EXPECT_FALSE(News(bursting).on_time(59s).lost(1, 59s, 60100ms).nothing_until(60100ms).foresees_mark(61s));
    EXPECT_FALSE(one_miss(bursting).foresees_mark(62s));
    EXPECT_FALSE(one_miss(bursting).on_time(62s).foresees_mark(63s));
}

TEST(SilenceWatch, ATotalLossMayHaveBegunLaterThanTheLastNewsBeforeIt) {
    EXPECT_TRUE(News(bursting)
                    .on_time(60s)
                    .lost(2, 60s, 61300ms)
                    .lost(2, 61300ms, 62010ms)
                    .nothing_until(62010ms)
                    .marked_for(61760ms));
}

TEST(SilenceWatch, ACommandAtTheVeryEndOfASliceMayBeInItOnAClockThatDrifts) {
    SilenceWatch watch;
    // Of the first 49, only 24 miss. The 50th is 980 ms after the first.
    for (int i = 0; i < 150; ++i) watch.add(Instant{i * 20ms}, i == 0 || i >= 26 ? Fate::missing : Fate::on_time);
    watch.account_until(Instant{2250ms});
    Lookout lookout(Instant{2250ms});
    EXPECT_TRUE(watch.must_mark(lookout, 30ms));
}

TEST(SilenceWatch, ALostReadingMayHaveBeenSentLateAlthoughItsNeighboursKeptThePace) {
    // Sent at 60.03 s, it shares a slice with the next, and the two misses after that are a slice each.
    for (const FlowSpec& flow : {bursting, steady})
        EXPECT_TRUE(one_miss(flow).lost(1, 61995ms, 62200ms).nothing_until(62200ms).marked_for(63s));
}

TEST(SilenceWatch, TheFirstMissMayBeOneThatIsNotYetKnown) {
    EXPECT_FALSE(News(bursting).nothing_until(60s).marked_for(61700ms));
    EXPECT_TRUE(News(bursting).nothing_until(60s).marked_for(61751ms));
}

TEST(SilenceWatch, TwoSecondsOfTotalLossMarkAFlowHoweverWellItThenDoes) {
    SilenceWatch watch;
    for (const Duration sent : {0ms, 100ms, 200ms, 300ms, 1900ms}) watch.add(Instant{sent}, Fate::missing);
    for (const Duration sent : {2010ms, 2020ms, 2030ms}) watch.add(Instant{sent}, Fate::on_time);
    watch.account_until(Instant{2100ms});
    Lookout lookout(Instant{2100ms});
    EXPECT_TRUE(watch.must_mark(lookout, 100ms));
}

TEST(SilenceWatch, AMissJustBeforeATotalLossDoesNotPutOffItsMark) {
    SilenceWatch watch;
    watch.add(Instant{0ms}, Fate::missing);
    watch.add(Instant{50ms}, Fate::on_time);
    for (Duration sent = 100ms; sent <= 2100ms; sent += 50ms) watch.add(Instant{sent}, Fate::missing);
    watch.account_until(Instant{2100ms});
    Lookout lookout(Instant{2130ms});
    EXPECT_TRUE(watch.must_mark(lookout, 30ms));
}

TEST(SilenceWatch, AFastFlowBearsALossThatCannotReachASecondSlice) {
    const auto marked_after = [](int lost) {
        News news(bursting);
        news.on_time(59950ms).lost(lost, 59950ms, 60s + lost * 50ms);
        for (Duration sent = 60s + lost * 50ms; sent < 62200ms; sent += 50ms) news.on_time(sent);
        return news.marked_for(62s);
    };
    EXPECT_FALSE(marked_after(18));
    EXPECT_TRUE(marked_after(25));
}

/// A search of every way to cut these into slices takes minutes, and is ended by the limit.
void judge_a_short_outage() {
    const rlimit processor_seconds{10, 10};
    setrlimit(RLIMIT_CPU, &processor_seconds);
    constexpr Duration period = 250us;
    News news({.period = period, .min_period = period, .deadline = 100ms, .q = 0.9});
    news.on_time(60s).lost(2000, 60s, 60990ms);
    for (Duration sent = 60990ms; sent < 63500ms; sent += period) news.on_time(sent);
    std::_Exit(news.marked_for(63s) ? 1 : 0);
}

TEST(SilenceWatchDeathTest, JudgesTheShortOutageOfAVeryFastFlowWithoutStalling) {
    EXPECT_EXIT(judge_a_short_outage(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace punctual::control
