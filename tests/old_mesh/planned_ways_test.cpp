// What a node tells its neighbours of its way out, should its gateway die.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/graph/topology.hpp"

namespace punctual::mesh::old {
namespace {

constexpr GatewayName own_gateway = 0x101;
constexpr GatewayName other_gateway = 0x201;
constexpr Address parent{10};
constexpr Address neck{11};
constexpr Address sibling{12};
constexpr Address further{13};

/// A node with solid links to its parent and two others of its cell, one of which has a way out.
class PlannedWay : public testing::Test {
protected:
    PlannedWay() {
        while (const auto channel = topology.to_survey()) topology.on_energy(now, *channel, -100);
    }

    void hear(Address from, Rank rank, WayOut way_out) {
        const Packet packet{
            .counter = ++counter,
            .advert = {.rank = rank, .pulse = {own_gateway, static_cast<std::uint8_t>((now - start) / 1s)}},
            .solicits = from == sibling,
            .hello = Hello{.channels = 1, .uptime = now - start, .way_out = way_out}};
        const Frame frame{.source = from, .destination = device_address};
        topology.on_packet(now, {.frame = frame, .rssi_dbm = -60}, packet, {.built_at = now});
    }

    void run_for(Duration time, bool crowded = false) {
        for (const Instant until = now + time; now < until; now += 10ms) {
            if ((now - start) % 1s == 0s) {
                hear(parent, rank_per_hop, {});
                hear(neck, 3 * rank_per_hop, necks_way);
                hear(sibling, 3 * rank_per_hop, siblings_way);
                topology.on_second(now, crowded);
            }
            Packet packet;
            if (topology.take_chore(now, {.began = start}, packet) && packet.hello) told = packet.hello->way_out;
        }
    }

    Instant now = start;
    std::uint32_t counter = 0;
    Random random{1};
    Topology topology{start, {.address = device_address}, 0, true, random, {}};
    WayOut necks_way{other_gateway, 20, Address{99}};
    WayOut siblings_way;
    WayOut told;
};

TEST_F(PlannedWay, IsToldAndWithdrawn) {
    run_for(60s);
    EXPECT_EQ(told.via, neck);
    necks_way = {};
    run_for(5s);
    EXPECT_EQ(told.rank, no_rank);
}

// journal/ways-out.md
TEST_F(PlannedWay, KnownIssueIsNeverMadeInACrowdedMesh) {
    run_for(60s, true);
    ASSERT_NE(topology.rank(), no_rank);
    EXPECT_NONFATAL_FAILURE(EXPECT_NE(told.rank, no_rank), "told.rank");
}

/// The sibling's way out goes by a third node, whose own goes by this one.
class LoopOfThree : public PlannedWay {
protected:
    /// Whether it tells of a way over 15 s after the only one was lost, if news takes so many seconds to come round.
    bool misleads_after(std::size_t seconds) {
        on_its_way.resize(seconds);
        EXPECT_TRUE(tells_a_way(60));
        necks_way = {};
        tells_a_way(15);
        return tells_a_way(15);
    }

    bool tells_a_way(int seconds) {
        bool tells = false;
        for (int i = 0; i < seconds; ++i) {
            run_for(1s);
            tells = tells || told.rank != no_rank;
            const WayOut round{other_gateway, static_cast<Rank>(told.rank + 2 * rank_per_hop), further};
            on_its_way.push_back(told.rank == no_rank ? WayOut{} : round);
            siblings_way = on_its_way.front();
            on_its_way.pop_front();
        }
        return tells;
    }

    std::deque<WayOut> on_its_way;
};

TEST_F(LoopOfThree, ForgetsALostWayIfNewsIsQuick) { EXPECT_FALSE(misleads_after(1)); }

// journal/bug-herd-way-out-unknown.md
TEST_F(LoopOfThree, KnownIssueKeepsALostWayGoingRoundIfWeakLinksHoldNewsUp) {
    const bool misleads = misleads_after(6);
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(misleads), "misleads");
}

}  // namespace
}  // namespace punctual::mesh::old
