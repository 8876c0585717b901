#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/routers/router.hpp"

namespace punctual::mesh::old {
namespace {

/// A node whose parent has three hops to go, is over 30% used, and tells a mean delay of 130 ms.
class LockedOut : public testing::Test {
protected:
    static Neighbour relay(double mean_ms, double price, float utilisation) {
        return {.advert = {.hops = 3, .state = {MeanCode::encode(mean_ms), PriceCode::encode(price)}},
                .link = LinkEstimate(start, 30),
                .prospect = {.utilisation = utilisation, .deviation_ms = 2},
                .prospected_at = start};
    }
    /// Whether the parent may be given a reading that arrives now. The next comes after `pace`.
    bool passes(Duration left, Duration pace = 1s, FlowId flow = FlowId{1}) {
        const Message reading{.flow = flow, .expires = now + left};
        router->on_arrival(now, reading, true);
        router->hold_until({.now = now, .ways = ways, .place = place});
        const bool fits = router->fits(now, ways.front(), reading);
        now += pace;
        return fits;
    }
    int dropped_of(int readings, Duration left, Duration pace = 1s) {
        int dropped = 0;
        for (int i = 0; i < readings; ++i) dropped += passes(left, pace) ? 0 : 1;
        return dropped;
    }

    std::unique_ptr<Router> router = make_router("backbone", {});
    Instant now = start;
    Neighbour parent = relay(130, 20, 0.32F);
    std::vector<Way> ways{{.next = &parent, .advert = parent.advert}};
    BackbonePlace place{.parent = &parent, .price = 30, .cycle = 32ms};
};

TEST_F(LockedOut, ASlowFlowLosesTwoReadingsAndThenGoesByHops) {
    EXPECT_EQ(dropped_of(100, 100ms, 5s), 2);
    EXPECT_FALSE(passes(100ms, 1s, FlowId{2}));
}

TEST_F(LockedOut, AFastFlowLosesTwoSeconds) { EXPECT_EQ(dropped_of(100, 100ms, 100ms), 20); }

TEST_F(LockedOut, AReadingMustStillHaveTimeForTheHops) { EXPECT_EQ(dropped_of(10, 15ms), 10); }

TEST_F(LockedOut, AGatewaysBoundAlwaysCounts) {
    parent.advert.hops = 0;
    EXPECT_EQ(dropped_of(10, 100ms), 10);
}

TEST_F(LockedOut, OneReadingThatFitsEndsARunThatIsNotYetLongEnough) {
    for (int i = 0; i < 5; ++i) {
        EXPECT_EQ(dropped_of(2, 100ms), 2);
        EXPECT_TRUE(passes(200ms));
    }
}

TEST_F(LockedOut, ItEndsAfterAMinuteOfReadingsThatFit) {
    dropped_of(3, 100ms);
    dropped_of(55, 200ms);
    EXPECT_TRUE(passes(100ms));
    dropped_of(65, 200ms);
    EXPECT_FALSE(passes(100ms));
}

TEST_F(LockedOut, ItIsNotHiddenByAQuietDescendantWhoseBoundFits) {
    Neighbour child = relay(40, 60, 0);
    ways.push_back({.next = &child, .advert = child.advert});
    EXPECT_EQ(dropped_of(10, 100ms), 2);
}

TEST_F(LockedOut, ANearerNeighbourWhoseBoundFitsPreventsIt) {
    Neighbour other = relay(40, 20, 0);
    ways.push_back({.next = &other, .advert = other.advert});
    EXPECT_EQ(dropped_of(10, 100ms), 10);
}

TEST_F(LockedOut, TheNodesOwnHopCounts) {
    place.delay.mean = 50;
    dropped_of(3, 150ms);
    EXPECT_TRUE(passes(100ms));
}

}  // namespace
}  // namespace punctual::mesh::old
