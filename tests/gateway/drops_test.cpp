#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

TEST(Drops, AReadingThatIsStoredWhileNoClientListensIsNone) {
    Cluster cluster(3);
    cluster.client_stopped = true;
    cluster.run_for(2s);
    const Serial serial = cluster.hear(0);
    cluster.run_for(100ms);
    EXPECT_TRUE(cluster.handovers.empty());
    EXPECT_TRUE(cluster.on_disk(0).contains(serial));
    EXPECT_THAT(cluster[0].drops, ::testing::IsEmpty());
}

}  // namespace
}  // namespace punctual::testing
