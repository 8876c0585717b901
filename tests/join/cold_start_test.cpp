#include <gtest/gtest.h>

#include "join/rig/rig.hpp"

namespace punctual::mesh {
namespace {

TEST(ColdStart, ATinyPlantIsSurveyedWithinTwoSeconds) {
    Rig rig(chain(8, 2));
    EXPECT_LT(rig.run_until([&] { return rig.all_surveyed(); }, 5s), 2s);
    EXPECT_TRUE(rig.shares_one_time());
    const std::vector<std::size_t> tree = rig.tree();
    for (std::size_t device = 2; device < rig.size(); ++device) EXPECT_NE(tree[device], device);
    EXPECT_LT(rig.widest_clock_gap(tree), 50us);
}

}  // namespace
}  // namespace punctual::mesh
