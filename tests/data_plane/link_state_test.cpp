#include "punctual/mesh/link/link_state.hpp"

#include <gtest/gtest.h>

#include "punctual/core/random.hpp"

namespace punctual::mesh {
namespace {

/// A link with one appointment on three channels, which the plan takes to be good.
class Links : public testing::Test {
protected:
    struct Tally {
        int on_spares = 0;
        int breaks = 0;
    };

    /// Tries once a cycle, on the channel that the link chooses.
    Tally play(int tries, std::array<double, 3> success) {
        Tally tally;
        for (; tries > 0; --tries) {
            now_ += timing_.cycle();
            present_ = link.best_channel(now_, 0, present_);
            const Channel channel = link.plan.appointments[0].channels[present_].channel;
            float& learnt = link.appointments[0].success[present_];
            const bool was_broken = link.is_broken();
            random_.chance(success.at(present_)) ? link.on_success(now_, channel, learnt, 20)
                                                 : link.on_failure(now_, channel, learnt);
            tally.on_spares += present_ > 0 ? 1 : 0;
            tally.breaks += link.is_broken() && !was_broken ? 1 : 0;
        }
        return tally;
    }

private:
    static Link planned() {
        Link link{.use = Link::Use::parent};
        Appointment& appointment = link.appointments.emplace_back();
        for (const Channel channel : {11, 15, 20})
            appointment.channels.push_back({.channel = channel, .success = 0.98F});
        return link;
    }

    Timing timing_{Hardware{}};
    Random random_{1, 1};
    Instant now_;
    std::uint8_t present_ = 0;

protected:
    LinkState link{planned(), {}, timing_, nullptr};
};

TEST_F(Links, TakeEvenLossForNeitherAFadeNorADeath) {
    play(1000, {0.81, 0.81, 0.81});
    const Tally tally = play(10'000, {0.81, 0.81, 0.81});
    EXPECT_NEAR(link.usual_success(), 0.81, 0.08);
    EXPECT_LT(tally.on_spares, 2000);
    EXPECT_LT(tally.breaks, 6);
}

TEST_F(Links, LeaveAChannelThatIsWorseThanItsSpare) {
    play(1000, {0.7, 0.98, 0.7});
    EXPECT_GT(play(1000, {0.7, 0.98, 0.7}).on_spares, 900);
}

TEST_F(Links, BreakAfterThreeFailuresIfGoodAndAfterSixAtMost) {
    play(1000, {1, 1, 1});
    EXPECT_EQ(play(3, {}).breaks, 1);
    play(1000, {0.5, 0.5, 0.5});
    play(1, {1, 1, 1});
    EXPECT_EQ(play(5, {}).breaks, 0);
    EXPECT_EQ(play(1, {}).breaks, 1);
}

TEST_F(Links, TakeFullPowerOnlyAfterMoreFailuresThanTheirUsualLossExplains) {
    const auto failures_until_full_power = [&](double success) {
        play(1000, {success, success, success});
        play(1, {1, 1, 1});
        while (!link.needs_full_power()) play(1, {});
        EXPECT_FALSE(link.is_broken());
        return link.failures();
    };
    EXPECT_EQ(failures_until_full_power(1), 2);
    EXPECT_EQ(failures_until_full_power(0.7), 5);
}

TEST_F(Links, LearnNoUsualLossFromAnOutage) {
    play(1000, {1, 1, 1});
    play(1000, {});
    EXPECT_GT(link.usual_success(), 0.98);
}

}  // namespace
}  // namespace punctual::mesh
