#include "backbone/bench.hpp"

namespace punctual::mesh::old {
namespace {

constexpr std::size_t small_body = 30;

class Calendars : public CalendarBench {
protected:
    [[nodiscard]] Calendar::Opening opening(double tick, std::size_t body_bytes = small_body) const {
        return calendar.opening(at(tick), 0, &to, body_bytes);
    }

    Neighbour to{.channel = 12, .prospect = {.cycle = cycle_name}};
};

TEST_F(Calendars, WithNoAppointmentsLetAnyFrameGoAtOnce) {
    EXPECT_EQ(opening(3.5).at, at(3.5));
    EXPECT_EQ(opening(3.5).body_bytes, max_body_bytes);
    EXPECT_FALSE(opening(3.5).bounded);
    EXPECT_EQ(calendar.departure_after(at(3)), never);
}

TEST_F(Calendars, KeepAFrameAndItsAcknowledgementClearOfTheSendersAppointments) {
    for (int round = 0; round < 2000; ++round) {
        const auto some = [&] { return ticks_of({static_cast<std::uint8_t>(random.below(ticks_per_cycle)), 10}); };
        const Ticks sends = some();
        const Ticks receives = some();
        calendar.page(0) = {.sends = sends, .receives = receives | some()};
        const double now = random.uniform() * 3 * ticks_per_cycle;
        const Calendar::Opening found = opening(now);
        ASSERT_TRUE(found.bounded);
        ASSERT_GE(found.at, at(now));
        ASSERT_LE(found.at, at(now + ticks_per_cycle + 1));
        ASSERT_GE(found.body_bytes, small_body);
        const Stretch used{static_cast<std::uint8_t>(wrapped(tick_at(found.at))),
                           static_cast<std::uint8_t>(ticks_for(found.body_bytes, bare_ack_bytes))};
        ASSERT_EQ(ticks_of(used) & calendar.busy(0), 0) << round;
    }
}

TEST_F(Calendars, GiveAShortGapToAShortFrameOnly) {
    calendar.page(0).receives = ticks_of({8, 10});
    EXPECT_EQ(opening(0).at, at(0));
    EXPECT_EQ(tick_at(opening(0, max_body_bytes).at), 18);
}

TEST_F(Calendars, WaitForTheReceiverOnlyIfItKeepsTheSameCycle) {
    to.prospect.busy = ticks_of({0, 20});
    // Its last busy tick goes by while the sender assesses the channel.
    EXPECT_EQ(tick_at(opening(2).at), 19);
    to.prospect.cycle = cycle_name + 1;
    EXPECT_EQ(opening(2).at, at(2));
}

TEST_F(Calendars, WithNoTimeInCommonFallBackOnTheSendersOwn) {
    calendar.page(0).receives = ticks_of({0, 32});
    to.prospect.busy = ticks_of({32, 32});
    EXPECT_EQ(tick_at(opening(2).at), 32);
    calendar.page(0).receives = ~Ticks{0};
    EXPECT_EQ(opening(2).at, at(2));
}

TEST_F(Calendars, CountTheFramesThatACycleHasRoomForAtBothEnds) {
    constexpr std::size_t long_body = 100;
    const int need = 1 + ticks_for(long_body, 22);
    const auto room = [&] { return calendar.room_for(at(0), to, long_body); };
    EXPECT_EQ(room(), ticks_per_cycle / need);
    for (std::uint8_t first = 0; first < ticks_per_cycle; ++first) {
        for (std::uint8_t free = 0; free < ticks_per_cycle; ++free) {
            calendar.page(0).receives = ~ticks_of({first, free});
            ASSERT_EQ(room(), free / need) << int{first};
        }
    }
    calendar.page(0).receives = ticks_of({0, 32});
    to.prospect.busy = ticks_of({32, 32});
    EXPECT_EQ(room(), 0);
}

TEST_F(Calendars, FreeWhatIsLeftOfAnAppointmentThatIsOver) {
    calendar.page(0).receives = ticks_of({0, 10});
    EXPECT_EQ(tick_at(opening(5).at), 10);
    calendar.page(0).done_until = at(10);
    EXPECT_EQ(opening(5).at, at(5));
    EXPECT_EQ(tick_at(opening(ticks_per_cycle + 5).at), ticks_per_cycle + 10);
}

TEST_F(Calendars, KeepOneRadioOffTheChannelOnWhichAnotherReceives) {
    calendar.page(1).on_channel[to.channel - first_channel] = ticks_of({0, 10});
    EXPECT_EQ(tick_at(opening(2).at), 10);
    EXPECT_EQ(calendar.used_by_others(1, to.channel), 0);
    ++to.channel;
    EXPECT_EQ(opening(2).at, at(2));
}

TEST_F(Calendars, HaveAMessageLeaveWhenAnAppointmentNextBegins) {
    calendar.page(0).sends = ticks_of({10, 8}) | ticks_of({60, 8});
    EXPECT_EQ(calendar.departure_after(at(5)), at(10));
    EXPECT_EQ(calendar.departure_after(at(10.5)), at(60));
    EXPECT_EQ(calendar.departure_after(at(63)), at(ticks_per_cycle + 10));
}

}  // namespace
}  // namespace punctual::mesh::old
