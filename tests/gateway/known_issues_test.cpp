// Open bugs of the gateways. The last check of each test is expected to fail.

#include "gateway/lost_disks.hpp"
#include "support/known_issue.hpp"

namespace punctual::testing {
namespace {

/// What a gateway tells its clients in a plant of four, of which only so many have ever run.
wire::Pulse pulse_of_new_plant(std::size_t started) {
    Cluster cluster(4);
    for (std::size_t gateway = 0; gateway < 4; ++gateway) cluster.power_off(gateway);
    cluster.run_for(1s);
    cluster.restart_client();
    cluster.seen_earlier = {};
    for (std::size_t gateway = 0; gateway < started; ++gateway) {
        cluster[gateway].disk = {};
        cluster[gateway].life = cluster[gateway].boots = 0;
        cluster.start(gateway);
    }
    cluster.run_for(75s);
    return cluster.pulses.at(0);
}

TEST(Serving, KnownIssueANewPlantWithHalfItsGatewaysIsNeverReady) {
    ASSERT_TRUE(pulse_of_new_plant(3).ready);
    const wire::Pulse pulse = pulse_of_new_plant(2);
    ASSERT_THAT(pulse.trouble, ::testing::AnyOf("", ::testing::HasSubstr("hears too few gateways")));
    expect_known_issue(pulse.ready, {.right = true, .at_worst = false});
}

}  // namespace
}  // namespace punctual::testing
