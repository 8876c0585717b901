#include "punctual/mesh/old/routers/backbone/upward.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

/// A node whose parent is cheap and slow, and which has another neighbour that is far dearer and quick.
class Upward : public testing::Test {
protected:
    static Neighbour neighbour(double mean_ms, double price) {
        return {.advert = {.state = {MeanCode::encode(mean_ms), PriceCode::encode(price)}},
                .link = LinkEstimate(start, 30),
                .prospect = {.deviation_ms = 2},
                .prospected_at = start};
    }
    const Neighbour* chosen_with(Duration left) {
        const Way* way =
            router->choose(outlook, {.from = broadcast, .message = {.q_class = 1, .expires = start + left}});
        return way != nullptr ? way->next : nullptr;
    }

    std::unique_ptr<Router> router = make_router("backbone", {});
    Neighbour slow = neighbour(50, 20);
    Neighbour quick = neighbour(20, 200);
    std::array<Way, 2> ways{{{.next = &slow, .advert = slow.advert}, {.next = &quick, .advert = quick.advert}}};
    Outlook outlook{.now = start, .ways = ways, .place = {.parent = &slow, .price = 300, .cycle = 32ms}};
};

TEST_F(Upward, AMessageGoesTheCheapestWayWhoseBoundFitsHoweverCheapAnotherIs) {
    EXPECT_EQ(chosen_with(100ms), &slow);
    EXPECT_EQ(chosen_with(50ms), &quick);
}

TEST_F(Upward, ANeighbourThatIsDearerThanTheNodeItselfIsNotTakenOnItsBoundAlone) {
    outlook.place.price = 30;
    EXPECT_EQ(chosen_with(55ms), &slow);
}

TEST_F(Upward, ADearerNeighbourIsTakenIfOnlyItsBoundFits) {
    outlook.place.price = 30;
    EXPECT_EQ(chosen_with(50ms), &quick);
}

TEST_F(Upward, AQuietRelaysBoundLeavesOutTheWaitsForAppointmentsAndNothingElse) {
    const auto bound_of = [](double mean_ms, float utilisation) {
        Neighbour relay = neighbour(mean_ms, 20);
        relay.advert.hops = 3;
        relay.prospect.utilisation = utilisation;
        return upward::bound_from({.next = &relay, .advert = relay.advert});
    };
    EXPECT_LT(bound_of(45, 0.1F), 25ms);
    EXPECT_GT(bound_of(45, 0.5F), 45ms);
    EXPECT_GT(bound_of(100, 0.1F), 65ms);
}

TEST_F(Upward, AMessageWithNoChanceByAnyWayIsGivenUp) { EXPECT_EQ(chosen_with(8ms), nullptr); }

TEST_F(Upward, ASlowFlowFitsByContendingIfItsParentsAppointmentsAreLittleUsed) {
    const FlowSpec flow{.period = 3s, .deadline = 30ms, .q = 0.95};
    outlook.place.wait = wait_for_departure(1, outlook.place.cycle);
    outlook.place.delay = {20, 25};
    slow.prospect.utilisation = 0.9F;
    const Duration by_contention = upward::forecast(outlook, flow).bound.value();
    slow.prospect.busy = ~Ticks{0} >> 8;
    EXPECT_GT(upward::forecast(outlook, flow).bound.value(), by_contention + 10ms);
}

}  // namespace
}  // namespace punctual::mesh::old
