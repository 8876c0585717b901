#include <gtest/gtest.h>

#include "join/rig/rig.hpp"

namespace punctual::mesh {
namespace {

/// Channels 11 to 16 are jammed during the survey.
class PassingNoise : public testing::Test {
protected:
    PassingNoise() {
        rig.air.schedule({.lasts = 5s, .what = event::Interference{{0, 0}, 0, {11, 12, 13, 14, 15, 16}, 1s}});
    }

    [[nodiscard]] int nodes_that_hear_noise_on(Channel channel) const {
        int count = 0;
        for (std::size_t node = 0; node < rig.size(); ++node)
            count += rig.nodes[node]->joining.survey(rig.local(node)).front().noise_dbm[channel] > -90 ? 1 : 0;
        return count;
    }

    Rig rig{plant_of({{5, 0}}, {{0, 5}, {5, 5}, {-5, 5}, {-5, 0}, {-5, -5}, {0, -5}, {5, -5}})};
};

TEST_F(PassingNoise, IsForgottenWithinHalfAMinute) {
    rig.settle();
    ASSERT_EQ(nodes_that_hear_noise_on(11), rig.size());
    rig.run_for(30s);
    EXPECT_EQ(nodes_that_hear_noise_on(11), 0);
}

TEST_F(PassingNoise, IsForgottenOnAChannelWhereFramesTakeATenthOfTheTime) {
    rig.air.schedule({.what = event::Interference{{0, 0}, 0, {11}, 2ms, 18ms}});
    rig.settle();
    rig.run_for(30s);
    EXPECT_LE(nodes_that_hear_noise_on(11), 2);
}

}  // namespace
}  // namespace punctual::mesh
