#include "punctual/swarm/tight_stores.hpp"

#include <gtest/gtest.h>

#include "punctual/swarm/checked_run.hpp"

namespace punctual::swarm {
namespace {

class TightStores : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, TightStores, ::testing::Range(1, 4));

TEST_P(TightStores, BreakNoRule) {
    Failures failures = CheckedRun(draw_trial(first_seed_with_tight_stores + GetParam())).finish().failures;
    // test_seeds.py judges these by their rate.
    for (const char* late_return : {"not_readmitted", "stuck"}) failures.kinds.erase(late_return);
    EXPECT_TRUE(failures.kinds.empty()) << failures.text();
}

}  // namespace
}  // namespace punctual::swarm
