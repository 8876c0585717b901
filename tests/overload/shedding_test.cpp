#include "punctual/mesh/forward/shedding.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <set>

namespace punctual::mesh {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

/// A hop with room for a hundred messages in each review, and sources of the ranks 1 to 60 that hear of its level late.
class Hop : public testing::Test {
protected:
    /// Each source offers so many messages in a review. Returns the levels that there were.
    std::set<FlowRank> run(Duration time, int messages, int room = 100) {
        std::set<FlowRank> levels;
        for (; time > 0us; time -= review) {
            int left = room;
            for (FlowRank rank = 1; rank <= std::min<FlowRank>(60, told_.front()); ++rank) {
                for (int count = 0; count < messages; ++count) {
                    shedding.on_offered(rank, bits);
                    left-- > 0 ? shedding.on_carried(bits) : shedding.on_lost(rank, double{bits});
                }
            }
            shedding.review(review, room * double{bits} / to_seconds(review), shedding.level());
            told_.pop_front();
            told_.push_back(*levels.insert(shedding.level()).first);
        }
        return levels;
    }

    Shedding shedding;

private:
    static constexpr Duration review = 132ms;
    static constexpr std::size_t bits = 80;

    std::deque<FlowRank> told_ = std::deque<FlowRank>(12, last_rank);
};

TEST_F(Hop, ShedsAFloodWithinHalfASecondAndThenStaysNearItsCapacity) {
    run(5s, 1);
    run(500ms, 5);
    EXPECT_LT(shedding.level(), 40);
    run(10s, 5);
    EXPECT_THAT(run(120s, 5), ElementsAre(AllOf(Ge(17), Le(20))));
}

TEST_F(Hop, ShedsNothingForAMomentsFade) {
    run(5s, 1, 70);
    EXPECT_THAT(run(250ms, 1, 20), ElementsAre(last_rank));
    EXPECT_TRUE(shedding.is_in_excess(60));
    EXPECT_FALSE(shedding.is_in_excess(20));
}

TEST_F(Hop, StaysNearItsMeanCapacityIfThatSwings) {
    run(10s, 5);
    for (int swings = 0; swings < 20; ++swings) {
        run(500ms, 5, 115);
        run(500ms, 5, 85);
    }
    EXPECT_GE(shedding.level(), 17);
}

TEST_F(Hop, ShedsNothingWhileItLosesNothing) { EXPECT_THAT(run(20s, 1, 60), ElementsAre(last_rank)); }

TEST(Shedding, KeepsOneFlowThatFillsItsHop) {
    Shedding shedding;
    for (int reviews = 0; reviews < 50; ++reviews) {
        shedding.on_offered(1, 980);
        shedding.review(100ms, 10'000, last_rank);
    }
    EXPECT_FALSE(shedding.is_in_excess(1));
}

TEST_F(Hop, KeepsMoreRoomWhileWhatFitsIsLate) {
    run(5s, 1, 75);
    EXPECT_FALSE(shedding.is_in_excess(60));
    for (int reviews = 0; reviews < 40; ++reviews) {
        shedding.on_lost(1, 600);
        run(1ms, 1, 75);
    }
    EXPECT_TRUE(shedding.is_in_excess(50));
    run(30s, 1, 75);
    EXPECT_FALSE(shedding.is_in_excess(60));
}

TEST_F(Hop, BelievesAFloodAtItsFirstReview) {
    run(5s, 1);
    run(1ms, 5);
    EXPECT_TRUE(shedding.is_in_excess(30));
}

TEST_F(Hop, TakesBackOnlyWhatItHasRoomFor) {
    run(10s, 5);
    EXPECT_THAT(run(30s, 5, 200), Each(Le(40)));
    EXPECT_GE(shedding.level(), 33);
}

TEST_F(Hop, TakesAllBackSoonAfterTheAlarm) {
    run(10s, 10, 200);
    run(15s, 1, 200);
    EXPECT_EQ(shedding.level(), last_rank);
}

}  // namespace
}  // namespace punctual::mesh
