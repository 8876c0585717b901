#include "punctual/mesh/access/channel_search.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

TEST(ChannelSearch, AFailedChangeIsTriedAgainOnTheOldChannelAndThenOnBothInTurn) {
    ChannelSearch search;
    search.on_try(0, {0, 0}, true);
    Cycle cycle = 0;
    for (const int channel : {0, 0, 1, 0, 1}) {
        const ChannelSearch::Choice choice = search.choose(++cycle, 4, 1);
        EXPECT_EQ(choice.channel, channel) << cycle;
        search.on_try(cycle, choice, false);
    }
}

}  // namespace
}  // namespace punctual::mesh
