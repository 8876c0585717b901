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

TEST(NeighbourTable, ReportsAShortCutThatWasHeardOnceInALongSurveyAsWeak) {
    const Hardware hardware;
    NeighbourTable table(hardware, false);
    for (int round = 0; round < 20; ++round)
        table.on_beacon({.frame = {.source = Address{1}}, .rssi_dbm = -80}, {.rank = 5 * perfect_hop}, true, false);
    table.on_beacon({.frame = {.source = Address{2}}, .rssi_dbm = -80}, {.rank = perfect_hop}, true, false);
    ByChannel<float> noise_dbm;
    noise_dbm.values.fill(-98);
    const std::vector<HeardLink> links = table.links(noise_dbm, true, 8s);
    ASSERT_EQ(links.size(), 2);
    for (const HeardLink& link : links)
        EXPECT_EQ(link.signal_dbm[11] > hardware.sensitivity_dbm, link.from == Address{1});
}

}  // namespace
}  // namespace punctual::mesh
