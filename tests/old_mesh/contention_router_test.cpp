#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/routers/contention/funnel.hpp"
#include "punctual/mesh/old/routers/router.hpp"

namespace punctual::mesh::old {
namespace {

/// A node with two relays, on equally good links.
class ContentionRouting : public testing::Test {
protected:
    void tell(std::size_t relay, const funnel::Path& path) { ways.at(relay).advert.state = funnel::encode(path); }

    /// Where the first of so many readings goes.
    const Way* choose(std::size_t readings, Duration left = 120ms) {
        const Queued item{.arrived = start, .message = {.kind = Kind::reading, .expires = start + left}};
        const std::vector queue(readings, item);
        return router->choose({.now = start, .ways = ways, .queue = queue}, item);
    }

    funnel::Path advertised(bool is_valve) {
        return funnel::path_beyond(
            {.advert = {.state = router->summarise({.now = start, .ways = ways, .is_valve = is_valve})}});
    }

    std::array<Neighbour, 2> relays{
        {{.address = Address{7}, .link = {start, 20}}, {.address = Address{8}, .link = {start, 20}}}};
    std::array<Way, 2> ways{{{.next = &relays.front(), .advert = {.rank = 2 * rank_per_hop, .hops = 2}},
                             {.next = &relays.back(), .advert = {.rank = 2 * rank_per_hop, .hops = 2}}}};
    const Way* first = &ways.front();
    const Way* second = &ways.back();
    std::unique_ptr<Router> router = make_router("contention", {});
};

TEST_F(ContentionRouting, GivesASmallFrameToABusyRelayAndAFullOrHurriedOneToTheQuickest) {
    tell(0, {.mean_ms = 8, .extra_tries = 2});
    tell(1, {.mean_ms = 12, .extra_tries = 0.2});
    EXPECT_EQ(choose(1), second);
    EXPECT_EQ(choose(8), first);
    EXPECT_EQ(choose(1, 30ms), first);
}

TEST_F(ContentionRouting, AvoidsAPathThatWastesItsTime) {
    tell(0, {.mean_ms = 8, .extra_tries = 1, .waste = 0.6});
    tell(1, {.mean_ms = 9, .extra_tries = 1});
    EXPECT_EQ(choose(4), second);
}

TEST_F(ContentionRouting, GivesUpAReadingOnlyIfNoWayIsQuickEnough) {
    tell(0, {.mean_ms = 60});
    tell(1, {.mean_ms = 60});
    EXPECT_EQ(choose(1, 25ms), nullptr);
    tell(1, {.mean_ms = 15});
    EXPECT_EQ(choose(1, 25ms), nullptr);
    tell(1, {.mean_ms = 8});
    EXPECT_EQ(choose(1, 25ms), second);
}

TEST_F(ContentionRouting, AValvePutsReadingsOff) {
    EXPECT_GT(advertised(true).extra_tries, advertised(false).extra_tries + 2);
}

TEST_F(ContentionRouting, TakesALevelFromTheWayInUseOnceTheBestHasLongSaidNothing) {
    const auto level = [&] { return router->summarise({.now = start, .ways = ways})[2]; };
    relays[0].advert.state[2] = 200;
    relays[1].advert.state[2] = 40;
    relays[1].heard_at = start;
    relays[0].heard_at = start - 1s;
    EXPECT_EQ(level(), 200);
    relays[0].heard_at = start - 3s;
    EXPECT_EQ(level(), 40);
}

TEST_F(ContentionRouting, TellsOfItsFailedTries) {
    EXPECT_EQ(advertised(false).waste, 0);
    router->on_wasted(start, 50ms);
    EXPECT_NEAR(advertised(false).waste, 0.2, 0.04);
}

}  // namespace
}  // namespace punctual::mesh::old
