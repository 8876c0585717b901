#include "punctual/mesh/old/graph/uplinks.hpp"

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Address parent{10};
constexpr Address other{11};

class Graph : public testing::Test {
protected:
    bool beacon(Address from, int rank, double margin_db = 30, std::uint32_t epoch = 1) {
        now += 1ms;
        const Packet packet{.counter = ++counter,
                            .advert = {.rank = static_cast<Rank>(rank)},
                            .hello = Hello{.channels = 1, .epoch = epoch}};
        if (!neighbours.greet(now, from, packet, now, margin_db, Need::none)) return false;
        neighbours.for_each(from, [&](Neighbour& neighbour) {
            neighbour.advert = packet.advert;
            neighbour.heard_at = now;
        });
        uplinks.refresh(now);
        return true;
    }

    [[nodiscard]] Address best() const { return uplinks.attached() ? uplinks.best()->address : broadcast; }

    Instant now = start;
    std::uint32_t counter = 0;
    Neighbours neighbours{4};
    Random random{1};
    Uplinks uplinks{device_address, neighbours, random};
};

TEST_F(Graph, ASolidLinkOneHopFurtherBeatsOneThatIsOftenOut) {
    beacon(other, 0, 1);
    beacon(parent, rank_per_hop);
    EXPECT_EQ(best(), parent);
    EXPECT_EQ(uplinks.rank(), 2 * rank_per_hop);
}

TEST_F(Graph, ASiblingTakesOverFromALostParentAtOnce) {
    beacon(parent, 8);
    beacon(other, uplinks.rank());
    beacon(parent, no_rank);
    EXPECT_EQ(best(), other);
}

TEST_F(Graph, ANeighbourThatCouldBeADescendantCountsOnlyOnceTheLossHasHadTimeToReachIt) {
    beacon(parent, 8);
    const int rank_of_a_child = uplinks.rank() + rank_per_hop;
    beacon(other, rank_of_a_child);
    beacon(parent, no_rank);
    EXPECT_FALSE(uplinks.attached());
    beacon(other, rank_of_a_child);
    uplinks.refresh(now += 2s);
    EXPECT_FALSE(uplinks.attached());
    beacon(other, rank_of_a_child);
    EXPECT_EQ(best(), other);
}

TEST_F(Graph, ANeighbourIsAskedAgainSoonHoweverManyTriesOneFadeCost) {
    beacon(parent, 0);
    for (int i = 0; i < 200; ++i) neighbours.find(parent)->link.on_failure(now += 4ms);
    uplinks.refresh(now);
    EXPECT_FALSE(uplinks.attached());
    EXPECT_LT(uplinks.question().due, now + 1s);
}

TEST_F(Graph, ABusyParentMayMissMoreQuestionsThanAnIdleOne) {
    const auto questions_until_lost = [&](Address address, double failing) {
        now += 1s;
        beacon(address, 8);
        Neighbour& asked = *neighbours.find(address);
        for (int i = 0; i < 500; ++i)
            random.chance(failing) ? asked.link.on_failure(now += 10ms) : asked.link.on_success(now += 10ms, 30);
        uplinks.refresh(now);
        uplinks.on_rank(now, asked, 12);
        uplinks.refresh(now);
        int questions = 0;
        for (; uplinks.attached() && questions < 20; ++questions)
            uplinks.on_try(now = std::max(now, uplinks.question().due), asked, false);
        return questions;
    };
    EXPECT_EQ(questions_until_lost(parent, 0.02), 4);
    EXPECT_GE(questions_until_lost(other, 0.5), 7);
}

TEST_F(Graph, AParentInTheBackboneIsQuestionedOnlyWhenARouteIsLost) {
    beacon(parent, 8);
    beacon(other, 8);
    neighbours.find(parent)->parent_until = now + 3s;
    uplinks.refresh(now += 100ms);
    uplinks.on_rank(now, *neighbours.find(other), 24);
    uplinks.refresh(now);
    EXPECT_FALSE(uplinks.question().urgent);
    uplinks.on_rank(now, *neighbours.find(other), no_rank);
    uplinks.refresh(now);
    EXPECT_TRUE(uplinks.question().urgent);
}

