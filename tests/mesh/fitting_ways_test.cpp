#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/routers/path.hpp"
#include "punctual/mesh/routers/router.hpp"

namespace punctual::mesh {
namespace {

/// A node whose one way is through a relay that has five hops to go, and takes 60 ms for them on average.
class SlowRelay : public testing::TestWithParam<std::string> {
protected:
    SlowRelay() { relay.advert = {.rank = 5 * rank_per_hop, .hops = 5, .state = {MeanCode::encode(60)}}; }

    bool is_given(Kind kind, Duration left) {
        const Queued item{.arrived = start, .message = {.kind = kind, .q_class = 2, .expires = start + left}};
        const bool down = item.message.goes_down();
        Way way{.next = &relay, .advert = relay.advert};
        if (down) way.advert.state = encode(60, 60);
        const Outlook outlook{.now = start, .direction = down ? Direction::down : Direction::up, .ways = {&way, 1}};
        return router->choose(outlook, item) != nullptr;
    }

    Neighbour relay{.address = Address{7}, .link = {start, 20}};
    std::unique_ptr<Router> router = make_router(GetParam(), {});
};

TEST_P(SlowRelay, KnownIssueIsGivenAReadingThatItsBoundDoesNotFit) {
    EXPECT_TRUE(is_given(Kind::reading, 250ms));
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_given(Kind::reading, 50ms)), "is_given");
}

TEST_P(SlowRelay, KnownIssueIsGivenACommandThatItsBoundDoesNotFit) {
    EXPECT_TRUE(is_given(Kind::command, 250ms));
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_given(Kind::command, 20ms)), "is_given");
}

INSTANTIATE_TEST_SUITE_P(ByDefault, SlowRelay, testing::Values("backbone", "contention"));

}  // namespace
}  // namespace punctual::mesh
