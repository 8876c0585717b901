#include "punctual/mesh/old/backbone/parent_choice.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/backbone/place.hpp"

namespace punctual::mesh::old {
namespace {

/// A node with a load of two readings a cycle, and two neighbours of one rank over like links.
class Choice : public testing::Test {
protected:
    Choice() {
        for (const Address address : {Address{10}, Address{11}}) {
            const Packet packet{
                .counter = 1, .advert = {.rank = rank_per_hop}, .hello = Hello{.channels = 1, .epoch = 1}};
            topology.neighbours().greet(now, address, packet, now, 30, Need::none);
        }
        parent = topology.neighbours().find(Address{10});
        rival = topology.neighbours().find(Address{11});
        offers(*parent, 100);
        offers(*rival, 100);
    }

    void offers(Neighbour& neighbour, float price, float utilisation = 0.2F) {
        neighbour.advert = {.rank = rank_per_hop, .hops = 1, .state = {0, PriceCode::encode(price)}};
        neighbour.prospect = {.heavy_price = price, .utilisation = utilisation};
        neighbour.heard_at = neighbour.prospected_at = now;
        topology.uplinks().refresh(now);
    }
    [[nodiscard]] ParentChoice::Case asked() const { return {.parent = parent, .load = 2, .ticks = 8}; }
    ParentChoice::Verdict review() {
        if (parent != nullptr) choice.price(now, asked());
        return choice.review(now, asked());
    }

    Instant now = start;
    Random random{1};
    Topology topology{now, {.address = device_address, .router = "unplanned"}, 0, true, random, {}};
    Demands demands{32ms, 8};
    ParentChoice choice{now, topology, demands, random};
    Neighbour* parent = nullptr;
    Neighbour* rival = nullptr;
};

TEST_F(Choice, ANodeWithNoParentTakesTheCheapestWithoutAsking) {
    offers(*rival, 70);
    parent = nullptr;
    now += 10s;
    EXPECT_EQ(review().move_to, rival);
}

TEST_F(Choice, ANodeMovesOnlyForAPlainGain) {
    offers(*rival, 92);
    EXPECT_EQ(review().move_to, nullptr);
    offers(*rival, 30);
    EXPECT_EQ(review().move_to, rival);
}

TEST_F(Choice, ANodeWhoseReadingsHaveLessThanACyclePaysForAQuickerParent) {
    offers(*parent, 20);
    offers(*rival, 35);
    parent->advert.state[0] = MeanCode::encode(12);
    rival->advert.state[0] = MeanCode::encode(4);
    demands.on_own_flow(now, {.period = 1s, .min_period = 1s, .deadline = 120ms}, 1s);
    EXPECT_EQ(review().move_to, nullptr);
    demands.on_own_flow(now, {.period = 1s, .min_period = 1s, .deadline = 30ms}, 1s);
    EXPECT_EQ(review().move_to, rival);
}

TEST_F(Choice, ANodeLeavesAFullParentForAnIdleOneOfTheSamePrice) {
    offers(*parent, 20, 1.2F);
    offers(*rival, 20, 0);
    EXPECT_EQ(review().move_to, rival);
}

TEST_F(Choice, AnOldPriceIsAskedForAgainAndOnlyAFewTimes) {
    offers(*rival, 30);
    now += 5s;
    int questions = 0;
    for (ParentChoice::Verdict verdict; questions < 100 && (verdict = review()).ask != nullptr; ++questions) {
        EXPECT_EQ(verdict.ask, rival);
        EXPECT_EQ(verdict.move_to, nullptr);
    }
    EXPECT_GE(questions, 1);
    EXPECT_LE(questions, 5);
    offers(*rival, 30);
    EXPECT_EQ(review().move_to, rival);
}

TEST_F(Choice, AHurriedNodeTakesARivalThatHasAnsweredIfABetterOneDoesNot) {
    const Packet packet{.counter = 1, .advert = {.rank = rank_per_hop}, .hello = Hello{.channels = 1, .epoch = 1}};
    topology.neighbours().greet(now, Address{12}, packet, now, 30, Need::none);
    parent = topology.neighbours().find(Address{10});
    rival = topology.neighbours().find(Address{11});
    offers(*topology.neighbours().find(Address{12}), 10);
    now += 5s;
    offers(*rival, 30);
    demands.on_own_flow(now, {.period = 1s, .min_period = 1s, .deadline = 30ms}, 1s);
    ParentChoice::Verdict verdict = review();
    for (int questions = 0; questions < 100 && verdict.ask != nullptr; ++questions) verdict = review();
    EXPECT_EQ(verdict.move_to, rival);
}

TEST_F(Choice, ANeighbourThatMayBeADescendantIsNeverTaken) {
    demands.on_child(now, rival->address, 0, {1, 0});
    offers(*rival, 1);
    EXPECT_EQ(review().move_to, nullptr);

    // A grandchild's price is above the one that this node had before its parent's rose.
    demands.on_child(now, rival->address, 0, {});
    demands.on_child(now, Address{12}, 0, {1, 0});
    offers(*rival, static_cast<float>(choice.price(now, asked()).light) + 10);
    offers(*parent, 800);
    EXPECT_EQ(review().move_to, nullptr);
}

TEST_F(Choice, ANeighbourWithNoRouteIsNoParent) {
    offers(*rival, 1);
    rival->advert.rank = no_rank;
    EXPECT_FALSE(choice.is_sound(*rival, true));
    EXPECT_EQ(review().move_to, nullptr);
}

TEST_F(Choice, BlameKeepsANodeAwayForAWhile) {
    offers(*rival, 50);
    ParentChoice::blame(now, *rival, 60);
    EXPECT_EQ(review().move_to, nullptr);
    now += 600s;
    offers(*rival, 50);
    EXPECT_EQ(review().move_to, rival);
}

TEST_F(Choice, APriceRisesWithEveryHopAtAnyLoad) {
    for (const double load : {0.0, 0.1, 0.9, 1.1, 1.2, 5.0, 40.0}) {
        const ParentChoice::Prices prices = choice.price(now, {.parent = parent, .load = load});
        EXPECT_GT(prices.light, price_of(parent->advert)) << load;
        EXPECT_GT(prices.heavy, parent->prospect.heavy_price) << load;
    }
}

TEST_F(Choice, ASettledNodeReviewsEverMoreSeldomUntilItsPriceLeaps) {
    choice.review(now, {.load = 2});
    for (int i = 0; i < 20; ++i) {
        now = choice.due();
        review();
    }
    EXPECT_GT(choice.due(), now + 3s);
    offers(*parent, 400);
    choice.price(now, asked());
    EXPECT_LT(choice.due(), now + 1s);
}

}  // namespace
}  // namespace punctual::mesh::old