/// The node has a solid link to a gateway, at which this share of its tries has been failing.
class GatewayLink : public Graph {
protected:
    void use(double failing) {
        beacon(parent, 0);
        Neighbour& gateway = *neighbours.find(parent);
        gateway.advert.pulse = pulse_of(parent, gateway.lifetime, now);
        uplinks.refresh(now);
        for (int i = 0; i < 3000; ++i) try_once(!random.chance(failing));
        try_once(true);
    }

    void try_once(bool acknowledged) {
        Neighbour& gateway = *neighbours.find(parent);
        now += 10ms;
        acknowledged ? gateway.link.on_success(now, 30) : gateway.link.on_failure(now);
        uplinks.on_try(now, gateway, acknowledged);
    }

    Duration silence_until_suspected() {
        const Instant from = now;
        while (uplinks.news().own_suspicion(now) == Pulse{} && now < from + 1s) try_once(false);
        return now - from;
    }
};

TEST_F(GatewayLink, AnIdleGatewayIsSuspectedAfterADozenQuestions) {
    use(0.05);
    EXPECT_LE(silence_until_suspected(), 400ms);
}

TEST_F(GatewayLink, ABusyOneGetsAsManyMoreAsItsLoadCanExplain) {
    use(0.65);
    const Duration silence = silence_until_suspected();
    EXPECT_GE(silence, 480ms);
    EXPECT_LE(silence, 700ms);
}

TEST_F(GatewayLink, ANodeWhoseQuestionsOftenFailAsksMoreSlowly) {
    use(0.05);
    const auto doubt = [&] {
        try_once(false);
        const Duration patience = uplinks.question().due - now;
        for (int i = 0; i < 5; ++i) {
            now = std::max(now, uplinks.question().due);
            try_once(false);
        }
        try_once(true);
        return patience;
    };
    EXPECT_EQ(doubt(), 250ms);
    doubt();
    EXPECT_GT(doubt(), 490ms);
    uplinks.refresh(now += 2min);
    EXPECT_EQ(doubt(), 250ms);
}

TEST_F(Graph, EveryWayButADetourLeadsToALowerRankWhateverIsHeard) {
    int attached = 0;
    for (int round = 0; round < 20'000; ++round) {
        now += random.exponential(100ms);
        beacon(Address(10 + random.below(8)), random.chance(0.2) ? no_rank : random.below(40), 30 * random.uniform());
        ASSERT_LE(neighbours.all().size(), 4);
        ASSERT_EQ(uplinks.ways().empty(), !uplinks.attached());
        attached += uplinks.attached() ? 1 : 0;
        for (const Way& way : uplinks.ways()) {
            ASSERT_TRUE(way.detour || way.advert.rank < uplinks.rank());
            ASSERT_NE(way.advert.rank, no_rank);
        }
    }
    EXPECT_GT(attached, 10'000);
}

TEST_F(Graph, AFullTableMakesRoomForABetterParentOnly) {
    for (std::uint16_t i = 0; i < 4; ++i) beacon(Address(20 + i), 20);
    beacon(other, 40);
    EXPECT_EQ(neighbours.find(other), nullptr);
    beacon(parent, 0);
    EXPECT_EQ(best(), parent);
}

TEST_F(Graph, TheOnlyWayToAValveIsKeptWithoutLinkStateWhenTheTableIsFull) {
    Neighbours table{2, 3};
    const auto offer = [&](std::uint16_t from) {
        const Packet packet{.counter = ++counter, .advert = {.rank = 20}, .hello = Hello{.channels = 1}};
        table.greet(now, Address{from}, packet, now, 30, Need::best_way_down);
        return table.find(Address{from});
    };
    for (std::uint16_t from = 20; from < 25; ++from) ASSERT_NE(offer(from), nullptr);
    EXPECT_EQ(table.all().size(), 2);
    EXPECT_TRUE(offer(24)->stranger);
    EXPECT_LT(offer(24)->link.margin_db(), 10);
    EXPECT_EQ(offer(25), nullptr);
}

TEST_F(Graph, AnOldHelloIsRefusedAndOneOfALaterLifeIsNot) {
    counter = 100;
    EXPECT_TRUE(beacon(parent, 4, 30, 0xffffff));
    counter = 50;
    EXPECT_FALSE(beacon(parent, 4, 30, 0xffffff));
    EXPECT_TRUE(beacon(parent, 4, 30, 0));
    counter = 200;
    EXPECT_FALSE(beacon(parent, 4, 30, 0xffffff));
}

}  // namespace
}  // namespace punctual::mesh::old
