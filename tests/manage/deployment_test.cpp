#include "punctual/mesh/manage/deployment.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

Layout with_a_notice(Layout layout, PlanVersion version) {
    layout.version = version;
    layout.restate(0);
    return layout;
}

Deployment merged(const std::vector<Layout>& layouts) {
    Deployment deployment;
    for (const Layout& layout : layouts) deployment.merge({layout});
    return deployment;
}

TEST(Deployment, ALayoutThatDevicesFollowOutlastsALaterOneOfAGatewayThatWasCutOff) {
    const Layout common = with_a_notice({}, 1);
    Layout only_issued = common;
    only_issued.version = 3;
    for (const Deployment& deployment :
         {merged({with_a_notice(common, 2), only_issued}), merged({only_issued, with_a_notice(common, 2)})}) {
        EXPECT_EQ(deployment.layout().version, 2);
        EXPECT_FALSE(deployment.is_disputed());
    }
}

TEST(Deployment, NoticesOnBothSidesOfASplitAreDisputedUntilTheNext) {
    const Layout one = with_a_notice(with_a_notice({}, 1), 2);
    const Layout other = with_a_notice(with_a_notice({}, 1), 3);
    EXPECT_TRUE(merged({one, other, other}).is_disputed());
    EXPECT_TRUE(merged({other, one, other}).is_disputed());
    EXPECT_FALSE(merged({other, one, with_a_notice(other, 4)}).is_disputed());
}

TEST(Deployment, AHopKeyThatTheOtherSideOfADisputeLackedIsContestedUntilItIsReplaced) {
    const auto with_key = [](Layout layout, std::uint8_t key) {
        layout.hop_key.key.fill(key);
        return layout;
    };
    const Layout one = with_a_notice(with_a_notice({}, 1), 2);
    const Layout other = with_a_notice(with_a_notice({}, 1), 3);
    const Layout rival = with_key(other, 1);
    EXPECT_FALSE(merged({one, other}).has_contested_key());
    EXPECT_FALSE(merged({one, with_key(with_a_notice(one, 3), 1)}).has_contested_key());
    EXPECT_TRUE(merged({one, rival}).has_contested_key());
    EXPECT_TRUE(merged({rival, one, with_a_notice(rival, 4)}).has_contested_key());
    EXPECT_FALSE(merged({rival, one, with_key(with_a_notice(rival, 4), 2)}).has_contested_key());
}

}  // namespace
}  // namespace punctual::mesh
