#include "punctual/mesh/join/neighbour_table.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

TEST(NeighbourTable, AFullTableTakesItsRankOnlyFromANewcomerThatItHasHeardSeveralTimes) {
    const Hardware hardware;
    NeighbourTable table(hardware, false);
    const auto hear = [&](std::size_t from, int hops) {
        table.on_beacon({.frame = {.source = static_cast<Address>(from)}, .rssi_dbm = -70},
                        {.rank = static_cast<Rank>(hops * perfect_hop)}, true, false);
    };
    for (std::size_t near = 0; near < hardware.neighbours; ++near) hear(near, 6);
    hear(100, 2);
    EXPECT_EQ(table.rank(), 7 * perfect_hop);
    hear(100, 2);
    hear(100, 2);
    EXPECT_EQ(table.rank(), 3 * perfect_hop);
}

}  // namespace
}  // namespace punctual::mesh
