// The upgrade from 0.1.0, whose stores name no plant.
#include "punctual/migration/kinship.hpp"

#include <gmock/gmock.h>

#include "gateway/lost_disks.hpp"

namespace punctual::testing {
namespace {

void run_as_first_release(Cluster& cluster, FlowId flow) {
    cluster.run_with_readings(1s, 10ms, flow);
    cluster.run_for(1s);
    for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway) {
        cluster.stop(gateway);
        make_released(cluster[gateway].disk);
    }
    cluster.known_lives.clear();
}

/// The last first, since this client does not dial again if a gateway doubts its store for a moment.
void start_all(Cluster& cluster) {
    for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway) {
        cluster.start(cluster.client() - 1 - gateway);
        cluster.run_for(10ms);
    }
    cluster.run_for(5s);
}

class FirstStores : public ::testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Gateways, FirstStores, ::testing::Values(3, 7));

TEST_P(FirstStores, OfOnePlantWorkTogether) {
    Cluster cluster(GetParam());
    run_as_first_release(cluster, sensor);
    start_all(cluster);
    for (std::size_t gateway = 0; gateway < GetParam(); ++gateway) EXPECT_EQ(cluster[gateway].counters().trouble, "");
    EXPECT_TRUE(called_whole(cluster));
}

TEST_P(FirstStores, TakeNoRowOfAnotherPlantsUnlessTheOperatorVouchesForIt) {
    Cluster bench(GetParam());
    // Every cluster draws the same lives at first.
    for (std::size_t gateway = 0; gateway < GetParam(); ++gateway) back_up(bench, gateway);
    run_as_first_release(bench, other_sensor);
    Cluster cluster(GetParam());
    run_as_first_release(cluster, sensor);
    cluster[0].disk = bench[0].disk;
    start_all(cluster);
    back_up(cluster, 0);
    EXPECT_THAT(cluster[0].counters().trouble, ::testing::HasSubstr("its own may be another plant's"));
    for (std::size_t gateway = 1; gateway < GetParam(); ++gateway)
        EXPECT_EQ(cluster.history(gateway, other_sensor).rows.size(), 0);
    cluster.send(0, wire::Hello{2, "historian", true});
    cluster.run_for(200ms);
    EXPECT_THAT(cluster.pulses[0].trouble, ::testing::HasSubstr("another plant's"));

    cluster.stop(0);
    cluster[0].disk.apply({.notes = Kinship::vouching_notes()});
    cluster.start(0);
    cluster.run_for(5s);
    EXPECT_FALSE(cluster.history(1, other_sensor).rows.empty());
}

}  // namespace
}  // namespace punctual::testing
