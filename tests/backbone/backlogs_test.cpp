#include "punctual/mesh/old/access/backlogs.hpp"

#include "backbone/bench.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Stretch first{14, longest_appointment};
constexpr Stretch second{24, longest_appointment};
constexpr Stretch third{44, longest_appointment};
constexpr int cycles = 60;

class Backlogged : public CalendarBench {
protected:
    /// The relay brings so many messages in this appointment of each cycle.
    void book(std::uint16_t relay, Stretch stretch, std::size_t messages) {
        bookings.push_back({.child = Address{relay}, .stretch = stretch, .kept = true});
        loads.push_back(messages);
    }

    /// The last frame of the `lost` appointment does not come.
    Ticks dispensable(Stretch lost = {}) {
        Backlogs backlogs(calendar.clock());
        for (int cycle = 0; cycle < cycles; ++cycle) {
            for (std::size_t one = 0; one < bookings.size(); ++one) {
                const Stretch stretch = bookings[one].stretch;
                if (cycle < cycles - 1 || stretch != lost)
                    backlogs.on_frame(at(cycle * ticks_per_cycle + stretch.start + 8), bookings[one].child, loads[one]);
            }
        }
        return backlogs.dispensable(at(cycles * ticks_per_cycle), bookings);
    }

    std::vector<Bookings::Booking> bookings;
    std::vector<std::size_t> loads;
};

TEST_F(Backlogged, LightRelaysCanSpareAnAppointmentAndAFullOneCannot) {
    book(1, first, 4);
    book(2, second, 10);
    book(3, third, 5);
    EXPECT_EQ(dispensable(), ticks_of(first) | ticks_of(third));
}

TEST_F(Backlogged, WhereAllAreFullTheLightestGivesWayButNotTwiceRunning) {
    book(1, first, 9);
    book(2, second, 10);
    EXPECT_EQ(dispensable(), ticks_of(first));
    EXPECT_EQ(dispensable(first), ticks_of(second));
}

TEST_F(Backlogged, ARelayWithTwoAppointmentsCanSpareTheNext) {
    book(1, first, 6);
    book(2, second, 9);
    book(1, third, 6);
    EXPECT_EQ(dispensable(), ticks_of(first));
}

TEST_F(Backlogged, ACommandGoesInADispensableAppointmentSoonerThanInTheGap) {
    calendar.page(0).receives = ~ticks_of({0, 14});
    calendar.page(0).dispensable = ticks_of(third);
    const auto opens = [&](Waived waived) { return tick_at(calendar.opening(at(20), 0, nullptr, 28, waived).at); };
    EXPECT_EQ(opens(Waived::none), ticks_per_cycle);
    EXPECT_EQ(opens(Waived::dispensable), third.start);
    EXPECT_EQ(opens(Waived::all), 20);
}

}  // namespace
}  // namespace punctual::mesh::old
