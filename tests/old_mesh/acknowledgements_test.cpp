#include "punctual/mesh/old/link/acknowledgements.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

struct BusyGateway : testing::Test {
    /// The share of its acknowledgements that say nothing.
    double bare_at(std::uint8_t level, Duration time) {
        int bare = 0;
        for (const Instant end = now + time; now < end; now += step) {
            acknowledgements.on_frame(true);
            acknowledgements.update(now, {.rank = 0, .state = {0, 0, level}}, 0, random);
            bare += acknowledgements.bare() ? 1 : 0;
        }
        return bare / static_cast<double>(time / step);
    }

    static constexpr Duration step = 25ms;
    Instant now = start;
    Random random{1};
    Acknowledgements acknowledgements{start, true};
};

TEST_F(BusyGateway, TellsAFallOfItsLevelUntilEveryShedFlowHasReported) {
    bare_at(200, 5s);
    EXPECT_GT(bare_at(180, 5s), 0.8);
    EXPECT_EQ(bare_at(20, 5500ms), 0);
    bare_at(20, 1s);
    EXPECT_GT(bare_at(20, 5s), 0.8);
    EXPECT_EQ(bare_at(0, 5500ms), 0);
}

}  // namespace
}  // namespace punctual::mesh::old
