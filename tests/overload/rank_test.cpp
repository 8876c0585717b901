#include "punctual/mesh/forward/rank.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace punctual::mesh {
namespace {

FlowRank admitted(const FlowSpec& flow) { return rank_of(flow, tenure_of(flow), false); }

TEST(Rank, GoesByPriorityThenLoopThenBulkThenTenure) {
    for (std::uint16_t first = 0; first < 200; ++first) {
        auto next = [id = first]() mutable { return FlowId{id++}; };
        const std::vector<FlowRank> ranks{
            rank_of(Message{.kind = Kind::proof, .priority = 3}),
            admitted({.id = next(), .priority = 0, .loop = 1}),
            admitted({.id = next(), .priority = 0, .payload_bytes = 64}),
            admitted({.id = next(), .priority = 1, .payload_bytes = 64, .loop = 700}),
            admitted({.id = next(), .priority = 1}),
            admitted({.id = next(), .priority = 1, .payload_bytes = 64}),
            rank_of({.id = next(), .priority = 1}, Tenure::newcomer, false),
            admitted({.id = next(), .priority = 2, .loop = 1}),
            admitted({.id = next(), .priority = 200, .payload_bytes = 64}),
            rank_of({.id = next(), .priority = 0}, Tenure::heavy_newcomer, false),
            rank_of({.id = next(), .priority = 0}, Tenure::newcomer, true),
            rank_of({.id = next(), .priority = 0, .payload_bytes = 64}, Tenure::newcomer, true),
            rank_of({.id = next(), .priority = 3}, Tenure::newcomer, true),
        };
        EXPECT_EQ(std::ranges::adjacent_find(ranks, std::greater_equal{}), ranks.end()) << first;
        EXPECT_LE(ranks.back(), last_rank);
    }
}

TEST(Rank, IsSharedByALoop) {
    EXPECT_EQ(admitted({.id = FlowId{7}, .loop = 3}), admitted({.id = FlowId{8}, .payload_bytes = 20, .loop = 3}));
    EXPECT_NE(admitted({.id = FlowId{7}, .loop = 3}), admitted({.id = FlowId{7}, .loop = 4}));
}

}  // namespace
}  // namespace punctual::mesh
