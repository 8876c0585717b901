#include "punctual/mesh/old/backbone/shares.hpp"

#include "backbone/bench.hpp"
#include "punctual/mesh/old/backbone/costs.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Address heavy{10};
constexpr Address light{11};
constexpr Address leaf{12};

class Shared : public CalendarBench {
protected:
    Shares shares(Address asker = broadcast) {
        return {Shares::Claim{slots_filled(demands.total(0).planned, true), 2}, demands, 0, bookings, asker};
    }

    Demands demands{calendar.clock().cycle(), 8};
    Bookings bookings{calendar, 0, {}, false, random};
};

TEST_F(Shared, AllSlotsButOneGoByLoad) {
    demands.on_child(start, heavy, 0, {.planned = 12});
    demands.on_child(start, light, 0, {.planned = 4});
    demands.on_child(start, leaf, 0, {.planned = 0.5});
    EXPECT_EQ(shares().own(), 2);
    EXPECT_EQ(shares().of(heavy), 2);
    EXPECT_EQ(shares().of(light), 1);
    EXPECT_EQ(shares().of(leaf), 0);
    EXPECT_EQ(shares(leaf).of(leaf), 0);
}

TEST_F(Shared, AnIdleRelayGivesOneToTheLightestChildThatAsks) {
    demands.on_child(start, leaf, 0, {.planned = 0.05F});
    EXPECT_GE(Shares(Shares::Claim{}, demands, 0, bookings, leaf).of(leaf), 1);
}

TEST_F(Shared, AGatewayGivesAllOfARadiosSlotsToThatRadiosChildren) {
    demands.on_child(start, heavy, 0, {.planned = 20});
    demands.on_child(start, light, 0, {.planned = 12});
    demands.on_child(start, leaf, 1, {.planned = 30});
    const Shares first(std::nullopt, demands, 0, bookings);
    EXPECT_EQ(first.of(heavy), 3);
    EXPECT_EQ(first.of(light), 2);
    EXPECT_EQ(first.of(leaf), 0);
}

TEST_F(Shared, AGatewayLeavesARelayItsLastAppointment) {
    demands.on_child(start, light, 0, {.planned = 1.5});
    ASSERT_GT(bookings.book(start, light, {.free = ~Ticks{0}}, 0, 1).length, 0);
    demands.on_child(start, heavy, 0, {.planned = 60});
    const Shares gateways(std::nullopt, demands, 0, bookings);
    EXPECT_EQ(gateways.of(light), 1);
    EXPECT_EQ(gateways.of(heavy), 4);
}

TEST_F(Shared, AChildThatCameFirstGivesWayToAHeavierOne) {
    demands.on_child(start, light, 0, {.planned = 4});
    std::vector<int> starts;
    for (int i = 0; i < 2; ++i) {
        const Stretch given = bookings.book(start, light, {.free = ~Ticks{0}}, 0, shares().of(light));
        ASSERT_GT(given.length, 0);
        starts.push_back(given.start);
        bookings.on_frame(start, {.frame = {.source = light}, .started_at = at(given.start)}, {});
    }
    demands.on_child(start, heavy, 0, {.planned = 12});
    shares().enforce(bookings, 0);
    EXPECT_EQ(
        std::ranges::count_if(
            starts,
            [&](int tick) {
                return bookings.on_frame(start, {.frame = {.source = light}, .started_at = at(tick)}, {})->recalled;
            }),
        1);
}

}  // namespace
}  // namespace punctual::mesh::old
