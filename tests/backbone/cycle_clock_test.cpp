#include "punctual/mesh/old/access/cycle_clock.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

constexpr CycleName name = 7;

/// The parameter is how fast the device's crystal runs against the gateway's, in parts in a million.
class CycleClocks : public testing::TestWithParam<int> {
protected:
    CycleClocks() { gateway.lead(start, name); }

    [[nodiscard]] static Instant on_device(Instant at) {
        return Instant{77s} + scaled(at - start, 1 + 1e-6 * GetParam());
    }
    bool answer(Instant at) { return device.follow(on_device(at), gateway.name(), gateway.phase(at)); }
    [[nodiscard]] double error_ticks(Instant at) const {
        return std::abs(std::remainder(device.position(on_device(at)) - gateway.position(at), 2 * ticks_per_cycle));
    }

    CycleClock gateway{Hardware{}};
    CycleClock device{Hardware{}};
};

TEST_P(CycleClocks, AgreeAfterOneAnswerUntilThatIsStale) {
    const Instant at = start + 1234567us;
    EXPECT_FALSE(answer(at));
    EXPECT_EQ(device.name(), name);
    EXPECT_LT(error_ticks(at), 1.0 / 64);
    const Duration trusted = device.stale_at() - on_device(at);
    EXPECT_GT(trusted, 1s);
    EXPECT_LT(error_ticks(at + trusted), 0.52);
}

TEST_P(CycleClocks, LearnThePaceWellEnoughToMeetAWindowSecondsLater) {
    Instant at = start;
    answer(at);
    for (int i = 0; i < 20; ++i) ASSERT_TRUE(answer(at += 701ms));
    EXPECT_LT(error_ticks(at + 5s), 0.125);
    EXPECT_LT(error_ticks(at + (device.stale_at() - on_device(at))), 0.5);
}

TEST_P(CycleClocks, TellAnotherCycleByItsNameOrByAJump) {
    answer(start + 1s);
    gateway.lead(start, name + 1);
    EXPECT_FALSE(answer(start + 2s));
    EXPECT_TRUE(answer(start + 3s));
    gateway.lead(start + 10ms, name + 1);
    EXPECT_FALSE(answer(start + 4s));
    EXPECT_LT(error_ticks(start + 4s), 1.0 / 64);
}

TEST_P(CycleClocks, AreNotSetBackByAnAnswerThatComesOutOfTurn) {
    answer(start + 2s);
    EXPECT_TRUE(answer(start + 1s));
    EXPECT_EQ(device.set_at(), on_device(start + 2s));
}

INSTANTIATE_TEST_SUITE_P(WithAnyCrystal, CycleClocks, testing::Values(-80, 0, 35, 80));

TEST(ACycleClock, FindsATicksNextBeginningEvenAfterYears) {
    CycleClock clock{Hardware{}};
    clock.lead(start, name);
    ASSERT_EQ(clock.cycle(), 32768us);
    for (const std::int64_t cycles : {0LL, 1LL, 10'000'000'000LL}) {
        const Instant cycle_start = start + cycles * clock.cycle();
        const auto next = [&](Duration into) {
            return clock.instant(static_cast<double>(clock.next(10, cycle_start + into))) - cycle_start;
        };
        EXPECT_EQ(next(5119us), 5120us);
        EXPECT_EQ(next(5121us), 5120us + clock.cycle());
        EXPECT_EQ(spare_berth(clock.next(10, cycle_start)), cycles % 2 == 1 ? Berth::odd_spare : Berth::even_spare);
    }
}

}  // namespace
}  // namespace punctual::mesh::old
