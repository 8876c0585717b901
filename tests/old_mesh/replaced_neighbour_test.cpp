#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/graph/topology.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Address repeater{11};
constexpr std::uint32_t first_epoch = 5;

/// A gateway that knows a repeater. The parameter is the epoch of the hardware that takes its place.
class ReplacedNeighbour : public testing::TestWithParam<std::uint32_t> {
protected:
    ReplacedNeighbour() { hear({.epoch = first_epoch, .uptime = 1h}, 900, FlowId{1}); }

    /// With an offer of `valve`, or else as a beacon.
    void hear(Hello hello, std::uint32_t counter, std::optional<FlowId> valve) {
        hello.channels = 1;
        Packet packet{.counter = counter, .advert = {.rank = rank_per_hop}, .hello = hello};
        if (valve) packet.offers.push_back({*valve, {.rank = rank_per_hop}});
        const Frame frame{.source = repeater, .destination = valve ? device_address : broadcast};
        topology.on_packet(start, {.frame = frame, .rssi_dbm = -60}, packet, {.built_at = start});
    }

    Random random{1};
    Topology topology{start, {.address = device_address}, 1, false, random, {}};
};

TEST_P(ReplacedNeighbour, HasItsOffersTaken) {
    hear({.epoch = GetParam(), .uptime = 7h}, 1, FlowId{2});
    EXPECT_NE(topology.downlinks().find(FlowId{2}), nullptr);
    EXPECT_EQ(topology.neighbours().find(repeater)->lifetime.began, start - 7h);
}

TEST_P(ReplacedNeighbour, IsNotBelievedForABeaconThatMayBeOld) {
    hear({.epoch = GetParam(), .uptime = 7h}, 1, std::nullopt);
    EXPECT_EQ(topology.neighbours().find(repeater)->lifetime.began, start - 1h);
}

INSTANTIATE_TEST_SUITE_P(InAnEarlierEpochOrTheSame, ReplacedNeighbour, testing::Values(1, first_epoch));

}  // namespace
}  // namespace punctual::mesh::old
